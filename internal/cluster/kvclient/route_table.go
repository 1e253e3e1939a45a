package kvclient

import (
	"bytes"
	"iter"
	"slices"
	"sort"
	"sync/atomic"
	"unsafe"
)

const maxPageRouteCount = 128

// routeState is the part of a route that has a fixed size.
type routeState struct {
	rangeID, epoch, leaderStoreID, rowCount uint64
	// refreshUnixNanoseconds is 0 if the route has never been refreshed.
	refreshUnixNanoseconds int64
}

// packedRoute is a route with an encoded descriptor. Its bytes are immutable.
type packedRoute struct {
	// routeState of a route from a routeTable is valid, and may be modified, until the table changes.
	*routeState
	startKey, endKey, encodedDescriptor []byte
}

// routeSlot locates the start key, the end key and the descriptor, which are consecutive in its page's data.
type routeSlot struct {
	state   routeState
	offsets [4]uint32
}

type routePage struct {
	// slots are in key order, and not empty.
	slots []routeSlot
	// data is only appended to.
	data    []byte
	wasRead atomic.Bool
}

func (page *routePage) getPart(slotIndex, partIndex int) []byte {
	offsets := &page.slots[slotIndex].offsets
	return slices.Clip(page.data[offsets[partIndex]:offsets[partIndex+1]])
}

func (page *routePage) getRoute(index int) packedRoute {
	return packedRoute{&page.slots[index].state, page.getPart(index, 0), page.getPart(index, 1), page.getPart(index, 2)}
}

func (page *routePage) getSizeBytes() int {
	return cap(page.slots)*int(unsafe.Sizeof(routeSlot{})) + cap(page.data)
}

func (page *routePage) appendData(added packedRoute) routeSlot {
	slot := routeSlot{state: *added.routeState, offsets: [4]uint32{uint32(len(page.data))}}
	for index, part := range [...][]byte{added.startKey, added.endKey, added.encodedDescriptor} {
		page.data = append(page.data, part...)
		slot.offsets[index+1] = uint32(len(page.data))
	}
	return slot
}

// copyRoutes returns a page with the routes [firstIndex, endIndex) and no unused data.
func (page *routePage) copyRoutes(firstIndex, endIndex int) *routePage {
	var dataBytes uint32
	for _, slot := range page.slots[firstIndex:endIndex] {
		dataBytes += slot.offsets[3] - slot.offsets[0]
	}
	copied := &routePage{slots: make([]routeSlot, 0, endIndex-firstIndex), data: make([]byte, 0, dataBytes)}
	for index := firstIndex; index < endIndex; index++ {
		copied.slots = append(copied.slots, copied.appendData(page.getRoute(index)))
	}
	// The halves of a page start as unread. Otherwise all pages that a prefetch splits from a read one would count as read.
	copied.wasRead.Store(page.wasRead.Load() && len(copied.slots) == len(page.slots))
	return copied
}

// routeTable orders disjoint routes by key. It has no pointer per route, so millions of them cost the garbage collector
// almost nothing. Only findRoute may be called concurrently.
type routeTable struct {
	pages     []*routePage
	sizeBytes int
	// evictionIndex is the next page that the clock algorithm examines.
	evictionIndex int
}

// searchRoute returns the position of the last route that starts before target, or at it unless it is an end key.
// If there is none, that is slot -1 of page 0.
func (table *routeTable) searchRoute(target routingKey) (pageIndex, slotIndex int) {
	minOrder := 1
	if target.isEndKey {
		minOrder = 0
	}
	pageIndex = sort.Search(len(table.pages), func(index int) bool { return bytes.Compare(table.pages[index].getPart(0, 0), target.key) >= minOrder }) - 1
	if pageIndex < 0 {
		return 0, -1
	}
	page := table.pages[pageIndex]
	return pageIndex, sort.Search(len(page.slots), func(index int) bool { return bytes.Compare(page.getPart(index, 0), target.key) >= minOrder }) - 1
}

func (table *routeTable) findRoute(target routingKey) (found packedRoute, isFound bool) {
	pageIndex, slotIndex := table.searchRoute(target)
	if slotIndex < 0 {
		return packedRoute{}, false
	}
	page := table.pages[pageIndex]
	if !page.wasRead.Load() {
		page.wasRead.Store(true)
	}
	found = page.getRoute(slotIndex)
	order := bytes.Compare(target.key, found.endKey)
	return found, order < 0 || target.isEndKey && order == 0
}

// iterateRoutes yields the routes that overlap [startKey, endKey).
func (table *routeTable) iterateRoutes(startKey, endKey []byte) iter.Seq[packedRoute] {
	return func(yield func(packedRoute) bool) {
		pageIndex, firstIndex := table.searchRoute(routingKey{key: startKey})
		for _, page := range table.pages[pageIndex:] {
			for index := max(firstIndex, 0); index < len(page.slots); index++ {
				next := page.getRoute(index)
				if bytes.Compare(next.startKey, endKey) >= 0 || bytes.Compare(next.endKey, startKey) > 0 && !yield(next) {
					return
				}
			}
			firstIndex = 0
		}
	}
}

// replacePage also accounts for the size of the replacements, but not for that of the replaced page.
func (table *routeTable) replacePage(index int, replacements ...*routePage) {
	for _, page := range replacements {
		table.sizeBytes += page.getSizeBytes()
	}
	if len(replacements) == 1 {
		table.pages[index] = replacements[0]
	} else {
		table.pages = slices.Replace(table.pages, index, index+1, replacements...)
	}
}

// insertRoute requires that added overlaps no route.
func (table *routeTable) insertRoute(added packedRoute) {
	pageIndex, slotIndex := table.searchRoute(routingKey{key: added.startKey})
	if len(table.pages) == 0 {
		table.pages = []*routePage{{}}
	}
	page := table.pages[pageIndex]
	table.sizeBytes -= page.getSizeBytes()
	if len(page.data)+len(added.startKey)+len(added.endKey)+len(added.encodedDescriptor) > cap(page.data) {
		page = page.copyRoutes(0, len(page.slots))
	}
	page.slots = slices.Insert(page.slots, slotIndex+1, page.appendData(added))
	if count := len(page.slots); count > maxPageRouteCount {
		table.replacePage(pageIndex, page.copyRoutes(0, count/2), page.copyRoutes(count/2, count))
	} else {
		table.replacePage(pageIndex, page)
	}
}

// deleteRoute requires that a route starts at startKey.
func (table *routeTable) deleteRoute(startKey []byte) {
	pageIndex, slotIndex := table.searchRoute(routingKey{key: startKey})
	page := table.pages[pageIndex]
	if page.slots = slices.Delete(page.slots, slotIndex, slotIndex+1); len(page.slots) == 0 {
		table.deletePage(pageIndex)
	}
}

func (table *routeTable) deletePage(index int) {
	table.sizeBytes -= table.pages[index].getSizeBytes()
	table.replacePage(index)
}

// evictPages prefers the pages that have not been read since it last examined them.
func (table *routeTable) evictPages(capacityBytes int) {
	for table.sizeBytes > capacityBytes {
		if table.evictionIndex %= len(table.pages); table.pages[table.evictionIndex].wasRead.Swap(false) {
			table.evictionIndex++
		} else {
			table.deletePage(table.evictionIndex)
		}
	}
}
