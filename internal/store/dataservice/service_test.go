package dataservice

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/replica"
)

func TestBatchAnswersEveryRequest(t *testing.T) {
	store := startStores(t)[0]
	store.loadTable(1000)
	var requests []*pb.KVRequest
	for id := range 2000 {
		requests = append(requests, makeGet(5, makeRowKey(id)))
	}
	for id, response := range store.sendBatch(requests...) {
		require.Nil(t, response.Error)
		require.Equal(t, id < 1000, len(response.Pairs) == 1)
	}
}

func TestInvalidRequestsAreRejected(t *testing.T) {
	key := makeRowKey(1)
	for _, response := range startStores(t)[0].sendBatch(
		&pb.KVRequest{},
		&pb.KVRequest{Header: testHeader},
		&pb.KVRequest{Header: testHeader, Request: &pb.KVRequest_Scan{Scan: &pb.ScanRequest{}}},
		&pb.KVRequest{Header: testHeader, Request: &pb.KVRequest_ScanLocks{ScanLocks: &pb.ScanLocksRequest{}}},
		makeGet(5, keys.AppendPrefix(nil, 2)),
		makePrewrite(0, &pb.Mutation{Key: key}),
		makePrewrite(5, &pb.Mutation{Key: keys.AppendPrefix(nil, 2)}),
		makePrewrite(5, &pb.Mutation{Key: append(makeRowKey(1), make([]byte, keys.MaxKeyBytes)...)}),
		makePrewrite(5, &pb.Mutation{Key: key, Operation: 7}),
		makePrewrite(5, &pb.Mutation{Key: key, Value: []byte{9}}),
		makeCommit(5, 4, key),
	) {
		require.Equal(t, pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, response.Error.GetCode(), "request_id=%d", response.RequestId)
	}
}

func TestCheckTransactionRollsBackOnlyAnExpiredLock(t *testing.T) {
	store, key := startStores(t)[0], makeRowKey(1)
	store.sendBatch(makePrewrite(5, &pb.Mutation{Key: key}))
	checkAt := func(timestamp uint64) pb.TransactionState {
		return store.sendBatch(&pb.KVRequest{Header: testHeader, Request: &pb.KVRequest_CheckTransaction{
			CheckTransaction: &pb.CheckTransactionRequest{PrimaryKey: key, StartTimestamp: 5, CurrentTimestamp: timestamp},
		}})[0].TransactionStatus.State
	}
	require.Equal(t, pb.TransactionState_TRANSACTION_STATE_PENDING, checkAt(15))
	require.Len(t, store.sendBatch(makeGet(6, key))[0].Locks, 1)
	require.Equal(t, pb.TransactionState_TRANSACTION_STATE_ROLLED_BACK, checkAt(16))
	require.Equal(t, pb.TransactionState_TRANSACTION_STATE_ROLLED_BACK, store.sendBatch(makeCommit(5, 20, key))[0].TransactionStatus.State)
}

func TestRequestWaitsOnlyForAnOlderLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, lock := &Service{runtime: concurrency.System, resolves: newResolveQueue(concurrency.System)}, &pb.Lock{Key: makeRowKey(1), StartTimestamp: 5}
		countAttempts := func(timestamp uint64) (attemptCount int) {
			_, err := service.retryWhileLocked(t.Context(), &kvOperation{header: testHeader, waitTimestamp: timestamp}, nil, func() (*pb.KVResponse, error) {
				if attemptCount++; attemptCount > 1 {
					return &pb.KVResponse{}, nil
				}
				return &pb.KVResponse{Locks: []*pb.Lock{lock}}, nil
			})
			require.NoError(t, err)
			return attemptCount
		}
		require.Equal(t, 1, countAttempts(6), "the wait times out")
		time.AfterFunc(lockWaitTimeout/2, func() { service.lockWaits.notifyResolved(5, lock.Key) })
		require.Equal(t, 1, countAttempts(4), "the lock is newer")
		require.Equal(t, 2, countAttempts(6), "the lock is resolved during the wait")
		require.Equal(t, 2, countAttempts(6), "the lock was resolved before the wait")
	})
}

func TestLockThatOutlastsItsResolveIsRetriedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, lock := &Service{runtime: concurrency.System, resolves: newResolveQueue(concurrency.System)}, &pb.Lock{Key: makeRowKey(1), StartTimestamp: 5}
		service.lockWaits.notifyResolved(lock.StartTimestamp, lock.Key)
		attemptCount := 0
		response, err := service.retryWhileLocked(t.Context(), &kvOperation{header: testHeader, waitTimestamp: 6}, nil, func() (*pb.KVResponse, error) {
			attemptCount++
			require.LessOrEqual(t, attemptCount, 2)
			return &pb.KVResponse{Locks: []*pb.Lock{lock.CloneVT()}}, nil
		})
		require.NoError(t, err)
		require.Len(t, response.Locks, 1)
	})
}

func TestLazyResolveIsApplied(t *testing.T) {
	key, value := makeRowKey(1), keys.AppendField(nil, []byte("value"))
	for name, applyResolve := range map[string]func(store *testStore){
		"by the next command": func(store *testStore) {
			response := store.sendBatch(makePrewrite(7, &pb.Mutation{Key: key, IsExpectedAbsent: true}))[0]
			require.Equal(t, key, response.ExistingKey)
		},
		"for a reader": func(store *testStore) {
			for store.sendBatch(makeGet(7, key))[0].Locks != nil && t.Context().Err() == nil {
				require.Empty(t, store.resolves.takeResolves(testHeader), "the reader left the resolve in the queue")
			}
		},
		"by the timer": func(store *testStore) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go store.runResolveTimer(ctx)
			scanLocks := &pb.KVRequest{Header: testHeader, Request: &pb.KVRequest_ScanLocks{ScanLocks: &pb.ScanLocksRequest{Span: testSpan, MaxTimestamp: 7}}}
			require.Eventually(t, func() bool { return len(store.sendBatch(scanLocks)[0].Locks) == 0 }, time.Minute, resolveInterval)
		},
	} {
		store := startStores(t)[0]
		store.sendBatch(makePrewrite(5, &pb.Mutation{Key: key, Value: value}))
		store.deferResolve(testHeader, &pb.ResolveRequest{StartTimestamp: 5, CommitTimestamp: 6, Keys: [][]byte{key}}, nil)
		applyResolve(store)
		require.Len(t, store.sendBatch(makeGet(6, key))[0].Pairs, 1, name)
	}
}

func TestRejectedLazyResolveIsForwarded(t *testing.T) {
	store, forwarded := startStores(t)[0], make(chan *pb.ResolveRequest, 1)
	store.config.ResolveKeys = func(_ context.Context, request *pb.ResolveRequest) error {
		forwarded <- request
		return nil
	}
	request := &pb.ResolveRequest{StartTimestamp: 5, CommitTimestamp: 6, Keys: [][]byte{makeRowKey(1)}}
	store.deferResolve(&pb.RangeHeader{RangeId: testHeader.RangeId, Epoch: testHeader.Epoch - 1}, request, nil)
	go store.runResolveTimer(t.Context())
	go store.forwardResolves(t.Context())
	require.Same(t, request, <-forwarded)
}

func TestEndedClaimCannotChangeAnything(t *testing.T) {
	store := startStores(t)[0]
	file, data := makeSegmentFile(t, 10)
	require.Zero(t, store.putFile(&pb.PutFileRequest{File: file}, data))
	claim := store.createClaim()
	run := &pb.PutFileRequest{File: file, Kind: pb.FileKind_FILE_KIND_RUN, JobId: testJobID, Claim: claim}
	require.Zero(t, store.putFile(run, data))

	for _, endClaim := range []func(){func() { store.commitMetadata(metakv.Delete(claim.Key)) }, func() { store.createClaim() }} {
		endClaim()
		require.Equal(t, pb.ErrorCode_ERROR_CODE_STALE_TOKEN, store.ingestFile(claim, testHeader, file))
		run.JobId = testJobID + 1
		require.Equal(t, pb.ErrorCode_ERROR_CODE_STALE_TOKEN, store.putFile(run, data))
		response, err := store.bulk.Seal(t.Context(), &pb.SealRequest{Claim: claim, Ranges: []*pb.RangeHeader{testHeader}})
		require.NoError(t, err)
		require.Equal(t, pb.ErrorCode_ERROR_CODE_STALE_TOKEN, response.Error.GetCode())
		response, err = store.bulk.DeleteRuns(t.Context(), &pb.DeleteRunsRequest{JobId: testJobID, OwnerClaim: claim})
		require.NoError(t, err)
		require.Equal(t, pb.ErrorCode_ERROR_CODE_STALE_TOKEN, response.Error.GetCode())
	}
	require.Equal(t, []uint64{testJobID}, store.files.ListRunJobs())
	require.Zero(t, store.ingestFile(store.createClaim(), testHeader, file))
}

func TestOnlyAnIntactFileIsFetchedAndIngested(t *testing.T) {
	stores := startStores(t)
	claim, machine, storeIDs := stores[0].createClaim(), stores[0].GetStateMachine(), []uint64{1, 2}
	file, data := makeSegmentFile(t, 100_000)
	require.Equal(t, pb.ErrorCode_ERROR_CODE_FILE_CORRUPT, stores[1].putFile(&pb.PutFileRequest{File: file}, data[1:]))
	require.Equal(t, pb.ErrorCode_ERROR_CODE_FILE_NOT_FOUND, pb.GetErrorCode(machine.FetchFile(t.Context(), file, storeIDs)))
	require.Zero(t, stores[1].putFile(&pb.PutFileRequest{File: file}, data))
	stores[1].corruptOnlyFile()
	require.Error(t, machine.FetchFile(t.Context(), file, storeIDs))
	require.False(t, machine.HasFile(file))
	require.Zero(t, stores[1].putFile(&pb.PutFileRequest{File: file}, data))
	require.NoError(t, machine.FetchFile(t.Context(), file, storeIDs))
	require.Equal(t, pb.ErrorCode_ERROR_CODE_STALE_EPOCH, stores[0].ingestFile(claim, &pb.RangeHeader{RangeId: 1}, file))
	require.Zero(t, stores[0].ingestFile(claim, testHeader, file))

	text := []byte("not a segment")
	invalid := &pb.FileReference{Name: "text", SizeBytes: uint64(len(text)), Checksum: segment.Checksum(text)}
	require.Zero(t, stores[0].putFile(&pb.PutFileRequest{File: invalid}, text))
	require.Equal(t, pb.ErrorCode_ERROR_CODE_FILE_CORRUPT, stores[0].ingestFile(stores[0].createClaim(), testHeader, invalid))
}

func TestFullDiskRefusesFilesBeforeWrites(t *testing.T) {
	store := startStores(t)[0]
	store.fileSystem.availableBytes.Store(1 << 29)
	file, data := makeSegmentFile(t, 10)
	require.Equal(t, pb.ErrorCode_ERROR_CODE_DISK_FULL, store.putFile(&pb.PutFileRequest{File: file}, data))
	require.Nil(t, store.sendBatch(makePrewrite(5, &pb.Mutation{Key: makeRowKey(1)}))[0].Error)
	var statistics pb.StoreStatistics
	store.FillStatistics(&statistics)
	require.True(t, statistics.IsDiskFull)
}

func TestScanBlocksHonoursRowLimitErrorsAndLocks(t *testing.T) {
	store := startStores(t)[0]
	store.loadTable(100_000)
	spans := []*pb.RangeSpan{{Header: &pb.RangeHeader{RangeId: 1}, Span: testSpan}, {Header: testHeader, Span: testSpan}, {Header: testHeader, Span: testSpan}}
	chunks, rowCount := store.scanBlocks(&pb.ScanBlocksRequest{Timestamp: 9, Spans: spans, FieldIndexes: []uint32{0}, RowLimit: 170_001, JobId: testJobID})
	require.Equal(t, pb.ErrorCode_ERROR_CODE_STALE_EPOCH, chunks[0].Error.GetCode())
	require.Equal(t, 170_001, rowCount)
	require.Equal(t, makeRowKey(70_001), chunks[len(chunks)-1].EndKey)

	store.sendBatch(makePrewrite(5, &pb.Mutation{Key: makeRowKey(700)}))
	chunks, rowCount = store.scanBlocks(&pb.ScanBlocksRequest{Timestamp: 9, Spans: spans[1:2]})
	require.Equal(t, 700, rowCount)
	require.Len(t, chunks[len(chunks)-1].Locks, 1)
}

func TestSampleRowsReturnsEstimatesAndRows(t *testing.T) {
	store := startStores(t)[0]
	store.loadTable(100_000)
	response, err := store.bulk.SampleRows(t.Context(), &pb.SampleRowsRequest{SampleRowCount: 500, FieldIndexes: []uint32{0}, Spans: []*pb.RangeSpan{
		{Header: testHeader, Span: &pb.Span{StartKey: makeRowKey(100), EndKey: makeRowKey(60_100)}}, {Header: testHeader},
	}})
	require.NoError(t, err)
	require.EqualValues(t, 60_000, response.Estimates[0].RowCount)
	require.Equal(t, pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, response.Estimates[1].Error.GetCode())
	var rows block.Rows
	require.NoError(t, block.Decode(&rows, response.Blocks[0]))
	require.InEpsilon(t, 500, rows.Len(), 0.2)
}

func TestReadFilesConcatenatesExtentsUpToAFailure(t *testing.T) {
	store := startStores(t)[0]
	file, data := makeSegmentFile(t, 100_000)
	require.Zero(t, store.putFile(&pb.PutFileRequest{File: file, Kind: pb.FileKind_FILE_KIND_RUN, JobId: testJobID, Claim: store.createClaim()}, data))
	stream, err := store.bulk.ReadFiles(t.Context(), &pb.ReadFilesRequest{Kind: pb.FileKind_FILE_KIND_RUN, JobId: testJobID, Extents: []*pb.FileExtent{
		{Name: file.Name, Offset: 7, Length: file.SizeBytes - 7}, {Name: file.Name}, {Name: file.Name, Length: 3}, {Name: "missing", Length: 1},
	}})
	require.NoError(t, err)
	responses := receiveAll(t, stream)
	var received []byte
	for _, response := range responses {
		received = append(received, response.Data...)
	}
	require.Equal(t, slices.Concat(data[7:], data[:3]), received)
	require.Equal(t, pb.ErrorCode_ERROR_CODE_FILE_NOT_FOUND, responses[len(responses)-1].Error.GetCode())
	require.EqualValues(t, 3, responses[len(responses)-1].FailedExtentIndex)
}

func (store *testStore) corruptOnlyFile() {
	fileNames, err := store.fileSystem.List("files")
	require.NoError(store.t, err)
	require.Len(store.t, fileNames, 1)
	file, err := store.fileSystem.OpenReadWrite(store.fileSystem.PathJoin("files", fileNames[0]), vfs.WriteCategoryUnspecified)
	require.NoError(store.t, err)
	_, err = file.WriteAt([]byte("damage"), 1000)
	require.NoError(store.t, errors.Join(err, file.Close()))
}

func TestCorruptSegmentIsNotServedAndIsReplacedFromAPeer(t *testing.T) {
	stores := startStores(t)
	store := stores[0]
	stores[1].loadTable(10_000)
	store.loadTable(10_000)
	request := &pb.ScanBlocksRequest{Timestamp: 9, FieldIndexes: []uint32{0}, Spans: []*pb.RangeSpan{{Header: testHeader, Span: testSpan}}}

	store.corruptOnlyFile()
	response := store.sendBatch(makePrewrite(10, &pb.Mutation{Key: makeRowKey(1), IsExpectedAbsent: true}))[0]
	require.Equal(t, makeRowKey(1), response.ExistingKey)

	store.corruptOnlyFile()
	chunks, rowCount := store.scanBlocks(request)
	require.Equal(t, pb.ErrorCode_ERROR_CODE_UNAVAILABLE, chunks[0].Error.GetCode())
	require.Zero(t, rowCount)
	store.runBackgroundWork()
	waitUntil(t, func() bool {
		_, rowCount := store.scanBlocks(request)
		return rowCount == 10_000
	})
}

func TestUnreadableSegmentWithoutNamesakeIsReportedAsDamage(t *testing.T) {
	store := startStores(t)[0]
	file := store.loadTable(10_000)
	store.fileSystem.isUnreadable.Store(true)
	// Writing the file again closes its cached handle.
	_, data := makeSegmentFile(t, 10_000)
	require.Zero(t, store.putFile(&pb.PutFileRequest{File: file}, data))

	prewrite := makePrewrite(10, &pb.Mutation{Key: makeRowKey(1), IsExpectedAbsent: true}).GetPrewrite()
	_, err := store.ranges.Propose(t.Context(), testHeader, &pb.DataCommand{Command: &pb.DataCommand_Prewrite{Prewrite: prewrite}})
	require.ErrorIs(t, err, replica.ErrDamaged)
	require.True(t, store.ranges.(*singleRange).isDamaged.Load())
}

func TestBackgroundWorkDeletesOrphanedRunsAndOldVersions(t *testing.T) {
	store, key := startStores(t)[0], makeRowKey(1)
	file, data := makeSegmentFile(t, 10)
	claim := store.createClaim()
	store.commitMetadata(metakv.Put(metakv.MakeRunOwnerKey(testJobID), nil))
	for _, jobID := range []uint64{testJobID, testJobID + 1} {
		require.Zero(t, store.putFile(&pb.PutFileRequest{File: file, Kind: pb.FileKind_FILE_KIND_RUN, JobId: jobID, Claim: claim}, data))
	}
	for timestamp := uint64(10); timestamp < 20; timestamp += 2 {
		store.sendBatch(makePrewrite(timestamp, &pb.Mutation{Key: key}))
		store.sendBatch(makeCommit(timestamp, timestamp+1, key))
	}
	_, err := store.bulk.Seal(t.Context(), &pb.SealRequest{Claim: claim, Ranges: []*pb.RangeHeader{testHeader}})
	require.NoError(t, err)
	store.SetSafePoint(100)
	store.runBackgroundWork()

	waitUntil(t, func() bool { return slices.Equal(store.files.ListRunJobs(), []uint64{testJobID}) })
	waitUntil(t, func() (isCollected bool) {
		store.ranges.VisitStates(func(state *pb.RangeState, _ bool) { isCollected = state.DeltaStatistics.VersionCount == 1 })
		return isCollected
	})
	require.Len(t, store.sendBatch(makeGet(100, key))[0].Pairs, 1)
}
