package dataservice

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/files"
)

// transferBufferBytes leaves room for the message's framing within a pooled buffer of 512 KiB.
const transferBufferBytes = 508 << 10

// appendUnitBytes is the part of an upload that one unit of admission covers.
const appendUnitBytes = 256 << 10

// maxCopyIdleTimeout only has to exceed the timeout of the caller that asked for the copy.
const maxCopyIdleTimeout = 24 * time.Hour

var (
	// putRequestPool keeps messages whose data capacity the codec reuses.
	putRequestPool     = sync.Pool{New: func() any { return new(pb.PutFileRequest) }}
	transferBufferPool = sync.Pool{New: func() any { return new([transferBufferBytes]byte) }}
)

// PutFile implements pb.BulkServer.
func (server *bulkServer) PutFile(stream pb.Bulk_PutFileServer) error {
	return stream.SendAndClose(server.answerUpload(stream.Context(), func(request rpc.UploadMessage) error { return stream.RecvMsg(request) }, false))
}

// ServeUploads is PutFile for a connection of rpc.UploadProtocol.
func (service *Service) ServeUploads(ctx context.Context, connection *rpc.FrameConn) {
	const discardBufferBytes = 16 << 10
	discarded := &pb.PutFileRequest{Data: make([]byte, 0, discardBufferBytes)}
	rpc.ServeUploads(connection, discarded, func(upload *rpc.UploadConn) rpc.Message { return service.answerUpload(ctx, upload.Receive, true) })
}

func (service *Service) answerUpload(ctx context.Context, receiveRequest func(rpc.UploadMessage) error, isInPlace bool) *pb.BulkResponse {
	response := new(pb.BulkResponse)
	response.Error = service.makeRejection(service.receiveFile(ctx, receiveRequest, isInPlace, response))
	countIngestRejection(response.Error)
	return response
}

// receiveFile decrypts into the file's write buffer if isInPlace, which requires that receiveRequest fills any capacity.
func (service *Service) receiveFile(ctx context.Context, receiveRequest func(rpc.UploadMessage) error, isInPlace bool, response *pb.BulkResponse) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request := putRequestPool.Get().(*pb.PutFileRequest)
	defer putRequestPool.Put(request)
	*request = pb.PutFileRequest{Data: request.Data[:0]}
	if err := receiveRequest(request); err != nil {
		return makeInvalidRequestError("receive the first message: %v", err)
	}
	writer, err := service.createFile(ctx, request)
	if err != nil {
		return err
	}
	defer writer.Close()
	if request.IsVolatile {
		writer.SkipSync()
	}
	if request.IsReadSoon {
		writer.UsePageCache()
	}
	writer.ScheduleAsBulk()
	appendData := func(data []byte) error {
		receivedBytes.Add(float64(len(data)))
		for chunk := range slices.Chunk(data, appendUnitBytes) {
			if err := service.admission.RunUnit(ctx, func() error { return writer.Append(chunk) }); err != nil {
				return err
			}
		}
		return nil
	}
	if pooledData := request.Data; isInPlace {
		defer func() { request.Data = pooledData }()
	}
	peers, transfer := service.startForwarding(ctx, request), service.config.Limits.Link.StartInboundTransfer()
	defer transfer.Finish()
	receivedSize := uint64(0)
	for err == nil {
		peers.sendData(request.Data)
		if err := appendData(request.Data); err != nil {
			return err
		}
		if receivedSize += uint64(len(request.Data)); receivedSize >= request.File.SizeBytes || request.SourceStoreId != 0 {
			transfer.Finish()
		} else if err := transfer.WaitForCredit(ctx, len(request.Data)); err != nil {
			return err
		}
		if request.Data = request.Data[:0]; isInPlace {
			request.Data = writer.GetAvailableBuffer()
		}
		err = receiveRequest(request)
	}
	if !errors.Is(err, io.EOF) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "receive file name=%s: %v", request.File.Name, err)
	}
	peers.closeStreams()
	if request.SourceStoreId != 0 {
		if err := service.readPeerFile(ctx, request.SourceStoreId, makeFileRead(request.Kind, request.JobId, request.File), maxCopyIdleTimeout, appendData); err != nil {
			return err
		}
	}
	if request.Kind == pb.FileKind_FILE_KIND_RUN && !request.SkipsClaimCheck {
		if err := service.confirmClaim(ctx, request.Claim); err != nil {
			return err
		}
	}
	if err := service.commitFile(ctx, writer); err != nil {
		return err
	}
	if request.Kind == pb.FileKind_FILE_KIND_SEGMENT && request.Claim.GetFencingToken() > 0 {
		service.staged.addSegments(stagedSegment{file: request.File, claim: request.Claim, checkUptime: service.runtime.GetUptime()})
	}
	if request.JobId != 0 {
		kind := formatEnumLabel(request.Kind.String(), "FILE_KIND_")
		receivedRowCounts.WithLabelValues(formatJobID(request.JobId), kind).Add(float64(request.RowCount))
	}
	response.ForwardedStoreIds = peers.waitForPeers()
	return faults.Reach(ctx, "dataservice.put_file_synced")
}

// commitFile holds no slot while it waits for the disk, so that many files can share one fsync.
func (service *Service) commitFile(ctx context.Context, writer *files.Writer) error {
	if err := service.admission.WaitForAdmission(ctx, logWriteCost); err != nil {
		return err
	}
	return writer.Commit()
}

func (service *Service) createFile(ctx context.Context, request *pb.PutFileRequest) (*files.Writer, error) {
	jobID, err := getFileJobID(request.Kind, request.JobId)
	if err != nil {
		return nil, err
	}
	if rejection := files.CheckReference(request.File); rejection != nil {
		return nil, rejection
	}
	if err := faults.Reach(ctx, "dataservice.put_file"); err != nil {
		return nil, err
	}
	// An upload that has passed the check but has no file yet must count in the checks of others.
	defer service.admittedBytes.Add(-request.File.SizeBytes)
	if err := service.checkDiskSpace(service.admittedBytes.Add(request.File.SizeBytes)); err != nil {
		return nil, err
	}
	return service.files.Create(jobID, request.File)
}

// extentReader reads the concatenated extents of a request.
type extentReader struct {
	files   *files.Store
	jobID   uint64
	extents []*pb.FileExtent
	// index is the current extent. readBytes of it, or of followed if that is set, were read.
	index     int
	readBytes uint64
	followed  *pb.FileExtent
	// pointer holds the first bytes of the current extent.
	pointer         []byte
	followableBytes uint64
}

// fillBuffer returns the bytes read, also before an error.
func (reader *extentReader) fillBuffer(buffer []byte) (byteCount int, err error) {
	for reader.index < len(reader.extents) && byteCount < len(buffer) {
		extent := cmp.Or(reader.followed, reader.extents[reader.index])
		data := buffer[byteCount:][:min(extent.Length-reader.readBytes, uint64(len(buffer)-byteCount))]
		handle, err := reader.files.Acquire(files.ID{JobID: reader.jobID, Name: extent.Name})
		if err != nil {
			return byteCount, err
		}
		err = handle.ReadExtent(data, extent.Offset+reader.readBytes)
		handle.Release()
		if err != nil && reader.followed != nil {
			return byteCount, pb.NewError(pb.ErrorCode_ERROR_CODE_FILE_CORRUPT, "follow a pointer: %v", err)
		} else if err != nil {
			return byteCount, err
		}
		byteCount += len(data)
		reader.pointer = append(reader.pointer, data[:min(len(data), pb.PointerBytes-len(reader.pointer))]...)
		if reader.readBytes += uint64(len(data)); reader.readBytes == extent.Length {
			reader.finishExtent()
		}
	}
	return byteCount, nil
}

func (reader *extentReader) finishExtent() {
	if reader.readBytes = 0; reader.followed == nil {
		if offset, length := pb.FollowPointer(reader.pointer, &reader.followableBytes); length > 0 {
			reader.followed = &pb.FileExtent{Name: reader.extents[reader.index].Name, Offset: offset, Length: length}
			return
		}
	}
	reader.index, reader.followed, reader.pointer = reader.index+1, nil, reader.pointer[:0]
}

// ReadFiles implements pb.BulkServer. The receiver verifies the checksums within the files.
func (server *bulkServer) ReadFiles(request *pb.ReadFilesRequest, stream pb.Bulk_ReadFilesServer) error {
	buffer := transferBufferPool.Get().(*[transferBufferBytes]byte)
	defer transferBufferPool.Put(buffer)
	jobID, readError := getFileJobID(request.Kind, request.JobId)
	reader := &extentReader{files: server.files, jobID: jobID, extents: request.Extents, followableBytes: request.MaxFollowedBytes}
	runUnit := makeUnitRunner(stream.Context(), server.admission.SlotLimit)
	if request.Kind == pb.FileKind_FILE_KIND_SEGMENT {
		// The peer's Raft log, and so the foreground writes to its range, wait for this file.
		runUnit = func(unit func() error) error { return unit() }
	}
	for readError == nil && reader.index < len(reader.extents) {
		byteCount := 0
		readError = runUnit(func() (err error) {
			byteCount, err = reader.fillBuffer(buffer[:])
			return err
		})
		if byteCount > 0 {
			if err := stream.Send(&pb.ReadFilesResponse{Data: buffer[:byteCount]}); err != nil {
				return err
			}
			sentFileBytes.Add(float64(byteCount))
		}
	}
	if readError == nil {
		return nil
	}
	return stream.Send(&pb.ReadFilesResponse{Error: server.makeRejection(readError), FailedExtentIndex: uint32(reader.index)})
}

var errFetchTimeout = errors.New("a peer exceeded the idle timeout")

// fetchFile stores a copy of a segment from the first peer that has an intact one. Otherwise it
// returns ERROR_CODE_FILE_NOT_FOUND with each peer's failure.
func (service *Service) fetchFile(ctx context.Context, file *pb.FileReference, storeIDs []uint64, idleTimeout time.Duration) error {
	var failures error
	for _, storeID := range storeIDs {
		if storeID == service.config.StoreID {
			continue
		}
		err := service.fetchFileFromStore(ctx, file, storeID, idleTimeout)
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return errors.Join(pb.NewError(pb.ErrorCode_ERROR_CODE_FILE_NOT_FOUND, "fetch segment name=%s from store_ids=%v", file.Name, storeIDs), failures)
}

func (service *Service) fetchFileFromStore(ctx context.Context, file *pb.FileReference, storeID uint64, idleTimeout time.Duration) error {
	writer, err := service.files.Create(0, file)
	if err != nil {
		return err
	}
	defer writer.Close()
	writer.ScheduleAsBulk()
	if err := service.readPeerFile(ctx, storeID, makeFileRead(pb.FileKind_FILE_KIND_SEGMENT, 0, file), idleTimeout, writer.Append); err != nil {
		return err
	}
	return writer.Commit()
}

func makeFileRead(kind pb.FileKind, jobID uint64, file *pb.FileReference) *pb.ReadFilesRequest {
	return &pb.ReadFilesRequest{Kind: kind, JobId: jobID, Extents: []*pb.FileExtent{{Name: file.Name, Length: file.SizeBytes}}}
}

func (service *Service) readPeerFile(ctx context.Context, storeID uint64, request *pb.ReadFilesRequest, idleTimeout time.Duration, appendData func([]byte) error) (err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer func() {
		if err != nil {
			err = cmp.Or(context.Cause(ctx), err)
		}
		cancel(nil)
	}()
	// A peer with a hung disk keeps its connection alive, so each message has a timeout.
	watchdog := service.runtime.AfterFunc(idleTimeout, func() { cancel(errFetchTimeout) })
	defer watchdog.Stop()
	client, err := service.config.GetBulkClient(ctx, storeID)
	if err != nil {
		return err
	}
	stream, err := client.ReadFiles(ctx, request)
	if err != nil {
		return err
	}
	for response := new(pb.ReadFilesResponse); err == nil; response.Data = response.Data[:0] {
		watchdog.Reset(idleTimeout)
		if err = stream.RecvMsg(response); err == nil {
			err = errors.Join(response.Error.AsError(), appendData(response.Data))
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
