package workload

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"iter"
	"math/bits"
	"slices"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keycodec"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/operator/bulkload"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	defaultRangeBytes    = 32 << 20
	minDefaultRangeCount = 8
	// maxRangeCount is the limit of one keyspace's creation.
	maxRangeCount = 4_000_000
	batchBytes    = 256 << 10
	integerWidth  = 8
)

// LoadOptions configures Load.
type LoadOptions struct {
	Dataset Dataset
	// RangeCount is reduced to the number of rows, and rounded to a multiple of Dataset.KeyShardCount. 0 = from the table's size.
	RangeCount int
	// With several shards, one process per shard loads at the same time, with otherwise equal options.
	Shard Shard
	// State is LoadedState if empty. The others need Database, and so does ProductionSchema.
	State    TableState
	Database *sql.DB
}

// Load fills the table, which must be absent, or empty and with the dataset's columns.
func Load(ctx context.Context, meta *metaclient.Client, options LoadOptions) error {
	if err := errors.Join(options.Dataset.Validate(), options.State.Validate()); err != nil {
		return err
	}
	if err := createTable(ctx, meta, options); err != nil {
		return err
	}
	if options.Dataset.Schema == ProductionSchema && options.Shard.Index == 0 {
		if err := createProductionSchema(ctx, options.Database, options.Dataset); err != nil {
			return err
		}
	}
	writer := batchWriter{target: newTarget(options.Database, options.Dataset, true), shard: options.Shard}
	if options.State.isInserted() {
		if err := writer.insertRows(ctx); err != nil {
			return err
		}
	}
	if !options.State.IsAged() {
		return nil
	}
	return writer.ageRows(ctx, meta)
}

// createTable creates the table's ranges, and bulk-loads them unless SQL will write the rows.
func createTable(ctx context.Context, meta *metaclient.Client, options LoadOptions) error {
	dataset := options.Dataset
	rangeCount := uint64(options.RangeCount)
	if rangeCount == 0 {
		rangeCount = min(max(dataset.RowCount*uint64(dataset.getMeanRowBytes())/defaultRangeBytes, minDefaultRangeCount), maxRangeCount)
	}
	if rangeCount > maxRangeCount {
		return fmt.Errorf("--ranges=%d must be at most %d", options.RangeCount, maxRangeCount)
	}
	keyShardCount := uint64(max(dataset.KeyShardCount, 1))
	loader, err := newLoader(dataset, max(min(rangeCount, dataset.RowCount)/keyShardCount, 1))
	if err != nil {
		return err
	}
	partitions := bulkload.Partitions{ShardIndex: options.Shard.Index, ShardCount: options.Shard.Count, WritePartition: loader.writePartition}
	if options.State.isInserted() {
		partitions.WritePartition = func(context.Context, int, *bulkload.Writer) error { return nil }
	}
	for partitionIndex := uint64(1); partitionIndex < keyShardCount*loader.partitionCount; partitionIndex++ {
		partitions.SplitSuffixes = append(partitions.SplitSuffixes, loader.makeSplitSuffix(partitionIndex))
	}
	_, err = bulkload.CreateTable(ctx, meta, loader.definition, partitions)
	if errors.Is(err, catalog.ErrTableExists) && options.Shard.getCount() == 1 {
		err = loader.fillExistingTable(ctx, meta, partitions)
	}
	if errors.Is(err, catalog.ErrTableExists) || errors.Is(err, catalog.ErrTableNotEmpty) {
		return fmt.Errorf("%w; run DROP TABLE %s first", err, QualifiedTableName)
	}
	return err
}

type loader struct {
	*generator
	definition *pb.Table
	codec      *rowcodec.Table
	// partitionCount is that of each shard of the primary key.
	partitionCount uint64
}

func newLoader(dataset Dataset, partitionCount uint64) (*loader, error) {
	definition := &pb.Table{Database: DatabaseName, Name: TableName, Comment: dataset.formatComment(), PrimaryKey: []*pb.KeyPart{{ColumnIndex: 0}}}
	definition.PrimaryKeyEncoding, definition.ShardCount = pb.CurrentKeyEncoding, dataset.KeyShardCount
	definition.Collation = rowcodec.DefaultCollation.Name()
	for _, column := range dataset.getColumns() {
		descriptor, err := rowcodec.MakeColumn(column.name, column.sqlType, column.nullPercent > 0)
		if err != nil {
			return nil, err
		}
		if descriptor.Collation != "" {
			descriptor.Collation = definition.Collation
		}
		definition.Columns = append(definition.Columns, descriptor)
	}
	codec, err := rowcodec.NewTable(definition)
	return &loader{generator: newGenerator(dataset), definition: definition, codec: codec, partitionCount: partitionCount}, err
}

func (loader *loader) fillExistingTable(ctx context.Context, meta *metaclient.Client, partitions bulkload.Partitions) error {
	table, err := catalog.New(concurrency.System, meta.KV, meta).GetTable(ctx, DatabaseName, TableName)
	if err != nil {
		return err
	}
	if len(table.Indexes) > 0 || table.ShardCount != loader.KeyShardCount || !slices.EqualFunc(table.Columns, loader.definition.Columns, (*pb.Column).EqualVT) ||
		!slices.EqualFunc(table.PrimaryKey, loader.definition.PrimaryKey, (*pb.KeyPart).EqualVT) {
		return fmt.Errorf("%w with an index, other columns or other shards: %s", catalog.ErrTableExists, QualifiedTableName)
	}
	// The version selects the format of the files.
	if err := meta.LoadVersion(ctx); err != nil {
		return err
	}
	load, err := bulkload.Begin(ctx, meta, kvclient.Connect(meta))
	if err != nil {
		return err
	}
	defer load.Close(ctx)
	if err := load.CheckEmpty(ctx, table); err != nil {
		return err
	}
	next := table.CloneVT()
	next.Comment = loader.definition.Comment
	if next.KeyspaceId, err = load.CreateKeyspace(ctx, partitions.SplitSuffixes); err != nil {
		return err
	}
	if err := load.WritePartitions(ctx, next.KeyspaceId, partitions); err != nil {
		return err
	}
	_, err = load.PublishReplacement(ctx, table, next)
	return err
}

func (loader *loader) getFirstRowNumber(partitionIndex uint64) uint64 {
	high, low := bits.Mul64(partitionIndex, loader.RowCount)
	precedingRowCount, _ := bits.Div64(high, low, loader.partitionCount)
	return precedingRowCount + 1
}

func (loader *loader) appendID(destination []byte, rowNumber uint64) []byte {
	if loader.Keys == UUIDKeys {
		return loader.appendRowUUID(destination, rowNumber)
	}
	return rowcodec.AppendInteger(destination, int64(rowNumber))
}

// makeSplitSuffix returns the first key of a partition, without the keyspace id.
func (loader *loader) makeSplitSuffix(partitionIndex uint64) (suffix []byte) {
	if loader.KeyShardCount > 0 {
		suffix = []byte{byte(partitionIndex / loader.partitionCount)}
	}
	if partitionIndex%loader.partitionCount == 0 {
		return suffix
	}
	return loader.codec.PrimaryKey[0].Append(suffix, loader.appendID(nil, loader.getFirstRowNumber(partitionIndex%loader.partitionCount)))
}

// iterateRowNumbers yields the rows of a partition in key order.
func (loader *loader) iterateRowNumbers(partitionIndex uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		shardIndex, indexInShard := uint32(partitionIndex/loader.partitionCount), partitionIndex%loader.partitionCount
		first, end, isInShard := loader.getFirstRowNumber(indexInShard), loader.getFirstRowNumber(indexInShard+1), true
		var id, key []byte
		for rowNumber := first; rowNumber < end; rowNumber++ {
			if loader.KeyShardCount > 0 && (rowNumber == first || rowNumber%keycodec.ShardBlockLength == 0 || loader.Keys == UUIDKeys) {
				id = loader.appendID(id[:0], rowNumber)
				key = loader.codec.Keyspace.AppendKey(key[:0], [][]byte{id}, nil)
				isInShard = keys.FindShard(key, loader.KeyShardCount) == shardIndex
			}
			if isInShard && !yield(rowNumber) {
				return
			}
		}
	}
}

func (loader *loader) writePartition(ctx context.Context, partitionIndex int, writer *bulkload.Writer) error {
	rowNumbers := make([]uint64, 0, max(batchBytes/loader.getMeanRowBytes(), 1))
	rows := &block.Rows{Fields: make([]block.Vector, len(loader.definition.Columns))}
	writeBatch := func() error {
		if err := loader.generateRows(ctx, rows, writer.GetKeyspaceID(), rowNumbers); err != nil || len(rowNumbers) == 0 {
			return err
		}
		rowNumbers = rowNumbers[:0]
		return writer.AddRows(ctx, rows)
	}
	for rowNumber := range loader.iterateRowNumbers(uint64(partitionIndex)) {
		if rowNumbers = append(rowNumbers, rowNumber); len(rowNumbers) == cap(rowNumbers) {
			if err := writeBatch(); err != nil {
				return err
			}
		}
	}
	return writeBatch()
}

// generateRows replaces the contents of rows, which has one field per column.
func (loader *loader) generateRows(ctx context.Context, rows *block.Rows, keyspaceID uint32, rowNumbers []uint64) (err error) {
	rowCount, format := len(rowNumbers), loader.codec.Keyspace.KeyFormat
	format.KeyspaceID = keyspaceID
	keyspace := keycodec.NewKeyspace(format)
	rows.Keys.Reset()
	for index := range rows.Fields {
		rows.Fields[index].Reset()
	}
	createdAts := rows.Fields[2].ExtendUniform(rowCount, integerWidth)
	statuses := rows.Fields[3].ExtendUniform(rowCount, integerWidth)
	amounts := rows.Fields[4].ExtendUniform(rowCount, integerWidth)
	var extraValues []any
	var key, field []byte
	for row, rowNumber := range rowNumbers {
		field = loader.appendID(field[:0], rowNumber)
		key = keyspace.AppendKey(key[:0], [][]byte{field}, nil)
		rows.Keys.Append(key)
		rows.Fields[0].Append(field)
		order := loader.makeOrder(rowNumber)
		if loader.Keys == IntegerKeys {
			field = rowcodec.AppendInteger(field[:0], int64(order.customerNumber))
		} else {
			field = loader.appendCustomerText(field[:0], order.customerNumber)
		}
		rows.Fields[1].Append(field)
		rowcodec.PutInteger(createdAts[row*integerWidth:], order.createdAtMicroseconds)
		rowcodec.PutInteger(statuses[row*integerWidth:], order.status)
		rowcodec.PutInteger(amounts[row*integerWidth:], order.amountCents)
		if len(loader.extraColumns) == 0 {
			continue
		}
		extraValues = loader.appendExtraValues(extraValues[:0], rowNumber, order.getCreatedAt())
		for index, value := range extraValues {
			column, vector := loader.codec.Columns[standardColumnCount+index], &rows.Fields[standardColumnCount+index]
			if value == nil {
				vector.Append(nil)
				continue
			}
			if field, err = column.AppendField(ctx, field[:0], value); err != nil {
				return err
			}
			vector.Append(field)
		}
	}
	return nil
}
