package mvcc

import (
	"bytes"
	"errors"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"

	"rangefill/internal/encoding/block"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/rangestate"
)

// A collection reads all of delta, so it waits until 1/collectionDivisor of that is new.
const collectionDivisor = 4

// ErrRangeChanged means that a split, merge, move or snapshot interrupted a collection.
var ErrRangeChanged = errors.New("range changed during garbage collection")

// CollectionOptions connect a collection to its replica.
type CollectionOptions struct {
	// Rewrite commits a batch and a state atomically, serialized with the range's Apply.
	Rewrite func(rewrite func(*pebble.Batch, *pb.RangeState) (*pb.RangeState, error)) error
	RunUnit UnitRunner
	Random  rand.Source
	// IsCompactionAllowed is false if there is no disk space for new segments.
	IsCompactionAllowed bool
	// UseReserve then runs the compactions that free more space than they take.
	UseReserve func(compact func() error) error
}

// estimateNewlyOldCount assumes that uncollected timestamps are evenly distributed.
func estimateNewlyOldCount(statistics *pb.DeltaStatistics, safePoint uint64) uint64 {
	oldest, newest := statistics.GetOldestUncollectedTimestamp(), statistics.GetNewestUncollectedTimestamp()
	switch {
	case statistics.GetUncollectedCount() == 0 || safePoint <= oldest:
		return 0
	case safePoint > newest:
		return statistics.UncollectedCount
	default:
		return max(uint64(float64(statistics.UncollectedCount)*float64(safePoint-oldest)/float64(newest-oldest+1)), 1)
	}
}

// EstimateGarbage returns the number of records that raising the range's safe point to safePoint
// would expose to collection, or 0 if they are too few to be worth one. It is 0 for an idle range.
func EstimateGarbage(state *pb.RangeState, safePoint uint64) uint64 {
	if !rangestate.IsCollectable(state) || safePoint <= state.SafePoint || IsCollectionDue(state) {
		return 0
	}
	count := estimateNewlyOldCount(state.DeltaStatistics, safePoint)
	if count < state.DeltaStatistics.GetVersionCount()/collectionDivisor {
		return 0
	}
	return count
}

// IsCollectionDue reports whether Collect has work on this replica.
func IsCollectionDue(state *pb.RangeState) bool {
	statistics := state.DeltaStatistics
	return statistics.GetIsRecountNeeded() || (statistics.GetUncollectedCount() > 0 && state.SafePoint > statistics.CollectedSafePoint)
}

// collection is one pass over one view.
type collection struct {
	engine  *Engine
	view    View
	options CollectionOptions
	// state is the result of the latest rewrite.
	state *pb.RangeState
	// deletions holds Pebble keys in a safe order: any prefix of them leaves all reads unchanged.
	deletions block.Vector
	// deletedSizes holds the size of the value of each of deletions.
	deletedSizes []uint32
	deletedCount int
	retained     pb.DeltaStatistics
	filter       baseFilter
}

// Collect deletes the versions and markers that no read at or above the view's safe point
// needs, and recounts the statistics. If delta is large, it first compacts its old versions into
// base. It returns the number of Pebble keys deleted. It may stop at any point.
func (engine *Engine) Collect(view View, options CollectionOptions) (deletedCount int, err error) {
	pass := &collection{engine: engine, view: view, options: options, state: view.State, filter: makeBaseFilter(engine)}
	defer pass.filter.close()
	for _, step := range []func() error{pass.compactDelta, pass.deleteVersions, pass.deleteMarkers, pass.publishStatistics} {
		if err := step(); err != nil {
			return pass.deletedCount, err
		}
	}
	return pass.deletedCount, nil
}

// commitChange applies the pending deletions and then change, if the range still has the data that the
// view showed. change receives a state whose statistics it may modify.
func (pass *collection) commitChange(change func(*pb.RangeState) (*pb.RangeState, error)) error {
	var next *pb.RangeState
	err := pass.options.Rewrite(func(batch *pebble.Batch, current *pb.RangeState) (_ *pb.RangeState, err error) {
		if current.Range.Epoch != pass.state.Range.Epoch || current.DeltaStatistics.GetRewriteId() != pass.state.DeltaStatistics.GetRewriteId() {
			return nil, ErrRangeChanged
		}
		next = rangestate.Copy(current)
		next.DeltaStatistics = rangestate.AddStatistics(current.DeltaStatistics, nil)
		next.DeltaStatistics.RewriteId = pass.options.Random.Uint64()
		if change != nil {
			if next, err = change(next); err != nil {
				return nil, err
			}
		}
		for index := range pass.deletions.Len() {
			if err := pass.applyDeletion(batch, pass.deletions.At(index), pass.deletedSizes[index]); err != nil {
				return nil, err
			}
		}
		return next, nil
	})
	if err == nil {
		pass.state = next
		pass.deletedCount += pass.deletions.Len()
		pass.deletions.Reset()
		pass.deletedSizes = pass.deletedSizes[:0]
	}
	return err
}

func (pass *collection) applyDeletion(batch *pebble.Batch, physicalKey []byte, valueBytes uint32) error {
	if isAdvancingMarker(physicalKey) {
		if isNeeded, err := isAdvancingMarkerNeeded(batch, physicalKey, pass.view.State.SafePoint); isNeeded || err != nil {
			return err
		}
	}
	return batch.DeleteSized(physicalKey, valueBytes, nil)
}

// deleteRecord deletes a Pebble key and, in the same batch, the groups of its record.
func (pass *collection) deleteRecord(physicalKey, key []byte, entry *record) error {
	pass.deletions.Append(physicalKey)
	pass.deletedSizes = append(pass.deletedSizes, entry.encodedBytes)
	for group, sizeBytes := range entry.groupSizes {
		if sizeBytes > 0 {
			pass.deletions.Append(appendGroupKey(make([]byte, 0, 64), group, key, entry.startTimestamp))
			pass.deletedSizes = append(pass.deletedSizes, sizeBytes)
		}
	}
	if pass.deletions.Len() < pass.engine.maxDeletionCount {
		return nil
	}
	return pass.commitChange(nil)
}

// visitRecords calls visit at every Pebble key of the range under prefix.
func (pass *collection) visitRecords(prefix byte, visit func(*pebble.Iterator) error) error {
	iterator, err := openIterator(pass.view.Reader, prefix, pass.view.State.Range.Span)
	if err != nil {
		return err
	}
	move := iterator.First
	next := iterator.Next
	err = runInUnits(pass.options.RunUnit, func() (int, bool, error) {
		if !move() {
			return 0, false, nil
		}
		move = next
		return 0, true, visit(iterator)
	})
	return errors.Join(err, iterator.Close())
}

// keyHistory is what a collection knows about the key whose versions it is visiting, newest first.
type keyHistory struct {
	prefix, key []byte
	part        *pb.Segment
	// isChanged is set once a value-changing version was seen that base does not include. isDeleted then
	// describes the newest such version, and oldest is the last one so far, without its value.
	isChanged, isDeleted bool
	oldest               record
	// areOlderHidden is set once no read at or above the safe point can reach the remaining versions.
	areOlderHidden bool
	// redundantKey is the version that hides them, if base or absence implies it. It is deleted after them.
	redundantKey    []byte
	redundantRecord record
}

func (pass *collection) deleteVersions() error {
	var history keyHistory
	var version record
	err := pass.visitRecords(versionPrefix, func(iterator *pebble.Iterator) error {
		physicalKey := iterator.Key()
		if !bytes.Equal(trimTimestamp(physicalKey), history.prefix) {
			if err := pass.finishKey(&history); err != nil {
				return err
			}
			pass.startKey(&history, physicalKey)
		}
		if err := version.readValue(iterator); err != nil || version.isLock {
			return err
		}
		return pass.collectVersion(&history, physicalKey, &version)
	})
	if err != nil {
		return err
	}
	return pass.finishKey(&history)
}

func (pass *collection) startKey(history *keyHistory, physicalKey []byte) {
	*history = keyHistory{
		prefix:       append(history.prefix[:0], trimTimestamp(physicalKey)...),
		key:          appendLogicalKey(history.key[:0], physicalKey),
		redundantKey: history.redundantKey[:0],
	}
	history.part = rangestate.FindSegment(pass.state, history.key)
}

func (pass *collection) finishKey(history *keyHistory) (err error) {
	if history.isChanged {
		existed := history.oldest.operation == pb.Operation_OPERATION_PATCH
		if !existed && !history.oldest.isInsert {
			if existed, err = pass.filter.mayContainKey(history.part, history.key); err != nil {
				return err
			}
		}
		if existed && history.isDeleted {
			pass.retained.RowCountChange--
		} else if !existed && !history.isDeleted {
			pass.retained.RowCountChange++
		}
	}
	if len(history.redundantKey) == 0 {
		return nil
	}
	return pass.deleteRecord(history.redundantKey, history.key, &history.redundantRecord)
}

func (pass *collection) collectVersion(history *keyHistory, physicalKey []byte, version *record) error {
	safePoint, timestamp := pass.view.State.SafePoint, getTimestamp(physicalKey)
	isRedundant := isCompacted(history.part) && timestamp <= history.part.Timestamp
	if version.changesValue() && !isRedundant {
		history.isDeleted = history.isDeleted || !history.isChanged && version.operation == pb.Operation_OPERATION_DELETE
		history.isChanged, history.oldest = true, *version
	}
	switch {
	case timestamp >= safePoint:
		addUncollected(&pass.retained, timestamp)
	case history.areOlderHidden || !version.changesValue() || isRedundant && version.operation == pb.Operation_OPERATION_PATCH:
		return pass.deleteRecord(physicalKey, history.key, version)
	case version.operation != pb.Operation_OPERATION_PATCH:
		history.areOlderHidden = true
		if !isRedundant && version.operation == pb.Operation_OPERATION_DELETE {
			mayHideBase, err := pass.filter.mayContainKey(history.part, history.key)
			if err != nil {
				return err
			}
			isRedundant = !mayHideBase || timestamp <= history.part.Timestamp
		}
		if isRedundant {
			history.redundantKey, history.redundantRecord = append(history.redundantKey, physicalKey...), *version
			return nil
		}
	}
	pass.retained.VersionCount++
	pass.retained.SizeBytes += version.estimateSize(history.key)
	return nil
}

func (pass *collection) deleteMarkers() error {
	return pass.visitRecords(markerPrefix, func(iterator *pebble.Iterator) error {
		isLocked, err := hasMarker(iterator, markerLocked)
		if err != nil || isLocked {
			return err
		}
		timestamp := getTimestamp(iterator.Key())
		if isAdvancingMarker(iterator.Key()) {
			value, err := iterator.ValueAndErr()
			if timestamp, err = decodeNewestTimestamp(iterator.Key(), value, err); err != nil {
				return err
			}
		}
		if timestamp >= pass.view.State.SafePoint {
			addUncollected(&pass.retained, timestamp)
			return nil
		}
		return pass.deleteRecord(iterator.Key(), nil, &record{encodedBytes: 1})
	})
}

// publishStatistics adds the recount to what commands have added since the view was opened.
func (pass *collection) publishStatistics() error {
	subtract := func(left, right uint64) uint64 { return left - min(left, right) }
	return pass.commitChange(func(state *pb.RangeState) (*pb.RangeState, error) {
		current, initial := state.DeltaStatistics, pass.view.State.DeltaStatistics
		state.DeltaStatistics = rangestate.AddStatistics(&pb.DeltaStatistics{
			SizeBytes:                  subtract(current.SizeBytes, initial.GetSizeBytes()),
			VersionCount:               subtract(current.VersionCount, initial.GetVersionCount()),
			RowCountChange:             current.RowCountChange - initial.GetRowCountChange(),
			UncollectedCount:           subtract(current.UncollectedCount, initial.GetUncollectedCount()),
			OldestUncollectedTimestamp: initial.GetNewestUncollectedTimestamp(),
			NewestUncollectedTimestamp: current.NewestUncollectedTimestamp,
			CollectedSafePoint:         pass.view.State.SafePoint,
			RewriteId:                  current.RewriteId,
			NewestRollbackTimestamp:    current.NewestRollbackTimestamp,
			NewestShareTimestamp:       current.NewestShareTimestamp,
		}, &pass.retained)
		return state, nil
	})
}
