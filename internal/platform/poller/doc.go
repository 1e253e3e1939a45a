// Package poller waits for sockets, timers and disk writes on one goroutine, and handles each batch of
// them to completion. Go's own poller wakes a goroutine per socket and a second thread to take over
// the waiting, which costs more than a small request does. See journal/store-event-loop.md.
//
// It needs Linux. Every caller keeps a path for when New, or one of its features, is unavailable.
//
// Invariants:
//   - Handlers run one at a time and must not block. Drain callbacks may block: another goroutine
//     then takes over the polling.
//   - An idle poller has no timer.
package poller
