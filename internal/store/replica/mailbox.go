package replica

import (
	"sync"

	"rangefill/internal/platform/concurrency"
)

// mailbox is a queue whose senders never block. Its length is bounded by their own flow control.
type mailbox[Item any] struct {
	// isReady is notified whenever items may be non-empty.
	isReady concurrency.Signal
	mutex   sync.Mutex
	items   []Item
}

func newMailbox[Item any](runtime concurrency.Runtime) *mailbox[Item] {
	return &mailbox[Item]{isReady: runtime.NewSignal()}
}

func (box *mailbox[Item]) putItems(items ...Item) {
	box.mutex.Lock()
	box.items = append(box.items, items...)
	box.mutex.Unlock()
	box.isReady.Notify()
}

// takeItems returns up to limit items. It reuses buffer, which is an earlier result or nil.
func (box *mailbox[Item]) takeItems(buffer []Item, limit int) []Item {
	clear(buffer)
	box.mutex.Lock()
	defer box.mutex.Unlock()
	if len(box.items) <= limit {
		buffer, box.items = box.items, buffer[:0]
		return buffer
	}
	buffer = append(buffer[:0], box.items[:limit]...)
	clear(box.items[:limit])
	box.items = box.items[limit:]
	box.isReady.Notify()
	return buffer
}
