package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
)

const (
	replicaScanTimeout = 10 * time.Second
	readerHoldTTL      = 10 * time.Minute
)

// ReplicaReport counts what CheckReplicas compared.
type ReplicaReport struct {
	RowCount, IndexCount, ReplicaCount int
	// SkippedReplicaCount counts the replicas on stores that meta reports as dead or lost.
	SkippedReplicaCount int
}

// CheckReplicas reads a table and its public indexes from every voter at one timestamp. It checks
// that the voters of each range agree, and that each index holds exactly the entries of the rows.
// It holds all entries in memory.
func (cluster *Cluster) CheckReplicas(ctx context.Context, tableName string) (ReplicaReport, error) {
	table, err := cluster.GetTable(ctx, tableName)
	if err != nil {
		return ReplicaReport{}, err
	}
	scanner := &replicaScanner{Cluster: cluster}
	release, err := scanner.holdTimestamp(ctx)
	if err != nil {
		return ReplicaReport{}, err
	}
	defer release()

	codec, err := rowcodec.NewTable(table)
	if err != nil {
		return ReplicaReport{}, err
	}
	var encoders []*rowcodec.IndexEncoder
	for _, index := range table.Indexes {
		if index.State == pb.IndexState_INDEX_STATE_PUBLIC {
			encoder, err := codec.NewIndexEncoder(index)
			if err != nil {
				return ReplicaReport{}, err
			}
			encoders = append(encoders, encoder)
		}
	}
	expectedEntries := make([][][]byte, len(encoders))
	var fields [][]byte
	err = scanner.scanKeyspace(ctx, table.KeyspaceId, table.CountFields(), func(row storedRow) (err error) {
		scanner.report.RowCount++
		fields, err = codec.SplitTuple(fields, row.key, row.tuple)
		for position := 0; position < len(encoders) && err == nil; position++ {
			// The build uses the vectorized encoder; this is the row-at-a-time one.
			var entry []byte
			entry, err = encoders[position].AppendEntry(make([]byte, 0, 48), row.key, fields)
			expectedEntries[position] = append(expectedEntries[position], entry)
		}
		return err
	})
	for position := 0; position < len(encoders) && err == nil; position++ {
		scanner.report.IndexCount++
		err = scanner.checkIndex(ctx, encoders[position], expectedEntries[position])
	}
	return scanner.report, err
}

type storedRow struct {
	key, tuple []byte
}

type replicaScanner struct {
	*Cluster
	timestamp uint64
	report    ReplicaReport
}

// holdTimestamp takes the scan's timestamp and keeps garbage collection behind it.
func (scanner *replicaScanner) holdTimestamp(ctx context.Context) (release func(), err error) {
	lease, err := scanner.Meta.KV.GrantLease(ctx, readerHoldTTL)
	if err != nil {
		return nil, err
	}
	release = func() { _ = scanner.Meta.KV.RevokeLease(ctx, lease) }
	// The hold precedes the timestamp, so no safe point can pass it in between.
	hold := metakv.PutWithLease(fmt.Sprint(metakv.ReaderHoldPrefix, "history-", lease), metakv.EncodeNumber(1), lease)
	if _, err = scanner.Meta.KV.Commit(ctx, nil, hold); err == nil {
		scanner.timestamp, err = scanner.Meta.GetTimestamp(ctx)
	}
	if err != nil {
		release()
	}
	return release, err
}

func (scanner *replicaScanner) checkIndex(ctx context.Context, encoder *rowcodec.IndexEncoder, expectedEntries [][]byte) error {
	actualEntries := make([][]byte, 0, len(expectedEntries))
	err := scanner.scanKeyspace(ctx, encoder.Descriptor.KeyspaceId, 0, func(row storedRow) error {
		actualEntries = append(actualEntries, row.key)
		return nil
	})
	if err != nil {
		return err
	}
	slices.SortFunc(expectedEntries, bytes.Compare)
	if err := compareEntries(actualEntries, expectedEntries, encoder.FormatEntry); err != nil {
		return fmt.Errorf("index=%s timestamp=%d: %w", encoder.Descriptor.Name, scanner.timestamp, err)
	}
	if !encoder.Descriptor.IsUnique {
		return nil
	}
	var previousPrefix []byte
	for _, entry := range actualEntries {
		prefix, hasNull := encoder.GetUniquePrefix(entry)
		if !hasNull && bytes.Equal(prefix, previousPrefix) {
			return fmt.Errorf("%w: unique index=%s holds a duplicate of %s", ErrIndexMismatch, encoder.Descriptor.Name, encoder.FormatEntry(entry))
		}
		previousPrefix = prefix
	}
	return nil
}

// compareEntries compares two ascending lists and names the first differences.
func compareEntries(actual, expected [][]byte, formatEntry func([]byte) string) error {
	const maxExampleCount = 5
	var missing, extra []string
	for len(actual) > 0 || len(expected) > 0 {
		switch {
		case len(actual) == 0 || len(expected) > 0 && bytes.Compare(expected[0], actual[0]) < 0:
			missing, expected = append(missing, string(expected[0])), expected[1:]
		case len(expected) == 0 || !bytes.Equal(expected[0], actual[0]):
			extra, actual = append(extra, string(actual[0])), actual[1:]
		default:
			actual, expected = actual[1:], expected[1:]
		}
	}
	if len(missing)+len(extra) == 0 {
		return nil
	}
	formatExamples := func(entries []string) (examples []string) {
		for _, entry := range entries[:min(len(entries), maxExampleCount)] {
			examples = append(examples, formatEntry([]byte(entry)))
		}
		return examples
	}
	return fmt.Errorf("%w: %d missing %q, %d extra %q", ErrIndexMismatch, len(missing), formatExamples(missing), len(extra), formatExamples(extra))
}

// compareReplicas compares the ascending rows of two replicas of a range.
func compareReplicas(first, second []storedRow) error {
	for position := range min(len(first), len(second)) {
		if !bytes.Equal(first[position].key, second[position].key) || !bytes.Equal(first[position].tuple, second[position].tuple) {
			return fmt.Errorf("%w: row %d is %x on one and %x on the other", ErrReplicaMismatch, position, first[position], second[position])
		}
	}
	if len(first) != len(second) {
		return fmt.Errorf("%w: row_count=%d on one and %d on the other", ErrReplicaMismatch, len(first), len(second))
	}
	return nil
}

// scanKeyspace visits the rows of a keyspace in key order, once all voters of their range agree.
func (scanner *replicaScanner) scanKeyspace(ctx context.Context, keyspaceID uint32, fieldCount int, visit func(storedRow) error) error {
	for remaining := keys.MakeKeyspaceSpan(keyspaceID); !remaining.IsEmpty(); {
		rows, endKey, err := scanner.scanFirstRange(ctx, remaining, fieldCount)
		if errors.Is(err, ErrReplicaMismatch) || err != nil && sleep(ctx, 50*time.Millisecond) != nil {
			return fmt.Errorf("scan from key %x at timestamp=%d: %w", remaining.StartKey, scanner.timestamp, err)
		}
		if err != nil {
			continue
		}
		for _, row := range rows {
			if err := visit(row); err != nil {
				return err
			}
		}
		remaining = &pb.Span{StartKey: endKey, EndKey: remaining.EndKey}
	}
	return nil
}

func (scanner *replicaScanner) scanFirstRange(ctx context.Context, span *pb.Span, fieldCount int) (rows []storedRow, endKey []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, replicaScanTimeout)
	defer cancel()
	lookup, err := scanner.Meta.LookupRanges(ctx, &pb.LookupRangesRequest{Span: span, Limit: 1})
	if err != nil {
		return nil, nil, err
	}
	if len(lookup.Ranges) == 0 || !lookup.Ranges[0].Route.Range.Span.ContainsKey(span.StartKey) {
		return nil, nil, errors.New("the directory has a hole")
	}
	descriptor := lookup.Ranges[0].Route.Range
	request := &pb.ScanBlocksRequest{Timestamp: scanner.timestamp, Spans: []*pb.RangeSpan{{
		Header: &pb.RangeHeader{RangeId: descriptor.RangeId, Epoch: descriptor.Epoch}, Span: span.Intersect(descriptor.Span),
	}}}
	for field := range uint32(fieldCount) {
		request.FieldIndexes = append(request.FieldIndexes, field)
	}
	storeIDs, err := scanner.ListLiveVoters(ctx, descriptor)
	if err != nil || len(storeIDs) == 0 {
		return nil, nil, errors.Join(err, fmt.Errorf("range_id=%d has no live voter", descriptor.RangeId))
	}
	replicaRows := make([][]storedRow, len(storeIDs))
	var group errgroup.Group
	for position, storeID := range storeIDs {
		group.Go(func() (err error) {
			if replicaRows[position], err = scanner.scanReplica(ctx, storeID, request); err != nil {
				return fmt.Errorf("range=%v store_id=%d: %w", descriptor, storeID, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, nil, err
	}
	for position := range storeIDs {
		if err := compareReplicas(replicaRows[0], replicaRows[position]); err != nil {
			return nil, nil, fmt.Errorf("range_id=%d on stores %d and %d: %w", descriptor.RangeId, storeIDs[0], storeIDs[position], err)
		}
	}
	scanner.report.ReplicaCount += len(storeIDs)
	scanner.report.SkippedReplicaCount += len(descriptor.Replicas) - len(storeIDs)
	return replicaRows[0], descriptor.Span.EndKey, nil
}

func (scanner *replicaScanner) scanReplica(ctx context.Context, storeID uint64, request *pb.ScanBlocksRequest) ([]storedRow, error) {
	client, err := scanner.Meta.GetBulkClient(ctx, storeID)
	if err != nil {
		return nil, err
	}
	stream, err := client.ScanBlocks(ctx, request)
	if err != nil {
		return nil, err
	}
	var rows []storedRow
	var reachedKey []byte
	for {
		response, err := stream.Recv()
		if err == io.EOF && bytes.Equal(reachedKey, request.Spans[0].Span.EndKey) {
			slices.SortFunc(rows, func(left, right storedRow) int { return bytes.Compare(left.key, right.key) })
			return rows, nil
		}
		if err != nil {
			return nil, err
		}
		for _, chunk := range response.Chunks {
			if chunk.Error != nil {
				return nil, chunk.Error
			}
			if len(chunk.Locks) > 0 {
				_, err := scanner.Ranges.ResolveLocks(ctx, chunk.Locks)
				return nil, errors.Join(err, fmt.Errorf("blocked by lock %v", chunk.Locks[0]))
			}
			if rows, err = appendRows(rows, chunk.Blocks); err != nil {
				return nil, err
			}
			reachedKey = bytes.Clone(chunk.EndKey)
		}
	}
}

func appendRows(rows []storedRow, blocks []*pb.RowBlock) ([]storedRow, error) {
	for _, encoded := range blocks {
		var decoded block.Rows
		if err := block.Decode(&decoded, encoded.Data); err != nil {
			return nil, err
		}
		tuples := make([]byte, 0, decoded.GetSizeBytes())
		rows = slices.Grow(rows, decoded.Len())
		for position := range decoded.Len() {
			if _, isExcluded := slices.BinarySearch(encoded.ExcludedRows, uint32(position)); !isExcluded {
				start := len(tuples)
				tuples = decoded.AppendTuple(tuples, position)
				rows = append(rows, storedRow{key: decoded.Keys.At(position), tuple: tuples[start:]})
			}
		}
	}
	return rows, nil
}
