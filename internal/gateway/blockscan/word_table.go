package blockscan

import "math/bits"

// wordTable maps words to groups by linear probing. Unlike a map, it lets the processor overlap the cache misses of consecutive lookups.
type wordTable struct {
	// The number of entries is a power of two, and at least twice usedCount.
	entries   []wordEntry
	usedCount int
}

type wordEntry struct {
	word   uint64
	group  int32
	isUsed bool
}

func newWordTable() wordTable {
	const initialEntryCount = 256
	return wordTable{entries: make([]wordEntry, initialEntryCount)}
}

// findEntry returns the entry of word, or the unused one that would hold it.
func (table *wordTable) findEntry(word uint64) *wordEntry {
	const multiplier = 0x9e3779b97f4a7c15
	// The size is part of the hash, because a merge in the order of a larger table would otherwise form long runs.
	mask := uint64(len(table.entries) - 1)
	high, low := bits.Mul64(word*multiplier, multiplier+mask<<1)
	for index := high ^ low; ; index++ {
		if entry := &table.entries[index&mask]; entry.word == word || !entry.isUsed {
			return entry
		}
	}
}

func (table *wordTable) addWord(word uint64, group int32) {
	*table.findEntry(word) = wordEntry{word, group, true}
	if table.usedCount++; 2*table.usedCount <= len(table.entries) {
		return
	}
	previous := table.entries
	table.entries = make([]wordEntry, 2*len(previous))
	for _, entry := range previous {
		if entry.isUsed {
			*table.findEntry(entry.word) = entry
		}
	}
}
