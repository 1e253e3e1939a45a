package multiraft

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/timestampcache"
)

func (store *testStore) probeReplica() []uint64 {
	return store.getReplica().ProbeFullyApplied(1, timestampcache.Scope{})
}

// Store 1 sends an entry to store 2 and loses it in a crash. If the probes of all stores agree, that entry must never commit.
func TestLockProbesCoverEntryOfRestartedLeader(t *testing.T) {
	file := &pb.FileReference{Name: "missing"}
	// The steps of store 2 run in one iteration of its event loop.
	for name, testCase := range map[string]struct {
		steps       []string
		isCommitted bool
	}{
		"entry after the probe":       {[]string{"fetch", "probe", "append", "store list"}, true},
		"entry just before the probe": {[]string{"fetch", "append", "store list", "probe"}, true},
		"delayed entry":               {[]string{"fetch", "store list", "probe", "append"}, false},
		"entry that waits for a file": {[]string{"append", "store list", "probe", "fetch"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startNewRange(t)
			require.True(t, cluster.tryWrite())
			cluster.runTicks(2 * applyDeferralTicks)
			leader, follower, otherFollower := cluster.getStore(1), cluster.getStore(2), cluster.getStore(3)
			require.True(t, leader.getReplica().IsLeader())

			var appendBatch *pb.RaftBatch
			var entryData []byte
			cluster.filterBatch = func(batch *pb.RaftBatch) bool {
				for _, message := range batch.Messages {
					if batch.ToStoreId == follower.storeID && len(message.Entries) > 0 {
						appendBatch, entryData = batch, message.Entries[0].Data
					}
				}
				return false
			}
			leader.record, leader.applied, leader.isDiskHung = leader.getReplica().log.Record.CloneVT(), leader.getReplica().applied, true
			leader.submitCommand(&pb.DataCommand{Command: &pb.DataCommand_Ingest{Ingest: &pb.Segment{File: file}}})
			cluster.runTicks(1)
			require.NotNil(t, appendBatch)
			cluster.filterBatch = func(*pb.RaftBatch) bool { return true }
			leader.events, leader.isDiskHung, leader.startSequences = nil, false, map[uint64]uint64{1: 2}
			leader.startStore(RestartProof{IsHistoryComplete: true, IsStateComplete: true})

			storeList := []*pb.StoreAddress{{StoreId: 1, IsAlive: true, StartSequence: 2}}
			otherFollower.core.UpdateStores(storeList)
			require.Equal(t, []uint64{2, 0, 0}, leader.probeReplica())
			require.Equal(t, []uint64{2, 0, 0}, otherFollower.probeReplica())
			var followerSequences []uint64
			follower.isFileMissing = true
			for _, step := range testCase.steps {
				follower.addEvent(map[string]func(){
					"append":     func() { follower.core.HandleBatch(appendBatch) },
					"store list": func() { follower.core.UpdateStores(storeList) },
					"probe":      func() { followerSequences = follower.probeReplica() },
					"fetch":      func() { follower.isFileMissing = false; follower.core.FinishFetch(file, true) },
				}[step])
			}
			otherFollower.core, otherFollower.events = nil, nil
			cluster.runTicks(1)
			require.True(t, cluster.tryWrite())
			cluster.runTicks(2 * applyDeferralTicks)

			require.Equal(t, testCase.isCommitted, slices.ContainsFunc(follower.appliedData, func(data []byte) bool { return slices.Equal(data, entryData) }))
			require.Equal(t, !testCase.isCommitted, slices.Equal(followerSequences, []uint64{2, 0, 0}), "start_sequences=%v", followerSequences)
		})
	}
}
