package mvcc

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// readAllVersions follows the pages as a client does.
func (machine *modelMachine) readAllVersions(t *rapid.T, view View, request *pb.ScanVersionsRequest, maxBytes int) (versions []*pb.RowVersion, locks []*pb.Lock) {
	for request = request.CloneVT(); !request.Span.IsEmpty(); {
		page, err := machine.store.engine.ScanVersions(view, request, VersionLimits{MaxBytes: maxBytes, GetUptime: func() time.Duration { return 0 }, EndUptime: time.Duration(rapid.IntRange(0, 1).Draw(t, "end_uptime"))})
		require.NoError(t, err)
		versions, locks, request.Span = append(versions, page.Versions...), append(locks, page.Locks...), page.RemainingSpan
		if page.RemainingTimestamp != 0 {
			keySpan := &pb.Span{StartKey: request.Span.StartKey, EndKey: keys.MakeSuccessor(request.Span.StartKey)}
			older, _ := machine.readAllVersions(t, view, &pb.ScanVersionsRequest{Span: keySpan, FromTimestamp: request.FromTimestamp, ToTimestamp: page.RemainingTimestamp}, maxBytes)
			versions, request.Span = append(versions, older...), &pb.Span{StartKey: keySpan.EndKey, EndKey: request.Span.EndKey}
		}
	}
	return versions, locks
}

// checkVersions requires that the versions of an interval explain every change between its snapshots.
func (machine *modelMachine) checkVersions(t *rapid.T) {
	state := *machine.drawState(t)
	minTimestamp := max(state.SafePoint, machine.newestIngestTimestamp)
	request := &pb.ScanVersionsRequest{Span: drawSpan(t, state), FromTimestamp: rapid.Uint64Range(minTimestamp, machine.now).Draw(t, "from_timestamp")}
	request.ToTimestamp = rapid.SampledFrom([]uint64{machine.now, rapid.Uint64Range(request.FromTimestamp, machine.now).Draw(t, "between")}).Draw(t, "to_timestamp")
	versions, locks := machine.readAllVersions(t, machine.store.makeView(state), request, rapid.SampledFrom([]int{1, 1 << 20}).Draw(t, "max_bytes"))
	slices.SortFunc(versions, func(left, right *pb.RowVersion) int { return cmp.Compare(left.CommitTimestamp, right.CommitTimestamp) })
	for _, key := range machine.model.listKeys(request.Span) {
		history := machine.model.getKey(key)
		requireRow := func(timestamp uint64, actual []byte) {
			expected, exists := history.readValue(timestamp)
			require.Equal(t, exists, actual != nil, "key=%x timestamp=%d", key, timestamp)
			require.Equal(t, string(keys.TrimTuple(expected)), string(keys.TrimTuple(actual)), "key=%x timestamp=%d", key, timestamp)
		}
		require.Equal(t, history.isBlocked(request.ToTimestamp), slices.ContainsFunc(locks, func(lock *pb.Lock) bool { return slices.Equal(lock.Key, key) }), "key=%x", key)
		current, exists := history.readValue(request.FromTimestamp)
		if current = append([]byte{}, current...); !exists {
			current = nil
		}
		for timestamp := request.FromTimestamp + 1; timestamp <= request.ToTimestamp; timestamp++ {
			matches := slices.DeleteFunc(slices.Clone(versions), func(version *pb.RowVersion) bool {
				return version.CommitTimestamp != timestamp || !slices.Equal(version.Key, key)
			})
			if require.LessOrEqual(t, len(matches), 1); len(matches) == 1 {
				requireRow(timestamp-1, matches[0].Before)
				current = matches[0].After
			}
			requireRow(timestamp, current)
		}
	}
	for _, version := range versions {
		require.True(t, request.FromTimestamp < version.CommitTimestamp && version.CommitTimestamp <= request.ToTimestamp && request.Span.ContainsKey(version.Key), "version=%v", version)
	}
}

func TestVersionsMatchReference(t *testing.T) {
	checkEngineAgainstReference(t, func(machine *modelMachine) []func(*rapid.T) { return []func(*rapid.T){machine.checkVersions} })
}

func TestScanVersionsRejectsCollectedInterval(t *testing.T) {
	state := makeState()
	state.SafePoint = 10
	_, err := NewEngine(nil).ScanVersions(View{State: state}, &pb.ScanVersionsRequest{Span: state.Range.Span, FromTimestamp: 9, ToTimestamp: 20}, VersionLimits{})
	require.Equal(t, pb.ErrorCode_ERROR_CODE_BELOW_SAFE_POINT, pb.GetErrorCode(err))
}
