// Package events is the cluster's durable record of node changes and outages.
//
// Invariant: a change of state is recorded once, whichever meta leader observes it, because the
// event and the new state are one etcd transaction.
package events

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
)

const (
	// MaxEventCount is the number of events that are kept.
	MaxEventCount = 2000

	writerKey   = "meta/event-writer"
	eventPrefix = "events/log/"
	statePrefix = "events/states/"
	// batchLength keeps an event, a state and a deletion for each observation within one transaction.
	batchLength = metakv.MaxOperationCount / 4
)

// The kinds of events.
const (
	KindNode   = "node"
	KindOutage = "outage"
)

// Event is one change. Its time is that of the meta leader's clock.
type Event struct {
	Time time.Time `json:"time"`
	Kind string    `json:"kind"`
	// Node is empty for an outage.
	Node    string `json:"node,omitempty"`
	Message string `json:"message"`
	// IsProblem is false for a recovery and for a planned change.
	IsProblem bool `json:"is_problem"`
}

// ListEvents returns the kept events, oldest first.
func ListEvents(ctx context.Context, store metakv.Store) ([]Event, error) {
	entries, _, err := store.List(ctx, eventPrefix)
	if err != nil {
		return nil, err
	}
	events := make([]Event, len(entries))
	for index, entry := range entries {
		if err := json.Unmarshal(entry.Value, &events[index]); err != nil {
			return nil, fmt.Errorf("decode etcd key %q: %w", entry.Key, err)
		}
	}
	slices.SortStableFunc(events, func(left, right Event) int { return left.Time.Compare(right.Time) })
	return events, nil
}

// Observation is the current State of a Subject, with the event to record if the state is new.
// Every subject starts in the empty state.
type Observation struct {
	Subject, State string
	Event
}

// Recorder writes events until another one starts. It is not safe for concurrent use.
type Recorder struct {
	writer *metakv.ExclusiveWriter
	// states holds the recorded states by etcd key.
	states     map[string]string
	lastNumber uint64
}

// NewRecorder fences every earlier recorder.
func NewRecorder(ctx context.Context, runtime concurrency.Runtime, store metakv.Store) (*Recorder, error) {
	writer, err := metakv.AcquireExclusiveWriter(ctx, runtime, store, writerKey)
	if err != nil {
		return nil, err
	}
	recorder := &Recorder{writer: writer, states: map[string]string{}}
	entries, _, err := store.List(ctx, "events/")
	for _, entry := range entries {
		if _, err := fmt.Sscanf(entry.Key, eventPrefix+"%d", &recorder.lastNumber); err != nil {
			recorder.states[entry.Key] = string(entry.Value)
		}
	}
	return recorder, err
}

func makeEventKey(number uint64) string { return fmt.Sprintf("%s%020d", eventPrefix, number) }

// RecordChanges writes the events of the observations, one per subject, whose state is new. The
// recorder must not be used after an error.
func (recorder *Recorder) RecordChanges(ctx context.Context, observations []Observation) error {
	for batch := range slices.Chunk(observations, batchLength) {
		var operations []metakv.Operation
		for _, observation := range batch {
			stateKey := statePrefix + observation.Subject
			if recorder.states[stateKey] == observation.State {
				continue
			}
			observation.Time = observation.Time.UTC()
			value, err := json.Marshal(observation.Event)
			if err != nil {
				return err
			}
			recorder.states[stateKey] = observation.State
			recorder.lastNumber++
			operations = append(operations, metakv.Put(stateKey, []byte(observation.State)), metakv.Put(makeEventKey(recorder.lastNumber), value))
			if recorder.lastNumber > MaxEventCount {
				operations = append(operations, metakv.Delete(makeEventKey(recorder.lastNumber-MaxEventCount)))
			}
		}
		if len(operations) > 0 {
			if err := recorder.writer.Commit(ctx, operations...); err != nil {
				return err
			}
		}
	}
	return nil
}
