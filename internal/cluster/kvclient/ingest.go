package kvclient

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
	ingestTimeout = 3 * time.Second
	sealTimeout   = 5 * time.Second
	// maxUploadsPerStore limits the concurrent PutFile calls of one IngestFiles call.
	maxUploadsPerStore = 8
	// A replica outside the quorum gets stragglerWaitFactor times the quorum's time to finish staging, within these bounds.
	// After that, it must fetch the whole file from the leader, and the seal waits for that. See journal/workers-beside-stores.md.
	stragglerWaitFactor                = 16
	minStragglerWait, maxStragglerWait = 500 * time.Millisecond, 10 * time.Second
)

// IngestOptions identifies the writer of an ingest.
type IngestOptions struct {
	// Claim must be used by only one Client, which issues its sequence numbers.
	Claim *pb.Claim
	JobID uint64
	// Timestamp is the MVCC timestamp of every row.
	Timestamp uint64
	// ForwardsUploads sends a file only to the leader's store, which forwards it.
	ForwardsUploads bool
}

// SegmentFile is the new base of a span.
type SegmentFile struct {
	// Span may cover several ranges, but the whole file is copied to the replicas of each.
	Span *pb.Span
	// Data is an encoded segment (package segment). If empty, the span's base is erased.
	Data     []byte
	RowCount uint64
}

// IngestFiles replaces the base of each file's span. It stages the files on the replicas and then
// proposes one fenced command per range, and returns nil only if every range applied its command.
// The spans are disjoint. Data is not referenced after the call. The errors other than ctx's are
// STALE_TOKEN, SEALED, KEYSPACE_DROPPED, DISK_FULL and INVALID_REQUEST.
func (client *Client) IngestFiles(ctx context.Context, options IngestOptions, files ...SegmentFile) error {
	uploadContext, cancelUploads := context.WithCancel(ctx)
	ingest := &fileIngest{
		client: client, options: options, condition: concurrency.NewCondition(client.runtime),
		requests: make([]*pb.PutFileRequest, len(files)), uploads: map[uploadKey]*upload{}, queues: map[uint64]*uploadQueue{},
	}
	ingest.uploadGroup, uploadContext = concurrency.NewGroup(uploadContext, client.runtime, 0)
	spans := make([]*pb.Span, len(files))
	for index, file := range files {
		spans[index] = file.Span
		if len(file.Data) > 0 {
			ingest.requests[index] = makeStagingRequest(options, file)
		}
	}
	defer func() {
		cancelUploads()
		_ = ingest.uploadGroup.Wait()
	}()
	return client.RunOnRanges(ctx, RangeOperation{
		Spans: spans,
		HandleBatch: func(ctx context.Context, batch Batch) error {
			if err := ingest.stageBatch(ctx, uploadContext, batch); pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_DISK_FULL {
				return client.confirmDiskFull(ctx, batch, err)
			} else if err != nil {
				return err
			}
			return ingest.proposeBatch(ctx, batch)
		},
	})
}

// makeStagingRequest names the file by its contents, as stores name the copies in a snapshot.
func makeStagingRequest(options IngestOptions, file SegmentFile) *pb.PutFileRequest {
	return &pb.PutFileRequest{
		File: &pb.FileReference{
			Name:      fmt.Sprintf("%x", xxh3.Hash128(file.Data).Bytes()),
			SizeBytes: uint64(len(file.Data)),
			Checksum:  segment.Checksum(file.Data),
		},
		Kind: pb.FileKind_FILE_KIND_SEGMENT, JobId: options.JobID, Claim: options.Claim, RowCount: file.RowCount, Data: file.Data,
	}
}

type uploadKey struct {
	fileIndex int
	storeID   uint64
}

type uploadQueue struct {
	uploads     []*upload
	senderCount int
}

type upload struct {
	fileIndex int
	// peerIDs are the stores to which the file is forwarded.
	peerIDs     []uint64
	idleTimeout time.Duration
	isDone      bool
	err         error
}

type fileIngest struct {
	client  *Client
	options IngestOptions
	// requests has one element per file; nil if the file is empty.
	requests    []*pb.PutFileRequest
	uploadGroup *concurrency.Group

	// condition guards the fields below.
	condition *concurrency.Condition
	uploads   map[uploadKey]*upload
	queues    map[uint64]*uploadQueue
}

// startUpload returns the running or successful upload of a file to a store, or starts one. The
// caller holds the mutex.
func (ingest *fileIngest) startUpload(ctx context.Context, key uploadKey, idleTimeout time.Duration, peerIDs ...uint64) *upload {
	if existing := ingest.uploads[key]; existing != nil && existing.err == nil {
		return existing
	}
	started := &upload{fileIndex: key.fileIndex, peerIDs: peerIDs, idleTimeout: idleTimeout}
	ingest.uploads[key] = started
	queue := ingest.queues[key.storeID]
	if queue == nil {
		queue = new(uploadQueue)
		ingest.queues[key.storeID] = queue
	}
	queue.uploads = append(queue.uploads, started)
	if queue.senderCount < maxUploadsPerStore {
		queue.senderCount++
		ingest.uploadGroup.Go(func() error {
			ingest.sendUploads(ctx, key.storeID, queue)
			return nil
		})
	}
	return started
}

// sendUploads empties a store's queue. If the store is unreachable, the queued uploads fail at once.
func (ingest *fileIngest) sendUploads(ctx context.Context, storeID uint64, queue *uploadQueue) {
	ingest.condition.Lock()
	defer ingest.condition.Unlock()
	for len(queue.uploads) > 0 {
		current := queue.uploads[0]
		queue.uploads = queue.uploads[1:]
		ingest.condition.Unlock()
		storedPeerIDs, err := ingest.client.putFile(ctx, storeID, current.peerIDs, ingest.requests[current.fileIndex], current.idleTimeout)
		ingest.condition.Lock()
		current.isDone, current.err = true, err
		for _, peerID := range storedPeerIDs {
			ingest.uploads[uploadKey{current.fileIndex, peerID}] = current
		}
		if err != nil && pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_UNSPECIFIED {
			for _, queued := range queue.uploads {
				queued.isDone, queued.err = true, err
			}
			queue.uploads = nil
		}
		ingest.condition.Broadcast()
	}
	queue.senderCount--
}

// stagedPiece holds the uploads of one piece's file to its range's replicas.
type stagedPiece struct {
	leader    *upload
	followers []*upload
	// followerQuorum is the number of followers that form a quorum with the leader.
	followerQuorum int
}

func (staged stagedPiece) isFinished() bool {
	for _, follower := range staged.followers {
		if !follower.isDone {
			return false
		}
	}
	return staged.leader.isDone
}

func (staged stagedPiece) hasQuorum() bool {
	successCount := 0
	for _, follower := range staged.followers {
		if follower.isDone && follower.err == nil {
			successCount++
		}
	}
	return staged.leader.isDone && (staged.leader.err != nil || successCount >= staged.followerQuorum)
}

// getError returns why the ingest must not be proposed. A follower that lacks the file fetches it
// from the leader, even into the reserve of its disk.
func (staged stagedPiece) getError() error {
	if staged.leader.err != nil {
		return staged.leader.err
	}
	for _, follower := range staged.followers {
		if pb.GetErrorCode(follower.err) == pb.ErrorCode_ERROR_CODE_DISK_FULL {
			return follower.err
		}
	}
	return nil
}

// listFollowers omits suspect stores.
func (ingest *fileIngest) listFollowers(descriptor *pb.RangeDescriptor, leaderStoreID uint64) (storeIDs []uint64) {
	for _, replica := range descriptor.Replicas {
		if replica.StoreId != leaderStoreID && !ingest.client.IsStoreSuspect(replica.StoreId) {
			storeIDs = append(storeIDs, replica.StoreId)
		}
	}
	return storeIDs
}

// stageThroughLeader sends the batch's new files to the leader's store, which forwards them. The caller holds the mutex.
func (ingest *fileIngest) stageThroughLeader(ctx, uploadContext context.Context, batch Batch, idleTimeout time.Duration) error {
	var started []*upload
	for _, piece := range batch.Pieces {
		if key := (uploadKey{piece.SpanIndex, batch.StoreID}); ingest.requests[key.fileIndex] != nil && ingest.uploads[key] == nil {
			peerIDs := slices.DeleteFunc(ingest.listFollowers(piece.Range, batch.StoreID), func(storeID uint64) bool {
				return ingest.uploads[uploadKey{key.fileIndex, storeID}] != nil
			})
			started = append(started, ingest.startUpload(uploadContext, key, idleTimeout, peerIDs...))
		}
	}
	for _, current := range started {
		if err := ingest.condition.WaitUntil(ctx, func() bool { return current.isDone }); err != nil || current.err != nil {
			return cmp.Or(err, current.err)
		}
	}
	return nil
}

// stageBatch copies the batch's files to their replicas. It waits for a quorum, and then only
// briefly for the rest, so that one dead or slow replica does not delay the ingest.
func (ingest *fileIngest) stageBatch(ctx, uploadContext context.Context, batch Batch) error {
	runtime, idleTimeout := ingest.client.runtime, batch.GetTimeout(ingestTimeout)
	ingest.condition.Lock()
	defer ingest.condition.Unlock()
	if ingest.options.ForwardsUploads {
		if err := ingest.stageThroughLeader(ctx, uploadContext, batch, idleTimeout); err != nil {
			return convertFileError(err)
		}
	}
	startTime := runtime.Now()
	var stagedPieces []stagedPiece
	for _, piece := range batch.Pieces {
		if ingest.requests[piece.SpanIndex] == nil {
			continue
		}
		staged := stagedPiece{followerQuorum: len(piece.Range.Replicas) / 2}
		for _, storeID := range ingest.listFollowers(piece.Range, batch.StoreID) {
			staged.followers = append(staged.followers, ingest.startUpload(uploadContext, uploadKey{piece.SpanIndex, storeID}, idleTimeout))
		}
		staged.leader = ingest.startUpload(uploadContext, uploadKey{piece.SpanIndex, batch.StoreID}, idleTimeout)
		stagedPieces = append(stagedPieces, staged)
	}
	for _, staged := range stagedPieces {
		if err := ingest.condition.WaitUntil(ctx, func() bool { return staged.hasQuorum() || staged.isFinished() }); err != nil {
			return err
		}
		if err := staged.getError(); err != nil {
			return convertFileError(err)
		}
	}
	stragglerContext, cancel := runtime.WithTimeout(ctx, min(max(stragglerWaitFactor*runtime.Now().Sub(startTime), minStragglerWait), maxStragglerWait))
	defer cancel()
	for _, staged := range stagedPieces {
		_ = ingest.condition.WaitUntil(stragglerContext, staged.isFinished)
		if err := staged.getError(); err != nil {
			return err
		}
	}
	return nil
}

// confirmDiskFull makes a refusal retryable if a range of the batch has changed. Staging names no range, so
// a full store also refuses the files of ranges that have left it.
func (client *Client) confirmDiskFull(ctx context.Context, batch Batch, refusal error) error {
	for _, piece := range batch.Pieces {
		attempt := failedAttempt{target: routingKey{key: piece.Span.StartKey}, route: piece.route}
		if err := client.refreshRoute(ctx, attempt.target); err != nil {
			return err
		}
		if client.hasNewDescriptor(attempt) {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%v", refusal)
		}
	}
	return refusal
}

func isFileError(err error) bool {
	code := pb.GetErrorCode(err)
	return code == pb.ErrorCode_ERROR_CODE_FILE_NOT_FOUND || code == pb.ErrorCode_ERROR_CODE_FILE_CORRUPT
}

// convertFileError makes the loss or corruption of a staged file retryable.
func convertFileError(err error) error {
	if isFileError(err) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%v", err)
	}
	return err
}

func (ingest *fileIngest) proposeBatch(ctx context.Context, batch Batch) error {
	if err := faults.Reach(ctx, "kvclient.ingest_staged"); err != nil {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%v", err)
	}
	options := ingest.options
	request := &pb.IngestRequest{Claim: options.Claim}
	// Every attempt has a new sequence, so that the fence rejects a delayed earlier one.
	sequence := ingest.client.ingestSequence.Add(1)
	for _, piece := range batch.Pieces {
		piece.retry.isIngest = true
		request.Ingests = append(request.Ingests, &pb.RangeIngest{Header: piece.Range.MakeHeader(), Segment: &pb.Segment{
			Span: piece.Span, File: ingest.requests[piece.SpanIndex].GetFile(), Timestamp: options.Timestamp,
			FencingToken: options.Claim.FencingToken, Sequence: sequence,
		}})
	}
	ctx, cancel := ingest.client.runtime.WithTimeout(ctx, batch.GetTimeout(ingestTimeout))
	defer cancel()
	response, err := ingest.client.transport.Ingest(ctx, batch.StoreID, request)
	if err != nil {
		return err
	}
	err = applyBulkResponse(batch.Pieces, response)
	ingest.condition.Lock()
	defer ingest.condition.Unlock()
	for _, piece := range batch.Pieces {
		if pieceErr := cmp.Or(err, piece.Err); isFileError(pieceErr) {
			delete(ingest.uploads, uploadKey{piece.SpanIndex, batch.StoreID})
			piece.Err = convertFileError(pieceErr)
		}
	}
	return err
}

// SealKeyspace returns nil once ranges that tile the keyspace have applied and synced a seal.
func (client *Client) SealKeyspace(ctx context.Context, claim *pb.Claim, keyspaceID uint32) error {
	return client.RunOnRanges(ctx, RangeOperation{
		Spans: []*pb.Span{keys.MakeKeyspaceSpan(keyspaceID)}, Parallelism: broadcastParallelism,
		HandleBatch: func(ctx context.Context, batch Batch) error {
			request := &pb.SealRequest{Claim: claim}
			for _, piece := range batch.Pieces {
				request.Ranges = append(request.Ranges, piece.Range.MakeHeader())
			}
			ctx, cancel := client.runtime.WithTimeout(ctx, batch.GetTimeout(sealTimeout))
			defer cancel()
			response, err := client.transport.Seal(ctx, batch.StoreID, request)
			if err != nil {
				return err
			}
			return applyBulkResponse(batch.Pieces, response)
		},
	})
}
