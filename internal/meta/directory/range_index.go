package directory

// rangeIndex maps a range's id to its start key and the version of its latest change. It has no pointer per range.
type rangeIndex struct {
	ranges         map[uint64]indexedRange
	startKeys      []byte
	unusedKeyBytes int
}

type indexedRange struct {
	version              uint64
	keyOffset, keyLength int
}

// getStartKey returns an empty key for an unknown range.
func (index *rangeIndex) getStartKey(rangeID uint64) []byte {
	indexed := index.ranges[rangeID]
	return index.startKeys[indexed.keyOffset:][:indexed.keyLength]
}

func (index *rangeIndex) putRange(rangeID uint64, startKey []byte, version uint64) {
	keyOffset := index.ranges[rangeID].keyOffset
	if string(index.getStartKey(rangeID)) != string(startKey) {
		index.deleteRange(rangeID)
		keyOffset, index.startKeys = len(index.startKeys), append(index.startKeys, startKey...)
	}
	index.ranges[rangeID] = indexedRange{version, keyOffset, len(startKey)}
}

func (index *rangeIndex) deleteRange(rangeID uint64) {
	index.unusedKeyBytes += index.ranges[rangeID].keyLength
	if delete(index.ranges, rangeID); index.unusedKeyBytes <= len(index.startKeys)/2 {
		return
	}
	var usedKeys []byte
	for keptID, indexed := range index.ranges {
		indexed.keyOffset, usedKeys = len(usedKeys), append(usedKeys, index.getStartKey(keptID)...)
		index.ranges[keptID] = indexed
	}
	index.startKeys, index.unusedKeyBytes = usedKeys, 0
}
