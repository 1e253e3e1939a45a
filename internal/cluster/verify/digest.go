package verify

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
	"google.golang.org/grpc"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
)

const (
	hashBitCount      = 64
	maxBucketBitCount = 12
	maxBucketCount    = 1 << maxBucketBitCount
)

// RegisterService adds the Verifier service to a worker's server.
func RegisterService(registrar grpc.ServiceRegistrar, kv *kvclient.Client) {
	pb.RegisterVerifierServer(registrar, &service{kv: kv})
}

type service struct {
	pb.UnimplementedVerifierServer
	kv *kvclient.Client
}

// DigestSpan implements pb.VerifierServer.
func (service *service) DigestSpan(ctx context.Context, request *pb.DigestSpanRequest) (*pb.DigestSpanResponse, error) {
	response, err := digestSpan(ctx, service.kv, request)
	if err == nil || ctx.Err() != nil {
		return response, ctx.Err()
	}
	return &pb.DigestSpanResponse{Error: pb.NewError(pb.GetErrorCode(err), "%v", err)}, nil
}

// spanDigester accumulates the response for one span.
type spanDigester struct {
	filter   *pb.HashFilter
	encoder  *rowcodec.IndexEncoder
	response *pb.DigestSpanResponse

	rows   block.Rows
	fields [][]byte
	entry  []byte
	// chunkEntries and sortedEntries hold the current chunk of a unique index.
	chunkEntries  block.Vector
	sortedEntries [][]byte
}

func validateRequest(request *pb.DigestSpanRequest) error {
	filter := request.GetFilter()
	if request.Table == nil || request.Index == nil || len(request.GetSpan().GetStartKey()) < keys.PrefixLength {
		return errors.New("the request lacks a table, an index or a span")
	}
	if filter.GetChildBitCount() > maxBucketBitCount || filter.GetPrefixBitCount() > hashBitCount-filter.GetChildBitCount() ||
		len(filter.GetPrefixes()) == 0 || len(filter.Prefixes)<<filter.ChildBitCount > maxBucketCount {
		return fmt.Errorf("invalid filter: prefix_bit_count=%d child_bit_count=%d prefix_count=%d (expected 1 to %d buckets)",
			filter.GetPrefixBitCount(), filter.GetChildBitCount(), len(filter.GetPrefixes()), maxBucketCount)
	}
	return nil
}

func digestSpan(ctx context.Context, kv *kvclient.Client, request *pb.DigestSpanRequest) (*pb.DigestSpanResponse, error) {
	if err := validateRequest(request); err != nil {
		return nil, err
	}
	encoder, err := rowcodec.NewIndexEncoder(request.Table, request.Index)
	if err != nil {
		return nil, err
	}
	bucketCount := len(request.Filter.Prefixes) << request.Filter.ChildBitCount
	digester := &spanDigester{
		filter: request.Filter, encoder: encoder.WithContext(ctx), fields: make([][]byte, len(request.Table.Columns)),
		response: &pb.DigestSpanResponse{Counts: make([]uint64, bucketCount), HashSums: make([]uint64, bucketCount)},
	}
	options, addChunk := kvclient.ScanOptions{Span: request.Span, Timestamp: request.Timestamp}, digester.addIndexChunk
	if keys.GetKeyspaceID(request.Span.StartKey) == request.Table.KeyspaceId {
		options.FieldIndexes, addChunk = encoder.GetFieldIndexes(), digester.addTableChunk
	}
	if _, err := kv.ScanBlocks(ctx, options, addChunk); err != nil {
		return nil, err
	}
	return digester.response, nil
}

func (digester *spanDigester) addEntry(entry []byte) {
	filter, response := digester.filter, digester.response
	response.SizeBytes += uint64(len(entry))
	hash := xxh3.Hash128(entry)
	prefixIndex := 0
	if filter.PrefixBitCount > 0 {
		var isSelected bool
		if prefixIndex, isSelected = slices.BinarySearch(filter.Prefixes, hash.Hi>>(hashBitCount-filter.PrefixBitCount)); !isSelected {
			return
		}
	}
	bucket := uint64(prefixIndex)<<filter.ChildBitCount | hash.Hi<<filter.PrefixBitCount>>(hashBitCount-filter.ChildBitCount)
	response.Counts[bucket]++
	response.HashSums[bucket] += hash.Lo
	if filter.IsListing {
		response.Entries = append(response.Entries, bytes.Clone(entry))
	}
}

func (digester *spanDigester) decodeBlock(rowBlock *pb.RowBlock) error {
	if err := block.Decode(&digester.rows, rowBlock.Data); err != nil {
		return err
	}
	digester.rows.RemoveRows(rowBlock.ExcludedRows)
	return nil
}

// addTableChunk encodes row by row, as SQL writes do, so that it also checks the build's vectorized encoder.
func (digester *spanDigester) addTableChunk(chunk *pb.ScanChunk) (err error) {
	rows, fieldIndexes := &digester.rows, digester.encoder.GetFieldIndexes()
	for _, rowBlock := range chunk.Blocks {
		if err := digester.decodeBlock(rowBlock); err != nil {
			return err
		}
		if rows.Len() > 0 && len(rows.Fields) != len(fieldIndexes) {
			return fmt.Errorf("a block has %d fields (expected %d)", len(rows.Fields), len(fieldIndexes))
		}
		for row := range rows.Len() {
			for position, columnIndex := range fieldIndexes {
				digester.fields[columnIndex] = rows.Fields[position].At(row)
			}
			if digester.entry, err = digester.encoder.AppendEntry(digester.entry[:0], rows.Keys.At(row), digester.fields); err != nil {
				return fmt.Errorf("row key %x: %w", rows.Keys.At(row), err)
			}
			digester.addEntry(digester.entry)
		}
	}
	return nil
}

func (digester *spanDigester) addIndexChunk(chunk *pb.ScanChunk) error {
	entries := &digester.rows.Keys
	digester.chunkEntries.Reset()
	for _, rowBlock := range chunk.Blocks {
		if err := digester.decodeBlock(rowBlock); err != nil {
			return err
		}
		for row := range entries.Len() {
			digester.addEntry(entries.At(row))
		}
		if digester.encoder.Descriptor.IsUnique {
			digester.chunkEntries.AppendRange(entries, 0, entries.Len())
		}
	}
	if digester.chunkEntries.Len() > 0 {
		digester.findDuplicates()
	}
	return nil
}

// findDuplicates compares each entry of the chunk with its predecessor.
func (digester *spanDigester) findDuplicates() {
	entries, response := digester.sortedEntries[:0], digester.response
	for row := range digester.chunkEntries.Len() {
		entries = append(entries, digester.chunkEntries.At(row))
	}
	slices.SortFunc(entries, bytes.Compare)
	previous := response.LastEntry
	for _, entry := range entries {
		if isDuplicate(digester.encoder, previous, entry) && len(response.DuplicateEntries) < MaxMismatchCount {
			response.DuplicateEntries = append(response.DuplicateEntries, bytes.Clone(entry))
		}
		previous = entry
	}
	if response.FirstEntry == nil {
		response.FirstEntry = bytes.Clone(entries[0])
	}
	response.LastEntry, digester.sortedEntries = bytes.Clone(previous), entries
}

// isDuplicate relies on the parts' encodings being prefix-free.
func isDuplicate(encoder *rowcodec.IndexEncoder, previous, entry []byte) bool {
	prefix, hasNull := encoder.GetUniquePrefix(entry)
	return !hasNull && len(previous) > 0 && bytes.HasPrefix(previous, prefix)
}
