package workload

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/operator/bulkload"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	defaultRangeBytes    = 32 << 20
	minDefaultRangeCount = 8
	maxRangeCount        = 1_000_000
	batchBytes           = 256 << 10
	integerWidth         = 8
)

// LoadOptions configures Load.
type LoadOptions struct {
	Dataset Dataset
	// RangeCount is reduced to the number of rows. 0 = from the table's size.
	RangeCount int
	// With several shards, one process per shard loads at the same time, with otherwise equal options.
	Shard Shard
	// State is LoadedState if empty. The others need Database.
	State    TableState
	Database *sql.DB
}

// Load fills the table, which must be absent, or empty and with the dataset's columns.
func Load(ctx context.Context, meta *metaclient.Client, options LoadOptions) error {
	if err := errors.Join(options.Dataset.Validate(), options.State.Validate()); err != nil {
		return err
	}
	if err := createTable(ctx, meta, options); err != nil || !options.State.IsWrittenBySQL() {
		return err
	}
	writer := batchWriter{target: newTarget(options.Database, options.Dataset, true), shard: options.Shard}
	if err := writer.insertRows(ctx); err != nil || options.State != AgedState {
		return err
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
	loader, err := newLoader(dataset, min(rangeCount, dataset.RowCount))
	if err != nil {
		return err
	}
	partitions := bulkload.Partitions{ShardIndex: options.Shard.Index, ShardCount: options.Shard.Count, WritePartition: loader.writePartition}
	if options.State.IsWrittenBySQL() {
		partitions.WritePartition = func(context.Context, int, *bulkload.Writer) error { return nil }
	}
	for partitionIndex := uint64(1); partitionIndex < loader.partitionCount; partitionIndex++ {
		partitions.SplitSuffixes = append(partitions.SplitSuffixes, loader.appendKeySuffix(nil, loader.appendID(nil, loader.getFirstRowNumber(partitionIndex))))
	}
	_, err = bulkload.CreateTable(ctx, meta, loader.definition, partitions)
	if errors.Is(err, catalog.ErrTableExists) && options.Shard.getCount() == 1 {
		err = loader.fillExistingTable(ctx, meta, partitions)
	}
	if errors.Is(err, catalog.ErrTableExists) || errors.Is(err, bulkload.ErrTableNotEmpty) {
		return fmt.Errorf("%w; run DROP TABLE %s first", err, QualifiedTableName)
	}
	return err
}

type loader struct {
	*generator
	definition     *pb.Table
	codec          *rowcodec.Table
	partitionCount uint64
}

func newLoader(dataset Dataset, partitionCount uint64) (*loader, error) {
	definition := &pb.Table{Database: DatabaseName, Name: TableName, Comment: dataset.formatComment(), PrimaryKey: []*pb.KeyPart{{ColumnIndex: 0}}}
	definition.PrimaryKeyEncoding = pb.CurrentKeyEncoding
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
	if len(table.Indexes) > 0 || !slices.EqualFunc(table.Columns, loader.definition.Columns, (*pb.Column).EqualVT) ||
		!slices.EqualFunc(table.PrimaryKey, loader.definition.PrimaryKey, (*pb.KeyPart).EqualVT) {
		return fmt.Errorf("%w with an index or other columns: %s", catalog.ErrTableExists, QualifiedTableName)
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
	_, err = load.PublishReplacement(ctx, table, next, 0)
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

func (loader *loader) appendKeySuffix(destination, id []byte) []byte {
	if loader.Keys == UUIDKeys {
		return loader.codec.PrimaryKey[0].Append(destination, id)
	}
	return append(destination, id...)
}

func (loader *loader) writePartition(ctx context.Context, partitionIndex int, writer *bulkload.Writer) error {
	endRowNumber := loader.getFirstRowNumber(uint64(partitionIndex) + 1)
	batchRowCount := uint64(max(batchBytes/loader.getMeanRowBytes(), 1))
	rows := &block.Rows{Fields: make([]block.Vector, len(loader.definition.Columns))}
	for rowNumber := loader.getFirstRowNumber(uint64(partitionIndex)); rowNumber < endRowNumber; rowNumber += batchRowCount {
		if err := loader.generateRows(ctx, rows, writer.GetKeyspaceID(), rowNumber, int(min(batchRowCount, endRowNumber-rowNumber))); err != nil {
			return err
		}
		if err := writer.AddRows(ctx, rows); err != nil {
			return err
		}
	}
	return nil
}

// generateRows replaces the contents of rows, which has one field per column.
func (loader *loader) generateRows(ctx context.Context, rows *block.Rows, keyspaceID uint32, firstRowNumber uint64, rowCount int) (err error) {
	rows.Keys.Reset()
	for index := range rows.Fields {
		rows.Fields[index].Reset()
	}
	createdAts := rows.Fields[2].ExtendUniform(rowCount, integerWidth)
	statuses := rows.Fields[3].ExtendUniform(rowCount, integerWidth)
	amounts := rows.Fields[4].ExtendUniform(rowCount, integerWidth)
	var extraValues []any
	key := keys.AppendPrefix(nil, keyspaceID)
	var field []byte
	for row := range rowCount {
		rowNumber := firstRowNumber + uint64(row)
		field = loader.appendID(field[:0], rowNumber)
		key = loader.appendKeySuffix(key[:keys.PrefixLength], field)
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
