package dataservice

// A statement that has lost to other writers reserves its rows for its retry, and the leader then rejects their
// younger writers. Like row locks, reservations are in memory and advisory. See docs/transactions.md.

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/mvcc"
)

// rowReservation is the effect of one reserve_rows request. It also ends with its stream.
type rowReservation struct {
	call         *kvCall
	expiryUptime time.Duration
}

type rowReservations struct {
	runtime concurrency.Runtime
	mutex   sync.Mutex
	entries []rowReservation
}

// applyReservations records the reservation that call requests, or returns the error for a write of a reserved row.
// It runs in the order of the stream, so that no release overtakes a renewal.
func (call *kvCall) applyReservations() error {
	service, request := call.session.service, call.request
	reserved := request.GetReserveRows()
	if reserved != nil {
		service.reservations.addReservation(call)
		// The holder of a row lock commits without a priority_timestamp.
		isQueued, hasRowLock := service.reservations.hasOlderReservation(request, reserved.Keys), slices.ContainsFunc(reserved.Keys, service.rows.isHeld)
		call.evaluate = func(mvcc.View) (*pb.KVResponse, error) {
			return &pb.KVResponse{IsQueued: isQueued, HasRowLock: hasRowLock}, nil
		}
		return nil
	}
	if request.PriorityTimestamp == 0 {
		return nil
	}
	sortedKeys := request.GetGet().GetKeys()
	for _, mutation := range request.GetPrewrite().GetMutations() {
		if !mutation.IsNewRow && !mutation.IsExpectedAbsent {
			sortedKeys = append(sortedKeys, mutation.Key)
		}
	}
	if len(sortedKeys) > 0 && service.reservations.hasOlderReservation(request, sortedKeys) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_ROW_RESERVED, "a statement older than priority_timestamp=%d has reserved a row", request.PriorityTimestamp)
	}
	return nil
}

func (reservations *rowReservations) addReservation(call *kvCall) {
	reservations.mutex.Lock()
	defer reservations.mutex.Unlock()
	isRenewed := func(entry rowReservation) bool {
		previous := entry.call.request
		return previous.RowLockOwner == call.request.RowLockOwner && bytes.Equal(previous.GetReserveRows().Keys[0], call.request.GetReserveRows().Keys[0])
	}
	reservations.entries = append(slices.DeleteFunc(reservations.entries, isRenewed), rowReservation{call, reservations.runtime.GetUptime() + call.getHoldDuration()})
}

func (reservations *rowReservations) removeReservations(isRemoved func(*pb.KVRequest) bool) {
	reservations.mutex.Lock()
	defer reservations.mutex.Unlock()
	reservations.entries = slices.DeleteFunc(reservations.entries, func(entry rowReservation) bool { return isRemoved(entry.call.request) })
}

// hasOlderReservation requires at least one key. It removes the expired reservations.
func (reservations *rowReservations) hasOlderReservation(request *pb.KVRequest, sortedKeys [][]byte) bool {
	reservations.mutex.Lock()
	defer reservations.mutex.Unlock()
	now := reservations.runtime.GetUptime()
	reservations.entries = slices.DeleteFunc(reservations.entries, func(entry rowReservation) bool { return now >= entry.expiryUptime || entry.call.ctx.Err() != nil })
	return slices.ContainsFunc(reservations.entries, func(entry rowReservation) bool {
		if request.HoldsRowLocks && entry.call.request.GetReserveRows().IsWaiting {
			return false
		}
		return entry.call.request.PriorityTimestamp < request.PriorityTimestamp && entry.coversAnyKey(request.Header.RangeId, sortedKeys)
	})
}

func (entry rowReservation) coversAnyKey(rangeID uint64, sortedKeys [][]byte) bool {
	reserved := entry.call.request.GetReserveRows()
	if reserved.IsWholeRange && entry.call.request.Header.RangeId == rangeID {
		return true
	}
	if bytes.Compare(sortedKeys[len(sortedKeys)-1], reserved.Keys[0]) < 0 || bytes.Compare(reserved.Keys[len(reserved.Keys)-1], sortedKeys[0]) < 0 {
		return false
	}
	return slices.ContainsFunc(sortedKeys, func(key []byte) bool {
		_, isFound := slices.BinarySearchFunc(reserved.Keys, key, bytes.Compare)
		return isFound
	})
}
