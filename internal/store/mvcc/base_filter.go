package mvcc

import "rangefill/internal/rpc/pb"

// maxUnverifiedQueryCount is the number of consecutive queries in one block that justify reading its
// keys. Without that, the tombstones of a queue in an index would stay until the next compaction.
const maxUnverifiedQueryCount = 16

// baseFilter tests ascending keys for presence in base, from the block indexes. It has no false negatives.
type baseFilter struct{ patches, rows fileFilter }

type fileFilter struct {
	fileCursor
	blockIndex, queryCount int
}

func makeBaseFilter(engine *Engine) baseFilter {
	file := fileFilter{fileCursor: fileCursor{engine: engine, fields: keysOnly}}
	return baseFilter{file, file}
}

func (filter *baseFilter) close() {
	filter.patches.setFile(nil)
	filter.rows.setFile(nil)
}

// mayContainKey accepts a nil segment. Otherwise key must be within the segment's span.
func (filter *baseFilter) mayContainKey(part *pb.Segment, key []byte) (bool, error) {
	if mayContain, err := filter.rows.mayContainKey(part.GetFile(), key); mayContain || err != nil {
		return true, err
	}
	return filter.patches.mayContainKey(part.GetPatchFile(), key)
}

func (filter *fileFilter) mayContainKey(file *pb.FileReference, key []byte) (bool, error) {
	isSameFile := filter.file == file
	filter.setFile(file)
	if isOpen, err := filter.openFile(); !isOpen {
		return false, err
	}
	index, isFound := filter.cursor.GetReader().FindBlock(key)
	if !isSameFile || index != filter.blockIndex {
		filter.blockIndex, filter.queryCount = index, 0
	}
	// The blocks of a small file are in memory with its index.
	if filter.queryCount++; !isFound || filter.queryCount <= maxUnverifiedQueryCount && !filter.handle.IsInMemory() {
		return isFound, nil
	}
	keys, err := filter.cursor.ReadKeys(index)
	if err != nil {
		return false, classifyFileError(file, err)
	}
	_, isFound = keys.Search(key)
	return isFound, nil
}
