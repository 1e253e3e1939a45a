package simulation

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"rangefill/internal/block"
	"rangefill/internal/keys"
	"rangefill/internal/metakv"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/segment"
	"rangefill/internal/store/rangestate"
	"rangefill/internal/store/timestampcache"
)

const (
	storeTimeout      = 2 * time.Second
	maxChunkRowCount  = 12
	zombieEntrySuffix = "zombie"
)

var errConnectionRefused = errors.New("connection refused")

// clusterClient is one process's connection to the meta leader and the stores. It implements
// kvclient.Transport and owner.Cluster.
type clusterClient struct {
	world   *world
	process *process
}

func callStore[Response any](ctx context.Context, client *clusterClient, storeID uint64, handle func(target *store) Response) (Response, error) {
	return callRemote(ctx, client.world, client.process, storeTimeout, true, func() (response Response, err error) {
		if target := client.world.getStore(storeID); !target.isDown && !client.process.isCutOffFromStores {
			return handle(target), nil
		}
		if client.world.drawChance(0.2) {
			return response, errNoResponse
		}
		return response, errConnectionRefused
	})
}

func (client *clusterClient) GetTimestamp(ctx context.Context) (uint64, error) {
	return callUntilAnswered(ctx, client.world, client.process, func() (uint64, error) { return client.world.issueTimestamp(), nil })
}

func (client *clusterClient) LookupRanges(ctx context.Context, request *pb.LookupRangesRequest) (*pb.LookupRangesResponse, error) {
	return callUntilAnswered(ctx, client.world, client.process, func() (*pb.LookupRangesResponse, error) { return client.world.lookUpRanges(request), nil })
}

func (client *clusterClient) CreateKeyspace(ctx context.Context, lease metakv.LeaseID, splitSuffixes [][]byte, isSealed bool) (uint32, error) {
	return callUntilAnswered(ctx, client.world, client.process, func() (uint32, error) { return client.world.createKeyspace(lease, splitSuffixes, isSealed) })
}

func (client *clusterClient) ListStores(ctx context.Context) ([]*pb.StoreStatus, error) {
	return callUntilAnswered(ctx, client.world, client.process, func() ([]*pb.StoreStatus, error) { return client.world.listStores(), nil })
}

// readAt serves a read. Where a store would return locks, it waits until they are resolved.
func (world *world) readAt(target *store, span *pb.RangeSpan, timestamp uint64, scope timestampcache.Scope) ([]pair, *pb.Error) {
	world.waitForLocks(span.Span, timestamp)
	space, current, rejection := world.findRange(target.id, span.Header, false)
	if rejection == nil {
		rejection = rangestate.CheckSpan(current.state, span.Span)
	}
	if rejection == nil {
		rejection = rangestate.CheckTimestamp(current.state, timestamp)
	}
	if rejection != nil {
		return nil, rejection
	}
	world.getTracker(current).RecordRead(scope)
	return world.readRange(space, current, span.Span, timestamp), nil
}

// SendKV serves only the reverse scan that finds a table's last key.
func (client *clusterClient) SendKV(ctx context.Context, storeID uint64, request *pb.KVRequest) (*pb.KVResponse, error) {
	return callStore(ctx, client, storeID, func(target *store) *pb.KVResponse {
		scan := request.GetScan()
		pairs, rejection := client.world.readAt(target, &pb.RangeSpan{Header: request.Header, Span: scan.Span}, scan.Timestamp, timestampcache.Scope{Timestamp: scan.Timestamp, IsSpan: true})
		response := &pb.KVResponse{Error: rejection}
		if len(pairs) > 0 {
			response.Pairs = []*pb.KeyValue{{Key: pairs[len(pairs)-1].key}}
		}
		return response
	})
}

func encodeBlock(pairs []pair, fieldIndexes []uint32) []byte {
	var rows block.Rows
	fields := make([][]byte, len(fieldIndexes))
	for _, current := range pairs {
		for position, fieldIndex := range fieldIndexes {
			fields[position] = current.fields[fieldIndex]
		}
		rows.AppendRow(current.key, fields)
	}
	return block.Encode(nil, &rows)
}

// makeChunk returns the pairs as one block, or as two interleaved blocks, like base and delta.
func (world *world) makeChunk(pairs []pair, fieldIndexes []uint32) *pb.ScanChunk {
	chunk := &pb.ScanChunk{RowCount: uint64(len(pairs))}
	if len(pairs) == 0 {
		return chunk
	}
	base := &pb.RowBlock{Data: encodeBlock(pairs, fieldIndexes)}
	chunk.Blocks = []*pb.RowBlock{base}
	if world.drawChance(0.3) {
		position := world.random.IntN(len(pairs))
		base.ExcludedRows = []uint32{uint32(position)}
		chunk.Blocks = append(chunk.Blocks, &pb.RowBlock{Data: encodeBlock(pairs[position:position+1], fieldIndexes)})
	}
	return chunk
}

func (client *clusterClient) ScanBlocks(ctx context.Context, storeID uint64, request *pb.ScanBlocksRequest, _ time.Duration,
	onResponse func(*pb.ScanBlocksResponse) error,
) error {
	world := client.world
	world.checkScanRequest(request)
	chunks, err := callStore(ctx, client, storeID, func(target *store) (chunks []*pb.ScanChunk) {
		remainingCount := int(request.RowLimit)
		for spanIndex, span := range request.Spans {
			pairs, rejection := world.readAt(target, span, request.Timestamp, timestampcache.UnknownScope)
			if rejection != nil {
				chunks = append(chunks, &pb.ScanChunk{SpanIndex: uint32(spanIndex), Error: rejection})
				continue
			}
			for isLast := false; !isLast; {
				count := min(len(pairs), remainingCount, maxChunkRowCount)
				if isLast = count == len(pairs); !isLast && count == 0 {
					return chunks
				}
				chunk := world.makeChunk(pairs[:count], request.FieldIndexes)
				if chunk.SpanIndex, chunk.EndKey = uint32(spanIndex), span.Span.EndKey; !isLast {
					chunk.EndKey = pairs[count].key
				}
				chunks, pairs, remainingCount = append(chunks, chunk), pairs[count:], remainingCount-count
			}
		}
		return chunks
	})
	for _, chunk := range chunks {
		if world.drawFault(world.config.LossProbability) {
			return errConnectionRefused
		}
		if err := onResponse(&pb.ScanBlocksResponse{Chunks: []*pb.ScanChunk{chunk}}); err != nil {
			return err
		}
	}
	return err
}

func (client *clusterClient) SampleRows(ctx context.Context, storeID uint64, request *pb.SampleRowsRequest) (*pb.SampleRowsResponse, error) {
	world := client.world
	return callStore(ctx, client, storeID, func(target *store) *pb.SampleRowsResponse {
		response := &pb.SampleRowsResponse{}
		for _, span := range request.Spans {
			space, current, rejection := world.findRange(target.id, span.Header, false)
			estimate := &pb.SpanEstimate{Error: rejection}
			if response.Estimates = append(response.Estimates, estimate); rejection != nil {
				continue
			}
			pairs := world.readRange(space, current, span.Span, world.lastTimestamp)
			estimate.RowCount = uint64(len(pairs))
			pairs = slices.DeleteFunc(pairs, func(pair) bool { return !world.drawChance(world.config.SampleProbability) })
			if request.SampleRowCount > 0 && len(pairs) > 0 {
				response.Blocks = append(response.Blocks, encodeBlock(pairs, request.FieldIndexes))
			}
		}
		return response
	})
}

func (world *world) isClaimLive(claim *pb.Claim) bool {
	return world.getEntry(claim.Key).CreateRevision == claim.FencingToken
}

func (world *world) confirmClaim(claim *pb.Claim) *pb.Error {
	if world.isClaimLive(claim) {
		return nil
	}
	world.statistics.StaleTokenCount++
	return pb.NewError(pb.ErrorCode_ERROR_CODE_STALE_TOKEN, "fencing_token=%d", claim.FencingToken)
}

func (client *clusterClient) PutFile(ctx context.Context, storeID uint64, request *pb.PutFileRequest, _ time.Duration) (*pb.BulkResponse, error) {
	world, data := client.world, bytes.Clone(request.Data)
	world.checkFileRequest(request)
	return callStore(ctx, client, storeID, func(target *store) *pb.BulkResponse {
		if target.isFull {
			return &pb.BulkResponse{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_DISK_FULL, "store_id=%d", target.id)}
		}
		if request.Kind == pb.FileKind_FILE_KIND_RUN {
			if rejection := world.confirmClaim(request.Claim); rejection != nil {
				return &pb.BulkResponse{Error: rejection}
			}
			world.runNames = append(world.runNames, request.File.Name)
		}
		if _, isPresent := target.files[request.File.Name]; !isPresent {
			target.files[request.File.Name] = data
		}
		return &pb.BulkResponse{}
	})
}

func (client *clusterClient) ReadFiles(ctx context.Context, storeID uint64, request *pb.ReadFilesRequest, _ time.Duration,
	onResponse func(*pb.ReadFilesResponse) error,
) error {
	response, err := callStore(ctx, client, storeID, func(target *store) *pb.ReadFilesResponse {
		response := &pb.ReadFilesResponse{}
		hasRuns := client.world.getEntry(metakv.MakeRunOwnerKey(request.JobId)).Exists()
		for position, extent := range request.Extents {
			data, isPresent := target.files[extent.Name]
			if !isPresent || !hasRuns {
				response.Error, response.FailedExtentIndex = pb.NewError(pb.ErrorCode_ERROR_CODE_FILE_NOT_FOUND, "%s", extent.Name), uint32(position)
				break
			}
			response.Data = append(response.Data, data[extent.Offset:extent.Offset+extent.Length]...)
		}
		return response
	})
	if err != nil {
		return err
	}
	return onResponse(response)
}

func (client *clusterClient) DeleteRuns(ctx context.Context, storeID uint64, request *pb.DeleteRunsRequest) (*pb.BulkResponse, error) {
	return callStore(ctx, client, storeID, func(target *store) *pb.BulkResponse {
		rejection := client.world.confirmClaim(request.OwnerClaim)
		for _, name := range request.Names {
			if rejection == nil {
				delete(target.files, name)
			}
		}
		return &pb.BulkResponse{Error: rejection}
	})
}

func (client *clusterClient) Ingest(ctx context.Context, storeID uint64, request *pb.IngestRequest) (*pb.BulkResponse, error) {
	world := client.world
	world.checkIngestRequest(request)
	return callStore(ctx, client, storeID, func(target *store) *pb.BulkResponse {
		if rejection := world.confirmClaim(request.Claim); rejection != nil {
			return &pb.BulkResponse{Error: rejection}
		}
		// The claim can end, and the range can change, between the confirmation and the apply.
		delay := world.drawDelay()
		if world.drawFault(world.config.LateApplyProbability) {
			delay = world.drawDuration(0, maxLongDelay)
		}
		_ = world.server.sleep(world.context, delay)
		response := &pb.BulkResponse{}
		for _, ingest := range request.Ingests {
			response.Results = append(response.Results, &pb.RangeResult{Error: world.applyIngest(target, request.Claim, ingest)})
		}
		return response
	})
}

func (world *world) applyIngest(target *store, claim *pb.Claim, ingest *pb.RangeIngest) *pb.Error {
	_, current, rejection := world.findRange(target.id, ingest.Header, true)
	if rejection != nil {
		return rejection
	}
	applied := ingest.Segment
	if name := applied.File.GetName(); name != "" {
		data, isStaged := target.files[name]
		if !isStaged {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_FILE_NOT_FOUND, "%s", name)
		}
		if world.segmentFiles[name] == nil {
			world.segmentFiles[name] = decodeSegment(data)
		}
	}
	if !world.isClaimLive(claim) {
		// A zombie's write carries different bytes, because identical bytes would hide a leak.
		world.statistics.ZombieIngestCount++
		applied = applied.CloneVT()
		applied.File = &pb.FileReference{Name: string(applied.Span.StartKey) + zombieEntrySuffix}
		world.segmentFiles[applied.File.Name] = [][]byte{append(keys.MakeSuccessor(applied.Span.StartKey), zombieEntrySuffix...)}
	}
	current.state, rejection = rangestate.Ingest(current.state, applied)
	return rejection
}

func decodeSegment(data []byte) (entries [][]byte) {
	reader, err := segment.Open(bytes.NewReader(data), int64(len(data)))
	if err == nil {
		err = reader.ReadBlocks(0, reader.GetBlockCount(), func(_ int, encoded []byte) error {
			var vector block.Vector
			err := block.DecodeKeys(&vector, encoded)
			for index := range vector.Len() {
				entries = append(entries, vector.At(index))
			}
			return err
		})
	}
	if err != nil {
		panic(err)
	}
	return entries
}

func (client *clusterClient) Seal(ctx context.Context, storeID uint64, request *pb.SealRequest) (*pb.BulkResponse, error) {
	return callStore(ctx, client, storeID, func(target *store) *pb.BulkResponse {
		response := &pb.BulkResponse{Error: client.world.confirmClaim(request.Claim)}
		for _, header := range request.Ranges {
			_, current, rejection := client.world.findRange(target.id, header, true)
			if response.Results = append(response.Results, &pb.RangeResult{Error: rejection}); rejection == nil && response.Error == nil {
				current.state = rangestate.Seal(current.state)
			}
		}
		return response
	})
}

func (client *clusterClient) ProbeLocks(context.Context, uint64, *pb.ProbeLocksRequest) (*pb.ProbeLocksResponse, error) {
	return nil, errors.ErrUnsupported
}

func (client *clusterClient) ChecksumRanges(context.Context, uint64, *pb.ChecksumRangesRequest) (*pb.ChecksumRangesResponse, error) {
	return nil, errors.ErrUnsupported
}
