package replica

import (
	"sync"

	"rangefill/internal/platform/concurrency"
)

// eventQueue holds the events and the role of the event loop. Its length is bounded by the senders' flow control.
type eventQueue struct {
	// standbySignal wakes the standby goroutine.
	standbySignal concurrency.Signal
	mutex         sync.Mutex
	events        []func()
	// spareEvents is the buffer of the last iteration.
	spareEvents []func()
	// isOpen is true from the start of Run until the manager stops.
	isOpen  bool
	isOwned bool
	// ownerCount counts the goroutines that run an iteration or its tasks.
	ownerCount int
}

// addEvents queues events for a ProcessEvents call that the caller must make.
func (queue *eventQueue) addEvents(events ...func()) (isOwned bool) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.events = append(queue.events, events...)
	return queue.isOwned
}

// postEvents queues events and never runs them on the caller.
func (queue *eventQueue) postEvents(events ...func()) {
	if !queue.addEvents(events...) {
		queue.standbySignal.Notify()
	}
}

func (queue *eventQueue) setOpen(isOpen bool) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.isOpen = isOpen
}

// acquireLoop takes the role and returns the events, or returns nil.
func (queue *eventQueue) acquireLoop() (events []func()) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.isOwned || !queue.isOpen || len(queue.events) == 0 {
		return nil
	}
	queue.isOwned = true
	queue.ownerCount++
	events, queue.events = queue.events, queue.spareEvents
	return events
}

// releaseLoop gives the role up. The caller is responsible for the events that have arrived meanwhile.
func (queue *eventQueue) releaseLoop(handledEvents []func()) (hasEvents bool) {
	clear(handledEvents)
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.isOwned, queue.spareEvents = false, handledEvents[:0]
	return len(queue.events) > 0
}

func (queue *eventQueue) hasUnattendedEvents() bool {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return !queue.isOwned && queue.isOpen && len(queue.events) > 0
}

// removeOwner follows every acquireLoop that has returned events.
func (queue *eventQueue) removeOwner() {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.ownerCount--; !queue.isOpen {
		queue.standbySignal.Notify()
	}
}

func (queue *eventQueue) hasOwners() bool {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return queue.ownerCount > 0
}
