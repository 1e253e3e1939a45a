package kvclient

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

const (
	fakeKeyspaceID = 7
	fakeRowCount   = 2000
	fakeStoreCount = 6
	fakeChunkRows  = 17
)

var errConnectionLost = errors.New("connection lost")

func makeRowKey(row int) []byte {
	return binary.BigEndian.AppendUint32(keys.AppendPrefix(nil, fakeKeyspaceID), uint32(row))
}

// findRow returns the first row whose key is at least key.
func findRow(key []byte) int {
	row := 0
	for step := 1 << 11; step > 0; step /= 2 {
		if row+step <= fakeRowCount && bytes.Compare(makeRowKey(row+step-1), key) < 0 {
			row += step
		}
	}
	return row
}

// fakeCluster is a Transport over one keyspace of fakeRowCount rows. Its directory changes only on
// request, and its ranges may split and merge before any request.
type fakeCluster struct {
	Transport
	mutex       sync.Mutex
	random      *rand.Rand
	ranges      []*pb.RangeRoute
	directory   []*pb.RangeRoute
	lastRangeID uint64
	// churnPercent is the chance of a split or merge per request, and lossPercent of a broken stream.
	churnPercent, lossPercent int
	pausedStoreID             uint64
	// rejectIngest, if set, may reject an ingest.
	rejectIngest func(storeID uint64, segment *pb.Segment) *pb.Error

	servedRowCount, pausedRequestCount int
	stagedFiles                        map[uint64]map[string]bool
	// fileByRow and isSealedByRow record the effects of ingests and seals.
	fileByRow     [fakeRowCount]string
	isSealedByRow [fakeRowCount]bool
}

func newFakeCluster(seed uint64, rangeCount int) *fakeCluster {
	cluster := &fakeCluster{random: rand.New(rand.NewPCG(seed, 0)), stagedFiles: map[uint64]map[string]bool{}}
	for index := range rangeCount {
		span := keys.MakeKeyspaceSpan(fakeKeyspaceID)
		if index > 0 {
			span.StartKey = makeRowKey(index * fakeRowCount / rangeCount)
		}
		if index < rangeCount-1 {
			span.EndKey = makeRowKey((index + 1) * fakeRowCount / rangeCount)
		}
		descriptor := &pb.RangeDescriptor{}
		for offset := range 3 {
			descriptor.Replicas = append(descriptor.Replicas, &pb.Replica{StoreId: uint64((index+offset)%fakeStoreCount + 1)})
		}
		cluster.ranges = append(cluster.ranges, cluster.deriveRange(&pb.RangeRoute{Range: descriptor}, span, 1))
	}
	cluster.directory = slices.Clone(cluster.ranges)
	return cluster
}

func (cluster *fakeCluster) deriveRange(parent *pb.RangeRoute, span *pb.Span, epoch uint64) *pb.RangeRoute {
	cluster.lastRangeID++
	replicas := parent.Range.Replicas
	return &pb.RangeRoute{
		Range:         &pb.RangeDescriptor{RangeId: cluster.lastRangeID, Span: span, Replicas: replicas, Epoch: epoch},
		LeaderStoreId: replicas[cluster.random.IntN(len(replicas))].StoreId,
	}
}

func (cluster *fakeCluster) changeRanges() {
	index := cluster.random.IntN(len(cluster.ranges))
	left := cluster.ranges[index]
	span, epoch := left.Range.Span, left.Range.Epoch+1
	first, end := findRow(span.StartKey), findRow(span.EndKey)
	if index+1 < len(cluster.ranges) && cluster.random.IntN(2) == 0 {
		right := cluster.ranges[index+1].Range
		merged := cluster.deriveRange(left, &pb.Span{StartKey: span.StartKey, EndKey: right.Span.EndKey}, max(epoch, right.Epoch+1))
		cluster.ranges = slices.Replace(cluster.ranges, index, index+2, merged)
	} else if end-first > 1 {
		splitKey := makeRowKey(first + 1 + cluster.random.IntN(end-first-1))
		cluster.ranges = slices.Replace(cluster.ranges, index, index+1,
			cluster.deriveRange(left, &pb.Span{StartKey: span.StartKey, EndKey: splitKey}, epoch),
			cluster.deriveRange(left, &pb.Span{StartKey: splitKey, EndKey: span.EndKey}, epoch))
	}
}

// beginRequest locks the cluster, unless it returns an error.
func (cluster *fakeCluster) beginRequest(ctx context.Context, storeID uint64, timeout time.Duration) error {
	cluster.mutex.Lock()
	if storeID == cluster.pausedStoreID {
		cluster.pausedRequestCount++
		cluster.mutex.Unlock()
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		<-ctx.Done()
		return ctx.Err()
	}
	if cluster.random.IntN(100) < cluster.churnPercent {
		cluster.changeRanges()
	}
	return nil
}

// checkHeader returns the addressed range, or a rejection with the routes of span (nil = all).
func (cluster *fakeCluster) checkHeader(storeID uint64, header *pb.RangeHeader, span *pb.Span, needsLeader bool) (*pb.RangeDescriptor, *pb.Error) {
	rejection := &pb.Error{Code: pb.ErrorCode_ERROR_CODE_STALE_EPOCH}
	for _, current := range cluster.ranges {
		if current.LeaderStoreId == cluster.pausedStoreID {
			current = current.CloneVT()
			current.LeaderStoreId = current.Range.Replicas[slices.IndexFunc(current.Range.Replicas, func(replica *pb.Replica) bool {
				return replica.StoreId != cluster.pausedStoreID
			})].StoreId
		}
		if current.Range.RangeId == header.RangeId && current.Range.Epoch == header.Epoch {
			if needsLeader && current.LeaderStoreId != storeID {
				return nil, &pb.Error{Code: pb.ErrorCode_ERROR_CODE_NOT_LEADER, Routes: []*pb.RangeRoute{current}}
			}
			return current.Range, nil
		}
		if span == nil || span.Overlaps(current.Range.Span) {
			rejection.Routes = append(rejection.Routes, current)
		}
	}
	return nil, rejection
}

func (cluster *fakeCluster) LookupRanges(_ context.Context, request *pb.LookupRangesRequest) (*pb.LookupRangesResponse, error) {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	response := &pb.LookupRangesResponse{IsKeyspaceDropped: keys.GetKeyspaceID(request.Span.StartKey) != fakeKeyspaceID}
	for _, hint := range cluster.directory {
		if span := hint.Range.Span; span.Overlaps(request.Span) {
			response.Ranges = append(response.Ranges, &pb.RangeReport{Route: hint, RowCount: uint64(findRow(span.EndKey) - findRow(span.StartKey))})
		}
	}
	if request.IsReverse {
		slices.Reverse(response.Ranges)
	}
	response.Ranges = response.Ranges[:min(len(response.Ranges), int(request.Limit))]
	for _, hint := range cluster.directory {
		if slices.ContainsFunc(request.FurtherKeys, hint.Range.Span.ContainsKey) {
			response.Ranges = append(response.Ranges, &pb.RangeReport{Route: hint})
		}
	}
	return response, nil
}

func (cluster *fakeCluster) SendKV(ctx context.Context, storeID uint64, request *pb.KVRequest) (*pb.KVResponse, error) {
	if err := cluster.beginRequest(ctx, storeID, time.Hour); err != nil {
		return nil, err
	}
	defer cluster.mutex.Unlock()
	requestedKeys, scan := request.GetGet().GetKeys(), request.GetScan()
	span := scan.GetSpan()
	if scan == nil {
		span = &pb.Span{StartKey: requestedKeys[0], EndKey: keys.MakeSuccessor(requestedKeys[len(requestedKeys)-1])}
	}
	descriptor, rejection := cluster.checkHeader(storeID, request.Header, span, true)
	if rejection == nil && !descriptor.Span.ContainsSpan(span) {
		rejection = pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "span %s is outside the range", span.FormatHex())
	}
	response := &pb.KVResponse{Error: rejection}
	if scan != nil {
		for row := findRow(span.StartKey); row < findRow(span.EndKey); row++ {
			requestedKeys = append(requestedKeys, makeRowKey(row))
		}
		if scan.IsReverse {
			slices.Reverse(requestedKeys)
		}
		if len(requestedKeys) > int(scan.RowLimit) {
			response.RemainingSpan = &pb.Span{StartKey: requestedKeys[scan.RowLimit], EndKey: span.EndKey}
			if scan.IsReverse {
				response.RemainingSpan = &pb.Span{StartKey: span.StartKey, EndKey: requestedKeys[scan.RowLimit-1]}
			}
			requestedKeys = requestedKeys[:scan.RowLimit]
		}
	}
	for _, key := range requestedKeys {
		response.Pairs = append(response.Pairs, &pb.KeyValue{Key: key})
	}
	return response, nil
}

// ScanBlocks returns blocks that hold the keys of their rows, concatenated.
func (cluster *fakeCluster) ScanBlocks(ctx context.Context, storeID uint64, request *pb.ScanBlocksRequest,
	idleTimeout time.Duration, onResponse func(*pb.ScanBlocksResponse) error,
) error {
	remainingRowCount := fakeRowCount + 1
	if request.RowLimit > 0 {
		remainingRowCount = int(request.RowLimit)
	}
	for spanIndex, rangeSpan := range request.Spans {
		for span := rangeSpan.Span.CloneVT(); !span.IsEmpty() && remainingRowCount > 0; {
			if err := cluster.beginRequest(ctx, storeID, idleTimeout); err != nil {
				return err
			}
			chunk := &pb.ScanChunk{SpanIndex: uint32(spanIndex), EndKey: span.EndKey, Blocks: []*pb.RowBlock{{}}}
			if _, chunk.Error = cluster.checkHeader(storeID, rangeSpan.Header, span, false); chunk.Error == nil {
				first, end := findRow(span.StartKey), findRow(span.EndKey)
				if limit := first + min(fakeChunkRows, remainingRowCount); limit < end {
					end, chunk.EndKey = limit, makeRowKey(limit)
				}
				for row := first; row < end; row++ {
					chunk.Blocks[0].Data = append(chunk.Blocks[0].Data, makeRowKey(row)...)
				}
				chunk.RowCount = uint64(end - first)
				remainingRowCount -= end - first
				cluster.servedRowCount += end - first
			}
			span.StartKey = chunk.EndKey
			isLost := cluster.random.IntN(100) < cluster.lossPercent
			cluster.mutex.Unlock()
			if isLost {
				return errConnectionLost
			}
			if err := onResponse(&pb.ScanBlocksResponse{Chunks: []*pb.ScanChunk{chunk}}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (cluster *fakeCluster) PutFile(ctx context.Context, storeID uint64, request *pb.PutFileRequest, idleTimeout time.Duration) (*pb.BulkResponse, error) {
	if err := cluster.beginRequest(ctx, storeID, idleTimeout); err != nil {
		return nil, err
	}
	defer cluster.mutex.Unlock()
	if cluster.stagedFiles[storeID] == nil {
		cluster.stagedFiles[storeID] = map[string]bool{}
	}
	cluster.stagedFiles[storeID][request.File.Name] = true
	return &pb.BulkResponse{}, nil
}

func (cluster *fakeCluster) Ingest(ctx context.Context, storeID uint64, request *pb.IngestRequest) (*pb.BulkResponse, error) {
	if err := cluster.beginRequest(ctx, storeID, time.Hour); err != nil {
		return nil, err
	}
	defer cluster.mutex.Unlock()
	response := &pb.BulkResponse{}
	for _, ingest := range request.Ingests {
		segment := ingest.Segment
		_, rejection := cluster.checkHeader(storeID, ingest.Header, segment.Span, true)
		if rejection == nil && cluster.rejectIngest != nil {
			rejection = cluster.rejectIngest(storeID, segment)
		}
		if rejection == nil && !cluster.stagedFiles[storeID][segment.File.Name] {
			rejection = &pb.Error{Code: pb.ErrorCode_ERROR_CODE_FILE_NOT_FOUND}
		}
		for row := findRow(segment.Span.StartKey); rejection == nil && row < findRow(segment.Span.EndKey); row++ {
			cluster.fileByRow[row] = segment.File.Name
		}
		response.Results = append(response.Results, &pb.RangeResult{Error: rejection})
	}
	return response, nil
}

func (cluster *fakeCluster) Seal(ctx context.Context, storeID uint64, request *pb.SealRequest) (*pb.BulkResponse, error) {
	if err := cluster.beginRequest(ctx, storeID, time.Hour); err != nil {
		return nil, err
	}
	defer cluster.mutex.Unlock()
	response := &pb.BulkResponse{}
	for _, header := range request.Ranges {
		descriptor, rejection := cluster.checkHeader(storeID, header, nil, true)
		for row := findRow(descriptor.GetSpan().GetStartKey()); row < findRow(descriptor.GetSpan().GetEndKey()); row++ {
			cluster.isSealedByRow[row] = true
		}
		response.Results = append(response.Results, &pb.RangeResult{Error: rejection})
	}
	return response, nil
}

func (*fakeCluster) DescribeLeaderships(context.Context, uint64, *pb.DescribeLeadershipsRequest) (*pb.DescribeLeadershipsResponse, error) {
	return &pb.DescribeLeadershipsResponse{}, nil
}
