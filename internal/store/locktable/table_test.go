package locktable

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rangefill/internal/rpc/pb"
)

const exclusive, shared = pb.LockMode_LOCK_MODE_EXCLUSIVE, pb.LockMode_LOCK_MODE_SHARED

// makeKeys returns one key for each letter.
func makeKeys(letters string) (letterKeys [][]byte) {
	for _, letter := range []byte(letters) {
		letterKeys = append(letterKeys, []byte{letter})
	}
	return letterKeys
}

// makeRequest takes letters, or a span such as "a-d", which excludes d.
func makeRequest(ownerID uint64, mode pb.LockMode, target string) Request {
	if len(target) == 3 && target[1] == '-' {
		return Request{OwnerID: ownerID, Mode: mode, Span: &pb.Span{StartKey: []byte(target[:1]), EndKey: []byte(target[2:])}}
	}
	return Request{OwnerID: ownerID, Mode: mode, Keys: makeKeys(target)}
}

func releaseOwner(table *Table, ownerID uint64) []Event {
	table.ReleaseOwner(ownerID)
	return table.GrantWaits()
}

func TestConflictingRequestsAreGrantedInOrder(t *testing.T) {
	table := New()
	require.Equal(t, Granted, table.AcquireLocks(makeRequest(1, shared, "b")))
	require.Equal(t, Granted, table.AcquireLocks(makeRequest(2, shared, "b")))
	require.Equal(t, Blocked, table.AcquireLocks(makeRequest(3, exclusive, "abc")))
	require.Equal(t, Blocked, table.AcquireLocks(makeRequest(4, shared, "b")))
	require.Equal(t, StillBlocked, table.AcquireLocks(makeRequest(3, exclusive, "abc")))
	require.Equal(t, Granted, table.AcquireLocks(makeRequest(5, exclusive, "c")))
	require.Equal(t, Blocked, table.AcquireLocks(makeRequest(2, exclusive, "b")))
	require.Equal(t, []uint64{3, 2}, table.ListWaiters(1))
	require.Equal(t, []uint64{4}, table.ListWaiters(3))
	require.Equal(t, []Event{{2, Granted}}, releaseOwner(table, 1))
	require.Equal(t, []Event{{3, Blocked}}, releaseOwner(table, 2))
	require.Equal(t, []Event{{3, Granted}}, releaseOwner(table, 5))
	require.Equal(t, []Event{{4, Granted}}, releaseOwner(table, 3))
}

func TestWaitingSpanIsPassedOnlyByItsBlockers(t *testing.T) {
	table := New()
	require.Equal(t, Granted, table.AcquireLocks(makeRequest(1, exclusive, "b")))
	require.Equal(t, Blocked, table.AcquireLocks(makeRequest(2, exclusive, "a-e")))
	require.Equal(t, Granted, table.AcquireLocks(makeRequest(1, exclusive, "c")))
	require.Equal(t, Blocked, table.AcquireLocks(makeRequest(3, exclusive, "d")))
	require.False(t, table.BeginWrite(0, exclusive, makeKeys("a")))
	require.True(t, table.BeginWrite(0, exclusive, makeKeys("e")))
	require.Equal(t, []Event{{2, Granted}}, releaseOwner(table, 1))
	require.True(t, table.BeginWrite(2, exclusive, makeKeys("ad")))
}

func TestRunningWriteDelaysLocksButNoWrites(t *testing.T) {
	table := New()
	require.True(t, table.BeginWrite(0, exclusive, makeKeys("a")))
	require.True(t, table.BeginWrite(0, exclusive, makeKeys("ab")))
	require.Equal(t, Blocked, table.AcquireLocks(makeRequest(1, shared, "a")))
	require.False(t, table.BeginWrite(0, exclusive, makeKeys("a")), "a write passed a waiter")
	table.EndWrite(exclusive, makeKeys("a"))
	require.Empty(t, table.GrantWaits())
	table.EndWrite(exclusive, makeKeys("ab"))
	require.Equal(t, []Event{{1, Granted}}, table.GrantWaits())
}

func TestRunningShareDelaysOnlyExclusiveLocks(t *testing.T) {
	table := New()
	require.True(t, table.BeginWrite(0, shared, makeKeys("a")))
	require.Equal(t, Granted, table.AcquireLocks(makeRequest(1, shared, "a")))
	require.True(t, table.BeginWrite(0, shared, makeKeys("a")))
	table.EndWrite(shared, makeKeys("a"))
	require.Equal(t, Blocked, table.AcquireLocks(makeRequest(2, exclusive, "a")))
	require.False(t, table.BeginWrite(0, shared, makeKeys("a")), "a share passed a waiter")
	require.Empty(t, releaseOwner(table, 1))
	table.EndWrite(shared, makeKeys("a"))
	require.Equal(t, []Event{{2, Granted}}, table.GrantWaits())
}

// TestRandomRequestsKeepTheInvariants also checks that every stuck wait is in the wait-for graph, and that no state is left.
func TestRandomRequestsKeepTheInvariants(t *testing.T) {
	const ownerCount = 5
	rapid.Check(t, func(t *rapid.T) {
		table, waiting := New(), map[uint64]Request{}
		var granted []Request
		recordOutcome := func(ownerID uint64, outcome Outcome) {
			if outcome == Granted {
				granted = append(granted, waiting[ownerID])
				delete(waiting, ownerID)
			}
		}
		for range 60 {
			ownerID := rapid.Uint64Range(1, ownerCount).Draw(t, "owner_id")
			if rapid.IntRange(0, 3).Draw(t, "operation") == 0 {
				table.ReleaseOwner(ownerID)
				granted = slices.DeleteFunc(granted, func(request Request) bool { return request.OwnerID == ownerID })
				delete(waiting, ownerID)
			} else {
				waiting[ownerID] = makeRequest(ownerID, rapid.SampledFrom([]pb.LockMode{exclusive, shared}).Draw(t, "mode"),
					rapid.SampledFrom([]string{"a", "b", "c", "ab", "acd", "a-c", "b-e"}).Draw(t, "target"))
				recordOutcome(ownerID, table.AcquireLocks(waiting[ownerID]))
			}
			for _, event := range table.GrantWaits() {
				recordOutcome(event.OwnerID, event.Outcome)
			}
			requireNoConflict(t, granted)
			var waiterIDs []uint64
			for blockerID := range uint64(ownerCount) {
				waiterIDs = append(waiterIDs, table.ListWaiters(blockerID+1)...)
			}
			slices.Sort(waiterIDs)
			require.Equal(t, slices.Sorted(maps.Keys(waiting)), slices.Compact(waiterIDs))
		}
		for ownerID := range uint64(ownerCount) {
			releaseOwner(table, ownerID+1)
		}
		require.Zero(t, len(table.locks)+len(table.locksByOwner)+len(table.spans)+len(table.waits)+table.spanWaitCount)
	})
}

func requireNoConflict(t *rapid.T, granted []Request) {
	for _, key := range makeKeys("abcd") {
		holders := slices.DeleteFunc(slices.Clone(granted), func(request Request) bool {
			return (request.Span == nil || !request.Span.ContainsKey(key)) && !slices.ContainsFunc(request.Keys, func(other []byte) bool { return other[0] == key[0] })
		})
		for _, left := range holders {
			for _, right := range holders {
				require.False(t, left.OwnerID != right.OwnerID && left.Mode.ConflictsWith(right.Mode), "key=%s is held by %v and %v", key, left, right)
			}
		}
	}
}
