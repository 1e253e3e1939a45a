package concurrency

import "context"

// Queue is a bounded first-in, first-out queue whose producers never block.
type Queue[Item any] struct {
	condition *Condition
	capacity  int
	items     []Item
}

// NewQueue returns an empty Queue.
func NewQueue[Item any](runtime Runtime, capacity int) *Queue[Item] {
	return &Queue[Item]{condition: NewCondition(runtime), capacity: capacity}
}

// TryPut adds item unless the queue is full.
func (queue *Queue[Item]) TryPut(item Item) (isAdded bool) {
	queue.condition.Lock()
	defer queue.condition.Unlock()
	if isAdded = len(queue.items) < queue.capacity; isAdded {
		queue.items = append(queue.items, item)
		queue.condition.Broadcast()
	}
	return isAdded
}

// Take waits for an item, or returns ctx.Err().
func (queue *Queue[Item]) Take(ctx context.Context) (item Item, err error) {
	queue.condition.Lock()
	defer queue.condition.Unlock()
	if err = queue.condition.WaitUntil(ctx, func() bool { return len(queue.items) > 0 }); err == nil {
		item, queue.items[0] = queue.items[0], item
		queue.items = queue.items[1:]
	}
	return item, err
}

// ConsumeItems passes the items to consume until ctx ends.
func (queue *Queue[Item]) ConsumeItems(ctx context.Context, consume func(Item)) {
	for ctx.Err() == nil {
		if item, err := queue.Take(ctx); err == nil {
			consume(item)
		}
	}
}
