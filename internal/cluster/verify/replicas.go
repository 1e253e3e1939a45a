package verify

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	checksumRangeCount  = 16
	checksumParallelism = 16
	// maxChecksumAttemptCount gives a lagging replica several seconds to catch up.
	maxChecksumAttemptCount = 16
)

// ReplicaChecksum describes the visible contents of one replica, or why they could not be read.
type ReplicaChecksum struct {
	StoreID  uint64 `json:"store_id"`
	RowCount uint64 `json:"row_count"`
	Checksum uint64 `json:"checksum"`
	Error    string `json:"error,omitempty"`
}

// RangeChecksums has one element per voter of a range.
type RangeChecksums struct {
	RangeID  uint64            `json:"range_id"`
	Span     string            `json:"span"`
	Replicas []ReplicaChecksum `json:"replicas"`
}

// ReplicaReport is the result of CheckReplicas.
type ReplicaReport struct {
	Timestamp  uint64 `json:"timestamp"`
	RangeCount int    `json:"range_count"`
	// ReplicaCount counts the replicas that were read.
	ReplicaCount int `json:"replica_count"`
	// IsConsistent means that no two replicas that were read differ.
	IsConsistent bool `json:"is_consistent"`
	// MismatchedRanges have replicas that differ, and IncompleteRanges have one that could not be read.
	MismatchedRanges []RangeChecksums `json:"mismatched_ranges"`
	IncompleteRanges []RangeChecksums `json:"incomplete_ranges"`
}

// CheckReplicas compares the replicas of every range of the keyspaces at one snapshot. With no
// keyspaceIDs it checks all tables and public indexes.
func CheckReplicas(ctx context.Context, meta *metaclient.Client, keyspaceIDs ...uint32) (*ReplicaReport, error) {
	if len(keyspaceIDs) == 0 {
		tables, err := catalog.New(concurrency.System, meta.KV, meta).ListTables(ctx, "")
		if err != nil {
			return nil, err
		}
		for _, table := range tables {
			keyspaceIDs = append(keyspaceIDs, table.KeyspaceId)
			for _, index := range slices.Concat(table.Indexes, table.ListNewKeys()) {
				// Ingest changes the snapshots of an index until it is sealed.
				if index.State == pb.IndexState_INDEX_STATE_PUBLIC {
					keyspaceIDs = append(keyspaceIDs, index.KeyspaceId)
				}
			}
		}
	}
	check := &replicaCheck{kv: kvclient.Connect(meta), attemptCounts: map[string]int{}, report: &ReplicaReport{
		MismatchedRanges: []RangeChecksums{}, IncompleteRanges: []RangeChecksums{},
	}}
	// Delete with clusterversion.Oldest, whose stores never trim.
	var err error
	if check.trimsTuples, err = catalog.New(concurrency.System, meta.KV, meta).IsFeatureEnabled(ctx, clusterversion.TableChanges); err != nil {
		return nil, err
	}
	check.batchSlots = make(chan struct{}, checksumParallelism)
	report := check.report
	err = WithSnapshot(ctx, meta, check.kv, func(snapshot *txn.Transaction) error {
		report.Timestamp = snapshot.GetStartTimestamp()
		group, ctx := concurrency.NewGroup(ctx, concurrency.System, checksumParallelism)
		for _, keyspaceID := range keyspaceIDs {
			group.Go(func() error {
				err := RunWhileAvailable(ctx, meta, []uint32{keyspaceID}, func(ctx context.Context) error { return check.compareKeyspace(ctx, keyspaceID) })
				if !errors.Is(err, ErrLongOutage) {
					return err
				}
				check.mutex.Lock()
				defer check.mutex.Unlock()
				report.IncompleteRanges = append(report.IncompleteRanges,
					RangeChecksums{Span: keys.MakeKeyspaceSpan(keyspaceID).FormatHex(), Replicas: []ReplicaChecksum{{Error: err.Error()}}})
				return nil
			})
		}
		return group.Wait()
	})
	if err != nil {
		return nil, err
	}
	compareRangeIDs := func(left, right RangeChecksums) int { return cmp.Compare(left.RangeID, right.RangeID) }
	slices.SortFunc(report.MismatchedRanges, compareRangeIDs)
	slices.SortFunc(report.IncompleteRanges, compareRangeIDs)
	report.IsConsistent = len(report.MismatchedRanges) == 0
	return report, nil
}

type replicaCheck struct {
	kv     *kvclient.Client
	mutex  sync.Mutex
	report *ReplicaReport
	// attemptCounts counts the retries by start key.
	attemptCounts map[string]int
	// batchSlots limits the concurrent batches of all keyspaces.
	batchSlots  chan struct{}
	trimsTuples bool
}

// compareKeyspace succeeds if the keyspace is dropped meanwhile.
func (check *replicaCheck) compareKeyspace(ctx context.Context, keyspaceID uint32) error {
	err := check.kv.RunOnRanges(ctx, kvclient.RangeOperation{
		Spans:             []*pb.Span{keys.MakeKeyspaceSpan(keyspaceID)},
		IsFollowerAllowed: true, MaxPieceCount: checksumRangeCount, Parallelism: checksumParallelism, HandleBatch: check.compareBatch,
	})
	if pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_KEYSPACE_DROPPED {
		return nil
	}
	return err
}

// replicaResult has either a checksum or, if the store was unreachable, an error.
type replicaResult struct {
	storeID  uint64
	checksum *pb.RangeChecksum
	err      error
}

func (result replicaResult) isKeyspaceDropped() bool {
	return result.checksum.GetError().GetCode() == pb.ErrorCode_ERROR_CODE_KEYSPACE_DROPPED
}

// compareBatch asks every voter of every piece, whichever store the batch was routed to.
func (check *replicaCheck) compareBatch(ctx context.Context, batch kvclient.Batch) error {
	check.batchSlots <- struct{}{}
	defer func() { <-check.batchSlots }()
	piecesByStore := map[uint64][]*kvclient.Piece{}
	for _, piece := range batch.Pieces {
		for _, replica := range piece.Range.Replicas {
			if replica.Role != pb.ReplicaRole_REPLICA_ROLE_LEARNER {
				piecesByStore[replica.StoreId] = append(piecesByStore[replica.StoreId], piece)
			}
		}
	}
	results := map[*kvclient.Piece][]replicaResult{}
	var group sync.WaitGroup
	for storeID, pieces := range piecesByStore {
		group.Go(func() {
			checksums, err := check.kv.ChecksumRanges(ctx, storeID, &pb.ChecksumRangesRequest{
				TrimsTuples: check.trimsTuples,
				Timestamp:   check.report.Timestamp, Spans: kvclient.Batch{Pieces: pieces}.MakeRangeSpans(),
			})
			check.mutex.Lock()
			defer check.mutex.Unlock()
			for index, piece := range pieces {
				result := replicaResult{storeID: storeID, err: err}
				if err == nil {
					result.checksum = checksums[index]
				}
				results[piece] = append(results[piece], result)
			}
		})
	}
	group.Wait()
	check.mutex.Lock()
	defer check.mutex.Unlock()
	for _, piece := range batch.Pieces {
		if !slices.ContainsFunc(results[piece], replicaResult.isKeyspaceDropped) && !check.requestRetry(piece, results[piece]) {
			check.recordRange(piece, results[piece])
		}
	}
	return ctx.Err()
}

// requestRetry marks a piece that is locked or was rejected, and reports whether it did.
func (check *replicaCheck) requestRetry(piece *kvclient.Piece, results []replicaResult) bool {
	var rejection *pb.Error
	for _, result := range results {
		piece.Locks = append(piece.Locks, result.checksum.GetLocks()...)
		if rejection.GetCode() != pb.ErrorCode_ERROR_CODE_STALE_EPOCH {
			rejection = cmp.Or(result.checksum.GetError(), rejection)
		}
	}
	if startKey := string(piece.Span.StartKey); rejection != nil && check.attemptCounts[startKey] < maxChecksumAttemptCount {
		check.attemptCounts[startKey]++
		piece.Err = rejection
	}
	return piece.Err != nil || len(piece.Locks) > 0
}

func (check *replicaCheck) recordRange(piece *kvclient.Piece, results []replicaResult) {
	slices.SortFunc(results, func(left, right replicaResult) int { return cmp.Compare(left.storeID, right.storeID) })
	checksums := RangeChecksums{RangeID: piece.Range.RangeId, Span: piece.Span.FormatHex()}
	var reference *pb.RangeChecksum
	var isMismatched, isIncomplete bool
	for _, result := range results {
		replica := ReplicaChecksum{StoreID: result.storeID, RowCount: result.checksum.GetRowCount(), Checksum: result.checksum.GetChecksum()}
		if err := cmp.Or(result.err, result.checksum.GetError().AsError()); err != nil {
			replica.Error, isIncomplete = err.Error(), true
		} else {
			check.report.ReplicaCount++
			reference = cmp.Or(reference, result.checksum)
			isMismatched = isMismatched || !reference.EqualVT(result.checksum)
		}
		checksums.Replicas = append(checksums.Replicas, replica)
	}
	check.report.RangeCount++
	if isMismatched {
		check.report.MismatchedRanges = append(check.report.MismatchedRanges, checksums)
	}
	if isIncomplete {
		check.report.IncompleteRanges = append(check.report.IncompleteRanges, checksums)
	}
}
