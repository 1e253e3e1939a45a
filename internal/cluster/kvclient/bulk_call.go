package kvclient

// A bulk call's timeout allows for a busy disk, and so lasts seconds. A call that stalls therefore starts the
// pings of its store's kvStream, and fails as soon as the store is suspected. See journal/zone-loss.md.

import (
	"context"
	"time"

	"rangefill/internal/platform/concurrency"
)

// bulkStallDuration is the time without progress after which a bulk call starts the pings.
const bulkStallDuration = 50 * time.Millisecond

// bulkCall is one attempt of a Bulk method. A nil *bulkCall is not monitored.
type bulkCall struct {
	stream     *kvStream
	cancel     context.CancelCauseFunc
	stallTimer concurrency.Timer
	// isWaiting is guarded by the stream's mutex.
	isWaiting bool
}

// monitorBulkCall calls cancel if the store is suspected while the call is stalled. The caller must call stopWaiting.
func (transport *networkTransport) monitorBulkCall(storeID uint64, cancel context.CancelCauseFunc) *bulkCall {
	if transport.Pool == nil {
		return nil
	}
	call := &bulkCall{stream: transport.getStream(storeID), cancel: cancel, isWaiting: true}
	call.stallTimer = transport.Runtime.AfterFunc(bulkStallDuration, call.handleStall)
	return call
}

func (call *bulkCall) handleStall() {
	call.stream.mutex.Lock()
	if call.isWaiting {
		call.stream.stalledBulkCalls[call] = true
	}
	call.stream.mutex.Unlock()
	call.stream.monitor.SendProbe()
}

func (call *bulkCall) startWaiting() {
	if call == nil {
		return
	}
	call.setWaiting(true)
	call.stallTimer.Reset(bulkStallDuration)
}

func (call *bulkCall) stopWaiting() {
	if call == nil {
		return
	}
	call.stallTimer.Stop()
	call.setWaiting(false)
}

func (call *bulkCall) setWaiting(isWaiting bool) {
	call.stream.mutex.Lock()
	defer call.stream.mutex.Unlock()
	call.isWaiting = isWaiting
	delete(call.stream.stalledBulkCalls, call)
}

func (stream *kvStream) handleSuspicion() {
	stream.failCalls(errStoreSuspected, true)
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	for call := range stream.stalledBulkCalls {
		call.cancel(errStoreSuspected)
	}
}

// isStoreSilent reports whether the store answers no ping. If so, the pings continue, so no request has to probe it.
func (transport *networkTransport) isStoreSilent(storeID uint64) bool {
	stream, isPresent := transport.streams.Load(storeID)
	if !isPresent || !stream.(*kvStream).monitor.IsSuspected() {
		return false
	}
	stream.(*kvStream).monitor.ExpectResponse()
	return true
}
