package dataservice

import (
	"time"

	"rangefill/internal/rpc/pb"
)

const (
	// maxLargeResponseCount scans and Gets of many keys may exceed 1 MiB at a time. Each takes up to mvcc.MaxGetBytes.
	maxLargeResponseCount = 3
	// largeResponseTimeout is shorter than a client's attempt, so no response is built for a client that has left.
	largeResponseTimeout = 250 * time.Millisecond
)

// acquireResponseSlot runs on a worker. The call holds the slot until its response is queued.
func (call *kvCall) acquireResponseSlot() error {
	if call.hasResponseSlot {
		return nil
	}
	service := call.session.service
	ctx, cancel := service.runtime.WithTimeout(call.ctx, largeResponseTimeout)
	defer cancel()
	if call.hasResponseSlot = service.largeResponseSlots.Acquire(ctx) == nil; call.hasResponseSlot {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "store_id=%d is building %d large responses", service.config.StoreID, maxLargeResponseCount)
}
