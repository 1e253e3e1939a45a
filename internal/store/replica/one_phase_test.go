package replica

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/timestampcache"
)

// onePhaseCluster has the ranges [.., 100) and [100, ..), and an oracle.
type onePhaseCluster struct {
	*testCluster
	lastTimestamp atomic.Uint64
	// oracleGate, if set, delays the oracle's answers until it is closed.
	oracleGate atomic.Pointer[chan struct{}]
}

func startOnePhaseCluster(t *testing.T) *onePhaseCluster {
	cluster := new(onePhaseCluster)
	cluster.testCluster = startCluster(t, 3, func(config *Config) {
		config.GetTimestamp = func(ctx context.Context) (uint64, error) {
			timestamp := cluster.issueTimestamp()
			if gate := cluster.oracleGate.Load(); gate != nil {
				select {
				case <-*gate:
				case <-ctx.Done():
				}
			}
			return timestamp, ctx.Err()
		}
	})
	cluster.createRanges([]int{100}, 1, 2, 3)
	return cluster
}

func (cluster *onePhaseCluster) issueTimestamp() uint64 { return cluster.lastTimestamp.Add(1) }

func (cluster *onePhaseCluster) findLeaderStore(key []byte) (leaderStoreID uint64) {
	cluster.waitUntil("the range has a leader", func() error {
		return cluster.callRange(key, func(process *testProcess, descriptor *pb.RangeDescriptor) error {
			_, _, rejection := process.manager.confirmLeadership(cluster.t.Context(), descriptor.MakeHeader())
			leaderStoreID = process.manager.config.StoreID
			return rejection.AsError()
		})
	})
	return leaderStoreID
}

func (cluster *onePhaseCluster) proposePrewrite(storeID uint64, mutation *pb.Mutation, startTimestamp, commitTimestamp uint64) error {
	_, err := cluster.getProcess(storeID).manager.Propose(cluster.t.Context(), cluster.findRange(mutation.Key).MakeHeader(), &pb.DataCommand{
		Command: &pb.DataCommand_Prewrite{Prewrite: &pb.PrewriteRequest{
			PrimaryKey: mutation.Key, StartTimestamp: startTimestamp, CommitTimestamp: commitTimestamp, Mutations: []*pb.Mutation{mutation},
		}},
	})
	return err
}

func (cluster *onePhaseCluster) tryCommit(key []byte, commitTimestamp uint64) error {
	return cluster.proposePrewrite(cluster.findLeaderStore(key), &pb.Mutation{Key: key}, commitTimestamp, commitTimestamp)
}

// waitForLowWaterMark commits key with new timestamps until its leader admits one.
func (cluster *onePhaseCluster) waitForLowWaterMark(key []byte) {
	cluster.waitUntil("a commit is admitted", func() error { return cluster.tryCommit(key, cluster.issueTimestamp()) })
}

func (cluster *onePhaseCluster) readAt(storeID uint64, key []byte, scope timestampcache.Scope) (uint64, error) {
	view, err := cluster.getProcess(storeID).manager.OpenView(cluster.t.Context(), cluster.findRange(key).MakeHeader(), ReadFromAnyReplica, scope)
	if err != nil {
		return 0, err
	}
	defer view.Close()
	return readCounter(view.Reader, key)
}

func (cluster *onePhaseCluster) readKey(storeID uint64, key []byte) {
	scope := timestampcache.Scope{Timestamp: cluster.issueTimestamp(), Keys: [][]byte{key}}
	cluster.waitUntil("a read succeeds", func() error {
		_, err := cluster.readAt(storeID, key, scope)
		return err
	})
}

func (cluster *onePhaseCluster) requireRefusal(key []byte, commitTimestamp uint64) {
	cluster.t.Helper()
	cluster.waitUntil("the leader answers", func() error {
		err := cluster.tryCommit(key, commitTimestamp)
		require.Error(cluster.t, err, "commit_timestamp=%d was admitted below a read", commitTimestamp)
		if pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_STALE_COMMIT_TIMESTAMP {
			return nil
		}
		return err
	})
}

func TestFirstOnePhaseCommitOfALeaderIsAdmitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, key := startOnePhaseCluster(t), makeKey(1)
		cluster.findLeaderStore(key)
		synctest.Wait()
		require.NoError(t, cluster.tryCommit(key, cluster.issueTimestamp()))
	})
}

func TestOnePhaseCommitBelowReadIsRefused(t *testing.T) {
	leftKey, key, rightKey := makeKey(1), makeKey(150), makeKey(160)
	for name, readKey := range map[string]func(cluster *onePhaseCluster, leaderStoreID uint64){
		"on the leader": func(cluster *onePhaseCluster, leaderStoreID uint64) { cluster.readKey(leaderStoreID, key) },
		"on a follower": func(cluster *onePhaseCluster, leaderStoreID uint64) { cluster.readKey(leaderStoreID%3+1, key) },
		"by a scan": func(cluster *onePhaseCluster, leaderStoreID uint64) {
			_, err := cluster.readAt(leaderStoreID, key, timestampcache.Scope{Timestamp: cluster.issueTimestamp(), IsSpan: true})
			require.NoError(cluster.t, err)
		},
		"by an insert": func(cluster *onePhaseCluster, leaderStoreID uint64) {
			require.NoError(cluster.t, cluster.proposePrewrite(leaderStoreID, &pb.Mutation{Key: key, IsExpectedAbsent: true}, cluster.issueTimestamp(), 0))
		},
		"in an earlier term": func(cluster *onePhaseCluster, leaderStoreID uint64) {
			cluster.readKey(leaderStoreID, key)
			cluster.crashStore(leaderStoreID)
		},
		"between two terms of one leader": func(cluster *onePhaseCluster, leaderStoreID uint64) {
			cluster.changeRange(key, cluster.makeTransfer(leaderStoreID%3+1))
			cluster.readKey(cluster.findLeaderStore(key), key)
			cluster.changeRange(key, cluster.makeTransfer(leaderStoreID))
		},
		"before a split": func(cluster *onePhaseCluster, leaderStoreID uint64) {
			cluster.readKey(leaderStoreID, key)
			cluster.changeRange(key, cluster.makeSplit(makeKey(120)))
		},
		"before a merge": func(cluster *onePhaseCluster, leaderStoreID uint64) {
			cluster.readKey(leaderStoreID, key)
			cluster.changeRange(leftKey, cluster.makeMerge())
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startOnePhaseCluster(t)
			cluster.waitForLowWaterMark(leftKey)
			cluster.waitForLowWaterMark(key)
			commitTimestamp := cluster.issueTimestamp()
			readKey(cluster, cluster.findLeaderStore(key))
			cluster.requireRefusal(key, commitTimestamp)
			cluster.waitForLowWaterMark(rightKey)
			cluster.requireRefusal(key, commitTimestamp)
		})
	}
}

// Each insert is also a read, and inserts from several gateways arrive out of timestamp order.
func TestReorderedInsertsOfDistinctKeysAreAdmitted(t *testing.T) {
	const insertCount = 90
	cluster := startOnePhaseCluster(t)
	cluster.waitForLowWaterMark(makeKey(0))
	leaderStoreID, newestTimestamp := cluster.findLeaderStore(makeKey(0)), cluster.lastTimestamp.Add(insertCount)
	for number := range insertCount {
		timestamp := newestTimestamp - uint64(number)
		require.NoError(t, cluster.proposePrewrite(leaderStoreID, &pb.Mutation{Key: makeKey(number + 1), IsExpectedAbsent: true}, timestamp, timestamp))
	}
}

func TestLowWaterMarkFromBeforeFollowerReadIsDiscarded(t *testing.T) {
	cluster, key, gate := startOnePhaseCluster(t), makeKey(1), make(chan struct{})
	cluster.oracleGate.Store(&gate)
	firstTimestamp := cluster.issueTimestamp()
	cluster.requireRefusal(key, firstTimestamp)
	cluster.waitUntil("the oracle issues the low-water mark", func() error {
		if cluster.lastTimestamp.Load() == firstTimestamp {
			return errStoreDown
		}
		return nil
	})
	commitTimestamp := cluster.issueTimestamp()
	cluster.readKey(cluster.findLeaderStore(key)%3+1, key)
	close(gate)
	cluster.waitForLowWaterMark(makeKey(2))
	cluster.requireRefusal(key, commitTimestamp)
}

// Heartbeats need no sync, so the leader confirms a read while the commit waits for the followers' disks.
func TestReadWaitsForAppendedOnePhaseCommit(t *testing.T) {
	for name, storeOffset := range map[string]uint64{"on the leader": 0, "on a follower": 1} {
		t.Run(name, func(t *testing.T) {
			cluster, key := startOnePhaseCluster(t), makeKey(1)
			cluster.waitForLowWaterMark(makeKey(2))
			leaderStoreID := cluster.findLeaderStore(key)
			getLastIndex := func() uint64 { return cluster.getStatus(leaderStoreID, key).Log.LastIndex }
			readingStoreID := (leaderStoreID-1+storeOffset)%3 + 1
			cluster.readKey(readingStoreID, makeKey(2))
			cluster.waitForLowWaterMark(makeKey(2))
			initialIndex, commitTimestamp, committed := getLastIndex(), cluster.issueTimestamp(), make(chan error, 1)
			for _, store := range cluster.stores {
				store.diskGate.Lock()
				time.AfterFunc(10*testTickInterval, store.diskGate.Unlock)
			}
			go func() {
				committed <- cluster.proposePrewrite(leaderStoreID, &pb.Mutation{Key: key}, commitTimestamp, commitTimestamp)
			}()
			for getLastIndex() == initialIndex && len(committed) == 0 {
				time.Sleep(time.Millisecond)
			}
			scope := timestampcache.Scope{Timestamp: cluster.issueTimestamp(), Keys: [][]byte{key}}
			var count uint64
			cluster.waitUntil("a read succeeds", func() (err error) {
				count, err = cluster.readAt(readingStoreID, key, scope)
				return err
			})
			if <-committed == nil {
				require.EqualValues(t, 1, count, "a read above the commit timestamp missed the commit")
			}
		})
	}
}

// A build scans every range, so refusing the next commit of each would raise the p99 of writes.
func TestLeaderRenewsLowWaterMarkAfterFollowerReadWithoutCommit(t *testing.T) {
	t.Parallel()
	cluster, key := startOnePhaseCluster(t), makeKey(150)
	cluster.waitUntil("the leader asks the oracle", func() error {
		cluster.waitForLowWaterMark(key)
		initialTimestamp := cluster.lastTimestamp.Load()
		_, err := cluster.readAt(cluster.findLeaderStore(key)%3+1, key, timestampcache.UnknownScope)
		if time.Sleep(50 * time.Millisecond); err == nil && cluster.lastTimestamp.Load() == initialTimestamp {
			return errors.New("no timestamp was requested")
		}
		return errors.Join(err, cluster.tryCommit(key, cluster.issueTimestamp()))
	})
}
