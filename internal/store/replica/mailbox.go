package replica

import "sync"

// mailbox is a queue whose senders never block. Its length is bounded by their own flow control.
type mailbox[Item any] struct {
	// isReady holds a token whenever items may be non-empty.
	isReady chan struct{}
	mutex   sync.Mutex
	items   []Item
}

func newMailbox[Item any]() *mailbox[Item] {
	return &mailbox[Item]{isReady: make(chan struct{}, 1)}
}

func (box *mailbox[Item]) putItems(items ...Item) {
	box.mutex.Lock()
	box.items = append(box.items, items...)
	box.mutex.Unlock()
	sendSignal(box.isReady)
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
	sendSignal(box.isReady)
	return buffer
}

// sendSignal puts a token into a channel of capacity 1 unless it has one.
func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
