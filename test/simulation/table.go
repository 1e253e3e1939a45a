package simulation

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"rangefill/internal/encoding/keycodec"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/operator/bulkload"
	"rangefill/internal/rpc/pb"
)

const (
	databaseName = "shop"
	tableName    = "orders"
	// The columns: a primary key, a skewed customer, a nullable code that is mostly unique, the id of
	// the transaction that wrote the row, and a payload with the number from which it was generated.
	idColumn, customerColumn, codeColumn, writerColumn, payloadSeedColumn, payloadColumn = 0, 1, 2, 3, 4, 5

	customerCount       = 20
	initialRowsPerRange = 20
)

// row holds the fields of a row. It is nil for an absent row.
type row [][]byte

func makeTableDefinition() *pb.Table {
	return &pb.Table{
		Database: databaseName, Name: tableName, PrimaryKey: []*pb.KeyPart{{ColumnIndex: idColumn}},
		Columns: []*pb.Column{
			mustSucceed(rowcodec.MakeColumn("id", "bigint", false)),
			mustSucceed(rowcodec.MakeColumn("customer", "bigint", false)),
			mustSucceed(rowcodec.MakeColumn("code", "bigint", true)),
			mustSucceed(rowcodec.MakeColumn("writer", "bigint", false)),
			mustSucceed(rowcodec.MakeColumn("payload_seed", "bigint", false)),
			mustSucceed(rowcodec.MakeColumn("payload", "varbinary(4000)", false)),
		},
	}
}

func (world *world) getRowIDCount() int { return world.config.RowCount*5/4 + 4 }

// isRowTracked selects the rows whose history is checked. Those are either inserted or deleted, never
// both, so that their absence names one version. The other rows come and go.
func isRowTracked(rowID int) bool { return rowID%4 != 3 }

func (world *world) mayInsertRow(rowID int) bool {
	return !isRowTracked(rowID) || rowID >= world.config.RowCount
}

func (world *world) mayDeleteRow(rowID int) bool {
	return !isRowTracked(rowID) || rowID < world.config.RowCount && rowID%4 == 2
}

func encodeInteger(value int) []byte { return rowcodec.AppendInteger(nil, int64(value)) }

func (fields row) getInteger(column int) int { return int(rowcodec.DecodeInteger(fields[column])) }

// makeRowKey gives each row of a sharded table a block of its own, so that consecutive rows are in different shards.
func (world *world) makeRowKey(rowID int) []byte {
	if world.config.ShardCount > 0 {
		return world.codec.Keyspace.AppendKey(nil, [][]byte{encodeInteger(rowID * keycodec.ShardBlockLength)}, nil)
	}
	return append(keys.AppendPrefix(nil, world.table.KeyspaceId), encodeInteger(rowID)...)
}

func (world *world) makePayload(seed int) []byte {
	payload := make([]byte, seed%(world.config.MaxPayloadBytes+1))
	for index := range payload {
		payload[index] = byte((seed + index) * (seed | 1) >> 3)
	}
	return payload
}

// drawRow returns a new row, or previous with some columns changed.
func (world *world) drawRow(rowID int, previous row, writer *transactionRecord) row {
	payloadSeed := world.random.IntN(1 << 20)
	fields := row{encodeInteger(rowID), encodeInteger(0), nil, encodeInteger(writer.id), encodeInteger(payloadSeed), nil}
	if world.drawChance(0.6) {
		fields[customerColumn] = encodeInteger(world.random.IntN(customerCount))
	}
	if world.lastCode++; world.drawChance(world.config.DuplicateCodeProbability) {
		fields[codeColumn], world.mayHaveDuplicateCodes = rowcodec.AppendInteger(nil, world.random.Int64N(world.lastCode)), true
	} else if world.drawChance(0.9) {
		fields[codeColumn] = rowcodec.AppendInteger(nil, world.lastCode)
	}
	for _, column := range []int{customerColumn, codeColumn, payloadSeedColumn} {
		if previous != nil && world.drawChance(0.6) {
			fields[column] = previous[column]
		}
	}
	fields[payloadColumn] = world.makePayload(fields.getInteger(payloadSeedColumn))
	return fields
}

// decodeRow also checks that the short and the long columns belong to the same version of the row.
func (world *world) decodeRow(rowID int, tuple []byte) row {
	if tuple == nil {
		return nil
	}
	fields := row(mustSucceed(world.codec.SplitTuple(nil, nil, tuple)))
	if fields[idColumn] = encodeInteger(rowID); !bytes.Equal(fields[payloadColumn], world.makePayload(fields.getInteger(payloadSeedColumn))) {
		world.reportViolation("G6: row %d of transaction %d has a wrong payload", rowID, fields.getInteger(writerColumn))
	}
	return fields
}

func (world *world) getEncoder(index *pb.Index) *rowcodec.IndexEncoder {
	if world.encoders[index.KeyspaceId] == nil {
		world.encoders[index.KeyspaceId] = mustSucceed(world.codec.NewIndexEncoder(index))
	}
	return world.encoders[index.KeyspaceId]
}

// makeEntry returns nil for an absent row.
func (world *world) makeEntry(index *pb.Index, fields row) []byte {
	if fields == nil {
		return nil
	}
	return mustSucceed(world.getEncoder(index).AppendEntry(nil, world.makeRowKey(fields.getInteger(idColumn)), fields))
}

// createTable creates the table in several ranges, with its first rows.
func (world *world) createTable(ctx context.Context, loader *gateway) error {
	if err := world.tables.CreateDatabase(ctx, &pb.Database{Name: databaseName}); err != nil {
		return err
	}
	load, err := bulkload.Begin(ctx, world.client.meta, world.client.kv)
	if err != nil {
		return err
	}
	defer load.Close(ctx)
	var splitSuffixes [][]byte
	rowsPerRange := cmp.Or(world.config.RowsPerRange, initialRowsPerRange)
	for rowID := rowsPerRange; rowID < world.config.RowCount; rowID += rowsPerRange {
		splitSuffixes = append(splitSuffixes, encodeInteger(rowID))
	}
	if world.table = makeTableDefinition(); world.config.ShardCount > 0 {
		world.table.ShardCount, splitSuffixes = world.config.ShardCount, keys.AddShardBoundaries(nil, world.config.ShardCount)
	}
	if world.table.KeyspaceId, err = load.CreateKeyspace(ctx, splitSuffixes); err != nil {
		return err
	}
	world.codec = mustSucceed(rowcodec.NewTable(world.table))
	// The first transaction stands for the initial state, in which every row has its first version or is absent.
	initial := world.history.beginTransaction()
	rows := make([]row, world.config.RowCount)
	for rowID := range rows {
		rows[rowID] = world.drawRow(rowID, nil, initial)
	}
	for rowID := range world.getRowIDCount() {
		initial.recordInitialState(rowID, rowID < len(rows))
	}
	if world.config.IsBulkLoaded {
		if err := world.ingestRows(ctx, load.NewWriter(), rows); err != nil {
			return err
		}
		rows = nil
	}
	published, err := load.PublishNewTable(ctx, world.table)
	if err != nil {
		return err
	}
	world.table = published.Table
	defer world.history.finishTransaction(initial, outcomeCommitted)
	return loader.insertRows(ctx, rows)
}

func (world *world) ingestRows(ctx context.Context, writer *bulkload.Writer, rows []row) error {
	if err := writer.StartSpan(ctx, keys.MakeKeyspaceSpan(world.table.KeyspaceId)); err != nil {
		return err
	}
	makeKey := func(fields row) []byte { return world.makeRowKey(fields.getInteger(idColumn)) }
	for _, fields := range slices.SortedFunc(slices.Values(rows), func(left, right row) int { return bytes.Compare(makeKey(left), makeKey(right)) }) {
		if err := writer.AddRow(ctx, makeKey(fields), fields); err != nil {
			return err
		}
	}
	return writer.Flush(ctx)
}

func (gateway *gateway) insertRows(ctx context.Context, rows []row) error {
	transaction, err := gateway.transactions.Begin(ctx)
	if err != nil {
		return err
	}
	for rowID, fields := range rows {
		requireNoError(transaction.Insert(gateway.world.makeRowKey(rowID), mustSucceed(gateway.world.codec.MakeTuple(fields))))
	}
	return transaction.Commit(ctx, nil)
}
