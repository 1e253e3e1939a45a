package rpc

import (
	"slices"
	"sync"
	"time"
)

// Flusher is a FrameConn or a FrameClient.
type Flusher interface{ Flush() }

// FrameStream has the methods of a FrameConn that a handler needs.
type FrameStream interface {
	MeasureSilence() time.Duration
	Flusher
	Queue(message Message) error
	Receive(onFrame func(body []byte) error, onDrained func()) error
}

// FlushSet collects the connections with queued frames, so that each needs one write. It is safe for concurrent use.
type FlushSet struct {
	mutex       sync.Mutex
	connections []Flusher
}

// AddConnection has connection flushed by the next Flush. Its frames must have been queued.
func (set *FlushSet) AddConnection(connection Flusher) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if !slices.Contains(set.connections, connection) {
		set.connections = append(set.connections, connection)
	}
}

// Flush flushes the connections and empties the set.
func (set *FlushSet) Flush() {
	var storage [8]Flusher
	set.mutex.Lock()
	connections := append(storage[:0], set.connections...)
	set.connections = slices.Delete(set.connections, 0, len(connections))
	set.mutex.Unlock()
	for _, connection := range connections {
		connection.Flush()
	}
}
