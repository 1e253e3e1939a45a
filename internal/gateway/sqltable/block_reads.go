package sqltable

// A scan starts with a Reader, and continues on column blocks once it has proved to be large.

import (
	"context"
	"math"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/cluster/txn/isolation"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/gateway/blockscan"
	"rangefill/internal/rpc/pb"
)

// The values of the session variable block_scan_mode.
const (
	BlockScansAuto = "AUTO"
	BlockScansOff  = "OFF"
	// BlockScansEager continues on blocks after the first row, so that tests with small tables use them.
	BlockScansEager = "EAGER"
)

const (
	// minBlockScanRowCount is the size of a Reader's first two pages.
	minBlockScanRowCount = 5 * unlimitedPageRowCount
	// A block scan has a request for each span, so it starts minBlockScanRowCount rows later for every spansPerDelay of them.
	spansPerDelay = 16
	// For a LIMIT up to maxPagedRowLimit, the read-ahead of a block scan costs more than it saves.
	maxPagedRowLimit = 16 << 10
)

// getBlockScanStart returns the number of rows of path after which a scan may continue on blocks, or math.MaxInt64.
func (table *Table) getBlockScanStart(path *accesspath.Path) int64 {
	switch mode := table.session.GetBlockScanMode(); {
	case mode == BlockScansOff || path.IsRowKeyList || !path.IsCovering || !table.session.GetStatement().readsSnapshot(table.isLocking):
		return math.MaxInt64
	case mode == BlockScansEager:
		return 1
	}
	return max(int64(minBlockScanRowCount*(1+len(path.Spans)/spansPerDelay)), min(path.RowLimit, maxPagedRowLimit))
}

// canReadBlocks reports whether the transaction and the cluster allow a block scan of key.
func (table *Table) canReadBlocks(key *accesspath.Key) bool {
	statement := table.session.GetStatement()
	// Delete with clusterversion.Oldest.
	if !statement.transaction.cluster.Gate.IsEnabled(clusterversion.QueryScans) {
		return false
	}
	if !statement.transaction.IsStarted() {
		return statement.transaction.Isolation != Serializable
	}
	view := statement.getView(table)
	return view.CanReadBlocks(table.schema.Descriptor.KeyspaceId) && view.CanReadBlocks(key.Descriptor.KeyspaceId)
}

// GetBlockScanStart returns the number of rows after which the caller should try ContinueOnBlocks.
func (reader *Reader) GetBlockScanStart() int64 {
	start := reader.table.getBlockScanStart(reader.path)
	if reader.recordsSnapshotRows && start > 1 {
		// Up to this number, a later write conflicts only on the rows that the transaction has read.
		return max(start, isolation.MaxSnapshotRowCount+1)
	}
	return start
}

// ContinueOnBlocks returns the rows after the one that ReadRow has just returned. They are in the order of the path only if that FollowsSpanOrder.
func (reader *Reader) ContinueOnBlocks(ctx *sql.Context) (source blockscan.Source, isPossible bool, err error) {
	statement, schema, key := reader.statement, reader.table.schema, reader.path.Key
	if !reader.table.canReadBlocks(key) || !blockscan.HasMemory(ctx) {
		return source, false, nil
	}
	if reader.recordsSnapshotRows {
		statement.transaction.started.GetSnapshotRows().RecordScan(schema.Descriptor.KeyspaceId)
	}
	blocks, err := reader.view.NewBlockReader(ctx)
	return blockscan.Source{
		Reader: pageReader{blocks, key, statement.findLease(schema)}, RecordError: statement.recordError,
		UsesSmallLimits: reader.table.session.GetBlockScanMode() == BlockScansEager,
		Spans:           reader.listUnreadSpans(), Table: schema.Codec, Index: key.Encoder, ColumnIndexes: reader.options.ColumnIndexes,
	}, err == nil, statement.recordError(err)
}

func (reader *Reader) listUnreadSpans() (spans []*pb.Span) {
	for _, scan := range reader.scans {
		bound := scan.key
		if scan.isReturned != reader.path.IsReverse {
			bound = keys.MakeSuccessor(bound)
		}
		switch {
		case scan.key == nil:
		case reader.path.IsReverse:
			spans = append(spans, &pb.Span{StartKey: scan.span.StartKey, EndKey: bound})
		default:
			spans = append(spans, &pb.Span{StartKey: bound, EndKey: scan.span.EndKey})
		}
	}
	return append(spans, reader.spans...)
}

// EstimateBlockScanCost returns the cost of reading all of path, which is covering, on blocks.
func (table *Table) EstimateBlockScanCost(ctx context.Context, path *accesspath.Path, columnIndexes []int) float64 {
	return table.getEstimator().estimatePaths(ctx, []*accesspath.Path{path})[0] * table.getBlockRowCost(path.Key, columnIndexes)
}

func (table *Table) getBlockRowCost(key *accesspath.Key, columnIndexes []int) float64 {
	if key.Encoder != nil && len(columnIndexes) > 0 {
		return accesspath.BlockEntryCost
	}
	cost := accesspath.BlockRowCost
	for _, index := range columnIndexes {
		column := table.schema.Codec.Columns[index]
		byteCount := int64(column.GetWidth())
		if text, isText := column.Type.(sql.StringType); isText {
			byteCount = text.MaxCharacterLength()
		} else if byteCount == 0 {
			return 1
		}
		cost += float64(byteCount) * accesspath.BlockByteCost
	}
	return min(cost, 1)
}

// estimateCompleteCost returns the cost of reading all rowCount rows of path, of which matchCount satisfy the query.
func (table *Table) estimateCompleteCost(query *accesspath.Query, path *accesspath.Path, rowCount, matchCount float64) float64 {
	cost, blockRowCount := path.EstimateCost(query, rowCount), rowCount-float64(max(table.getBlockScanStart(path), minBlockScanRowCount))
	if transaction := table.session.GetStatement().transaction; !transaction.isAutocommit {
		blockRowCount -= isolation.MaxSnapshotRowCount
	}
	if blockRowCount <= 0 || !path.FollowsSpanOrder() || !table.canReadBlocks(path.Key) {
		return cost
	}
	rowCost := min(table.getBlockRowCost(path.Key, query.ColumnIndexes)+accesspath.BlockMatchCost*matchCount/rowCount, 1)
	return cost - (1-rowCost)*(cost-path.EstimateCost(query, rowCount-blockRowCount))
}

// pageReader counts and checks pages as a Reader does.
type pageReader struct {
	txn.BlockReader
	key *accesspath.Key
	// lease is nil under AS OF.
	lease *catalog.Lease
}

func (reader pageReader) ReadBlockPage(ctx context.Context, options kvclient.ScanOptions, limitBytes int) (kvclient.BlockPage, error) {
	page, err := reader.BlockReader.ReadBlockPage(ctx, options, limitBytes)
	selectValue(reader.key.Encoder == nil, readRowCount, readEntryCount).Add(float64(page.RowCount))
	if err == nil {
		err = checkLeasedRead(ctx, reader.lease, reader.key)
	}
	return page, err
}
