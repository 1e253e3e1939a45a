package replica

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/membership"
)

var churnDuration = flag.Duration("churn-duration", 4*time.Second, "duration of the faults in TestChurnWithFaults")

const (
	churnKeyCount   = 48
	churnStoreCount = 5
)

// counterBounds holds the values that a linearizable counter can have.
type counterBounds struct {
	// observedCount is the highest value that any operation has returned.
	observedCount atomic.Uint64
	// possibleCount counts the increments that were started and not definitely rejected.
	possibleCount     atomic.Int64
	acknowledgedCount atomic.Uint64
}

type churnRun struct {
	*testCluster
	counters       [churnKeyCount]counterBounds
	ingestSequence atomic.Uint64
	successCounts  sync.Map
}

func (run *churnRun) countSuccess(operation string, err error) {
	if err == nil {
		count, _ := run.successCounts.LoadOrStore(operation, new(atomic.Int64))
		count.(*atomic.Int64).Add(1)
	}
}

func (run *churnRun) runClientOperation() {
	number := rand.IntN(1 + rand.IntN(churnKeyCount))
	bounds := &run.counters[number]
	minCount := bounds.observedCount.Load()
	var count uint64
	var err error
	if rand.IntN(2) == 0 {
		count, err = run.tryRead(makeKey(number), ReadMode(rand.IntN(2)))
		run.countSuccess("read", err)
	} else {
		minCount++
		bounds.possibleCount.Add(1)
		count, err = run.tryIncrement(makeKey(number))
		if run.countSuccess("increment", err); err == nil {
			bounds.acknowledgedCount.Add(1)
		} else if pb.GetErrorCode(err) != pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN {
			bounds.possibleCount.Add(-1)
		}
	}
	if err != nil {
		time.Sleep(time.Millisecond)
		return
	}
	if maxCount := uint64(bounds.possibleCount.Load()); count < minCount || count > maxCount {
		run.t.Errorf("counter %d: count=%d (expected %d to %d)", number, count, minCount, maxCount)
	}
	for observed := bounds.observedCount.Load(); observed < count && !bounds.observedCount.CompareAndSwap(observed, count); {
		observed = bounds.observedCount.Load()
	}
}

func (run *churnRun) runRangeChange() {
	key := makeKey(rand.IntN(churnKeyCount))
	descriptor := run.findRange(key)
	if descriptor == nil {
		return
	}
	switch rand.IntN(6) {
	case 0:
		run.countSuccess("split", run.tryChange(key, run.makeSplit(key)))
	case 1, 2:
		if right := run.findRange(descriptor.Span.EndKey); right != nil {
			_ = run.tryChange(right.Span.StartKey, run.makeMove(membership.ListFinalVoterStores(descriptor)...))
			run.countSuccess("merge", run.tryChange(key, run.makeMerge()))
		}
	case 3:
		storeIDs := run.listStoreIDs()
		rand.Shuffle(len(storeIDs), func(first, second int) { storeIDs[first], storeIDs[second] = storeIDs[second], storeIDs[first] })
		run.countSuccess("move", run.tryChange(key, run.makeMove(storeIDs[:3]...)))
	case 4:
		run.countSuccess("transfer", run.tryChange(key, run.makeTransfer(descriptor.Replicas[rand.IntN(len(descriptor.Replicas))].StoreId)))
	default:
		run.countSuccess("ingest", run.tryIngest(key, run.ingestSequence.Add(1)))
	}
}

// tryIngest stages a file only on the store that it asks.
func (cluster *testCluster) tryIngest(key []byte, sequence uint64) error {
	return cluster.callRange(key, func(process *testProcess, descriptor *pb.RangeDescriptor) error {
		file := &pb.FileReference{Name: fmt.Sprintf("file-%d", sequence)}
		process.machine.files.Store(file.Name, file.Name)
		segment := &pb.Segment{Span: descriptor.Span, File: file, FencingToken: 1, Sequence: sequence}
		_, err := process.manager.Propose(cluster.t.Context(), descriptor.MakeHeader(), &pb.DataCommand{Command: &pb.DataCommand_Ingest{Ingest: segment}})
		return err
	})
}

func sleepRandomTicks(maxTickCount int) {
	time.Sleep(rand.N(time.Duration(maxTickCount) * testTickInterval))
}

func (run *churnRun) injectFault() {
	storeID, otherID := 1+rand.Uint64N(churnStoreCount), 1+rand.Uint64N(churnStoreCount)
	switch rand.IntN(8) {
	case 0, 1:
		run.crashStore(storeID)
		sleepRandomTicks(30)
		run.startStore(storeID)
	case 2:
		for _, crashedID := range run.listStoreIDs() {
			run.getProcess(crashedID).isCrashed.Store(true)
		}
		for _, crashedID := range run.listStoreIDs() {
			run.crashStore(crashedID)
		}
		for _, crashedID := range run.listStoreIDs() {
			run.startStore(crashedID)
		}
	case 3:
		run.isolateStore(storeID)
		sleepRandomTicks(50)
	case 4:
		for _, peerID := range run.listStoreIDs() {
			run.network.blockedLinks.Store([]link{{storeID, peerID}, {peerID, storeID}}[otherID%2], true)
		}
		sleepRandomTicks(50)
	case 5:
		run.network.blockedLinks.Store(link{storeID, otherID}, true)
		run.network.faultPercent.Store(10)
		sleepRandomTicks(50)
	case 6:
		run.getStore(storeID).diskGate.Lock()
		sleepRandomTicks(50)
		run.getStore(storeID).diskGate.Unlock()
	default:
		run.restoreOldDisk(storeID)
	}
	run.network.blockedLinks.Clear()
	run.network.faultPercent.Store(0)
	sleepRandomTicks(30)
}

// repairRandomReplica has an intact replica replaced as if it were damaged.
func (run *churnRun) repairRandomReplica() {
	if process := run.getProcess(1 + rand.Uint64N(churnStoreCount)); process != nil {
		process.manager.events.postEvents(func() {
			if replica := process.manager.registry.FindReplicaByKey(makeKey(rand.IntN(churnKeyCount))); replica != nil {
				replica.FinishSnapshot(nil, 0, ErrDamaged)
			}
		})
	}
	sleepRandomTicks(20)
}

// restoreOldDisk restarts a store from a copy that meta would not recognize as old.
func (run *churnRun) restoreOldDisk(storeID uint64) {
	disk := run.copyDisk(storeID)
	sleepRandomTicks(10)
	run.crashStore(storeID)
	run.getStore(storeID).disk = disk
	run.startStore(storeID)
}

// TestChurnWithFaults checks linearizability, and then convergence, under every range change and fault.
func TestChurnWithFaults(t *testing.T) {
	run := &churnRun{testCluster: startCluster(t, churnStoreCount, func(config *Config) {
		// Small limits make lagging replicas need snapshots, and some snapshots use tables.
		config.MaxLogBytes, config.MaxSnapshotBatchBytes = 2<<10, 400
	})}
	run.createRanges([]int{12, 24, 36}, 1, 2, 3)
	ctx, cancel := context.WithTimeout(t.Context(), *churnDuration)
	defer cancel()
	var workers sync.WaitGroup
	for _, step := range []func(){
		run.runClientOperation, run.runClientOperation, run.runClientOperation, run.runClientOperation,
		run.runRangeChange, run.runRangeChange, run.runRangeChange, run.injectFault, run.repairRandomReplica,
	} {
		workers.Go(func() {
			for ctx.Err() == nil && !t.Failed() {
				step()
				time.Sleep(100 * time.Microsecond)
			}
		})
	}
	workers.Wait()
	run.requireConsistency()
	for number := range run.counters {
		bounds := &run.counters[number]
		run.waitUntil("a read succeeds", func() error {
			count, err := run.tryRead(makeKey(number), ReadFromLeader)
			if err == nil {
				require.GreaterOrEqual(t, count, max(bounds.acknowledgedCount.Load(), bounds.observedCount.Load()))
				require.LessOrEqual(t, count, uint64(bounds.possibleCount.Load()))
			}
			return err
		})
	}
	run.waitUntilQuiescent()
	summary := map[any]int64{}
	for operation, count := range run.successCounts.Range {
		summary[operation] = count.(*atomic.Int64).Load()
	}
	t.Log(summary)
}
