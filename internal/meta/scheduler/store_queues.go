package scheduler

import (
	"slices"
	"sort"
	"sync"

	"rangefill/internal/platform/concurrency"
)

// storeQueues runs each store's operations, the most urgent first, in a limited number of slots. It is safe for concurrent use.
type storeQueues struct {
	tasks        *concurrency.WaitGroup
	getSlotCount func() int
	runOperation func(*operation)

	mutex         sync.Mutex
	waiting       map[uint64][]*operation
	runningCounts map[uint64]int
}

func newStoreQueues(tasks *concurrency.WaitGroup, getSlotCount func() int, runOperation func(*operation)) *storeQueues {
	return &storeQueues{tasks: tasks, getSlotCount: getSlotCount, runOperation: runOperation, waiting: map[uint64][]*operation{}, runningCounts: map[uint64]int{}}
}

func (queues *storeQueues) addOperation(added *operation) {
	queues.updateQueue(added.storeID, func() {
		waiting := queues.waiting[added.storeID]
		index := sort.Search(len(waiting), func(index int) bool { return waiting[index].getUrgency() < added.getUrgency() })
		queues.waiting[added.storeID] = slices.Insert(waiting, index, added)
	})
}

// updateQueue calls update under the mutex, and then fills the store's free slots.
func (queues *storeQueues) updateQueue(storeID uint64, update func()) {
	slotCount := queues.getSlotCount()
	queues.mutex.Lock()
	update()
	startedCount := min(max(slotCount-queues.runningCounts[storeID], 0), len(queues.waiting[storeID]))
	started := queues.waiting[storeID][:startedCount]
	queues.waiting[storeID] = queues.waiting[storeID][startedCount:]
	queues.runningCounts[storeID] += startedCount
	queues.mutex.Unlock()
	for _, next := range started {
		queues.tasks.Go(func() {
			queues.runOperation(next)
			queues.updateQueue(storeID, func() { queues.runningCounts[storeID]-- })
		})
	}
}

// hasUrgentOperation reports whether a pause of the store's slot would delay a repair or a split.
func (queues *storeQueues) hasUrgentOperation(storeID uint64) bool {
	queues.mutex.Lock()
	defer queues.mutex.Unlock()
	waiting := queues.waiting[storeID]
	return len(waiting) > 0 && waiting[0].getUrgency() > urgencyBalancing
}
