package sortrun

import "rangefill/internal/encoding/block"

// gatherBytes keeps a batch of gathered keys within the L2 cache.
const gatherBytes = 32 << 10

// OverheadBytesPerKey is the most memory that a Sorter needs per key beside the key itself.
const OverheadBytesPerKey = 24

// Sorter collects keys in memory and sorts them. The zero value is empty. Reset keeps all buffers.
type Sorter struct {
	keys  block.Vector
	order keyOrder
	batch block.Vector
}

// Add copies keys.
func (sorter *Sorter) Add(keys *block.Vector) { sorter.keys.AppendRange(keys, 0, keys.Len()) }

// GetKeys returns the unsorted keys, so that a producer can append to them without a copy.
func (sorter *Sorter) GetKeys() *block.Vector { return &sorter.keys }

// Len returns the number of keys.
func (sorter *Sorter) Len() int { return sorter.keys.Len() }

// GetMemoryBytes returns the memory needed to hold and sort the keys.
func (sorter *Sorter) GetMemoryBytes() int {
	return sorter.keys.GetSizeBytes() + OverheadBytesPerKey*sorter.Len()
}

// Reset removes all keys.
func (sorter *Sorter) Reset() { sorter.keys.Reset() }

// VisitSorted calls visit with consecutive batches of the sorted keys, each valid during the call.
func (sorter *Sorter) VisitSorted(visit func(keys *block.Vector)) {
	sorter.order.sortKeys(&sorter.keys)
	gatherRowCount := sorter.keys.EstimateCount(gatherBytes)
	for from := 0; from < sorter.Len(); from += gatherRowCount {
		sorter.batch.Reset()
		sorter.order.gatherKeys(&sorter.batch, from, min(from+gatherRowCount, sorter.Len()))
		visit(&sorter.batch)
	}
}
