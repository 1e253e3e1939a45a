package binlogrecord

import (
	"bytes"
	"cmp"
	"container/heap"
	"slices"

	"rangefill/internal/rpc/pb"
)

// versionOverheadBytes is the memory of a version without its key and rows.
const versionOverheadBytes = 160

func getMemoryBytes(version *pb.RowVersion) int {
	return versionOverheadBytes + len(version.Key) + len(version.Before) + len(version.After)
}

// compareTransactions gives the order of the log. Transactions with equal commit timestamps have no key in common.
func compareTransactions(left, right *pb.RowVersion) int {
	if left.CommitTimestamp != right.CommitTimestamp {
		return cmp.Compare(left.CommitTimestamp, right.CommitTimestamp)
	}
	return cmp.Compare(left.StartTimestamp, right.StartTimestamp)
}

func compareVersions(left, right *pb.RowVersion) int {
	if order := compareTransactions(left, right); order != 0 {
		return order
	}
	return bytes.Compare(left.Key, right.Key)
}

// versionSorter groups the versions of an interval into transactions. It keeps about twice memoryBytes in memory, and the rest in temporary files.
type versionSorter struct {
	memoryBytes int
	versions    []*pb.RowVersion
	// bufferedBytes is the size of versions, and totalBytes includes that of the runs.
	bufferedBytes, totalBytes int
	totalCount                int
	runs                      []*spillFile
}

func (sorter *versionSorter) close() {
	for _, run := range sorter.runs {
		run.close()
	}
}

// addVersions is a kvclient.VersionHandler.
func (sorter *versionSorter) addVersions(versions []*pb.RowVersion) error {
	for _, version := range versions {
		sizeBytes := getMemoryBytes(version)
		sorter.bufferedBytes, sorter.totalBytes = sorter.bufferedBytes+sizeBytes, sorter.totalBytes+sizeBytes
	}
	sorter.totalCount += len(versions)
	if sorter.versions = append(sorter.versions, versions...); sorter.bufferedBytes <= sorter.memoryBytes {
		return nil
	}
	run, err := createSpillFile()
	if err != nil {
		return err
	}
	slices.SortFunc(sorter.versions, compareVersions)
	err = run.appendVersions(sorter.versions)
	sorter.runs, sorter.versions, sorter.bufferedBytes = append(sorter.runs, run), nil, 0
	return err
}

// sortedTransaction holds the versions of one transaction in key order. It is valid only during its visit.
type sortedTransaction struct {
	commitTimestamp uint64
	// spilled is nil, or has the versions that precede those in memory.
	spilled  *spillFile
	versions []*pb.RowVersion
}

// visitVersions stops when visit returns false. It may be called several times.
func (transaction *sortedTransaction) visitVersions(visit func(*pb.RowVersion) bool) error {
	if transaction.spilled != nil {
		for source := transaction.spilled.openSource(); ; {
			version, err := source()
			if err != nil || version != nil && !visit(version) {
				return err
			}
			if version == nil {
				break
			}
		}
	}
	for _, version := range transaction.versions {
		if !visit(version) {
			break
		}
	}
	return nil
}

func (transaction *sortedTransaction) reset() {
	if transaction.spilled != nil {
		transaction.spilled.close()
	}
	clear(transaction.versions)
	transaction.spilled, transaction.versions = nil, transaction.versions[:0]
}

// visitTransactions calls visit with each transaction, in the order of the log.
func (sorter *versionSorter) visitTransactions(visit func(*sortedTransaction) error) error {
	slices.SortFunc(sorter.versions, compareVersions)
	source := makeSliceSource(sorter.versions)
	if len(sorter.runs) > 0 {
		sources := []versionSource{source}
		for _, run := range sorter.runs {
			sources = append(sources, run.openSource())
		}
		source = mergeSources(sources)
	}
	transaction := new(sortedTransaction)
	defer transaction.reset()
	version, err := source()
	for version != nil && err == nil {
		transaction.reset()
		transaction.commitTimestamp = version.CommitTimestamp
		for first, sizeBytes := version, 0; err == nil && version != nil && compareTransactions(first, version) == 0; version, err = source() {
			if transaction.versions, sizeBytes = append(transaction.versions, version), sizeBytes+getMemoryBytes(version); sizeBytes > sorter.memoryBytes {
				if err := transaction.spillVersions(); err != nil {
					return err
				}
				sizeBytes = 0
			}
		}
		if err == nil {
			err = visit(transaction)
		}
	}
	return err
}

func (transaction *sortedTransaction) spillVersions() (err error) {
	if transaction.spilled == nil {
		if transaction.spilled, err = createSpillFile(); err != nil {
			return err
		}
	}
	err = transaction.spilled.appendVersions(transaction.versions)
	clear(transaction.versions)
	transaction.versions = transaction.versions[:0]
	return err
}

// sourceHeap orders sources by the version that each has returned last. It implements heap.Interface.
type sourceHeap []sourceHead

type sourceHead struct {
	version *pb.RowVersion
	source  versionSource
}

func (heads sourceHeap) Len() int { return len(heads) }

// Less puts a source that has yet to be read first.
func (heads sourceHeap) Less(left, right int) bool {
	return heads[right].version != nil && (heads[left].version == nil || compareVersions(heads[left].version, heads[right].version) < 0)
}
func (heads sourceHeap) Swap(left, right int) { heads[left], heads[right] = heads[right], heads[left] }
func (heads *sourceHeap) Push(head any)       { *heads = append(*heads, head.(sourceHead)) }
func (heads *sourceHeap) Pop() any {
	*heads = (*heads)[:len(*heads)-1]
	return nil
}

// mergeSources merges sources that are sorted.
func mergeSources(sources []versionSource) versionSource {
	heads := make(sourceHeap, len(sources))
	for index, source := range sources {
		heads[index].source = source
	}
	return func() (next *pb.RowVersion, err error) {
		for len(heads) > 0 && heads[0].version == nil {
			if heads[0].version, err = heads[0].source(); err != nil {
				return nil, err
			}
			if heads[0].version == nil {
				heap.Pop(&heads)
			} else {
				heap.Fix(&heads, 0)
			}
		}
		if len(heads) > 0 {
			next, heads[0].version = heads[0].version, nil
		}
		return next, nil
	}
}
