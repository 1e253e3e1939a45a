package simulation

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/jobs/csvinput"
	"rangefill/internal/jobs/entries"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/tableimport"
	"rangefill/internal/rpc/pb"
)

const (
	importedTableName = "imported"
	importedRowCount  = 40
)

// importRound is one import into a new table, with generated ids and a unique index. The code of row id is -id.
type importRound struct {
	*gateway
	table catalog.Table
	jobID uint64
	// obstacle names an acknowledged reason why the import must fail. mayFail also covers an unknown outcome.
	obstacle string
	mayFail  bool
}

// runImports imports until the faults end.
func (gateway *gateway) runImports(ctx context.Context) {
	for gateway.world.areFaultsActive && ctx.Err() == nil {
		if err := (&importRound{gateway: gateway}).runRound(ctx); err != nil && ctx.Err() == nil {
			gateway.world.reportViolation("import: %v", err)
		}
	}
}

func (round *importRound) runRound(ctx context.Context) (err error) {
	world := round.world
	definition := &pb.Table{
		Database: databaseName, Name: importedTableName, PrimaryKey: []*pb.KeyPart{{}}, ShardCount: world.config.ShardCount,
		Columns: []*pb.Column{mustSucceed(rowcodec.MakeColumn("id", "bigint", false)), mustSucceed(rowcodec.MakeColumn("code", "bigint", false))},
		Indexes: []*pb.Index{{Name: "code", IsUnique: true, Parts: []*pb.KeyPart{{ColumnIndex: 1}}}},
	}
	definition.Columns[0].IsAutoIncrement = true
	if round.table, err = world.tables.CreateTable(ctx, definition); err != nil {
		return err
	}
	if err := round.submitJob(ctx); world.wasDiskFull && pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_DISK_FULL {
		round.obstacle = "a full disk during the upload"
	} else if err != nil {
		return err
	}
	if world.cancellingRound = nil; round.obstacle == "" && world.drawChance(0.3) {
		round.insertBeforePublication(ctx)
	} else if round.obstacle == "" && world.drawChance(0.3) {
		world.cancellingRound = round
	}
	final, err := world.jobs.WaitForFinalRecord(ctx, round.jobID)
	if err == nil {
		err = round.checkOutcome(ctx, final)
	}
	if err != nil {
		return err
	}
	return world.tables.DropTable(ctx, databaseName, importedTableName)
}

// submitJob uploads a file of several pieces, which start inside a quoted field that resembles rows.
func (round *importRound) submitJob(ctx context.Context) error {
	contents := []byte("code,ignored\n")
	for id := 1; id <= importedRowCount; id++ {
		contents = fmt.Appendf(contents, "%d,\"%s\"\n", -id, strings.Repeat("7,"+strings.Repeat("x", 2000)+"\n", 8))
	}
	if round.world.drawChance(0.25) {
		round.obstacle = drawElement(round.world.scheduler, []string{"x,a bad value", "-1,a duplicate"})
		contents = append(contents, round.obstacle...)
	}
	submission, err := tableimport.BeginSubmission(ctx, round.meta, round.kv, round.table, csvinput.Format{IgnoresUnknownColumns: true})
	if err != nil {
		return err
	}
	defer submission.Close(ctx)
	round.jobID = submission.JobID
	if err := submission.UploadFile(ctx, "codes.csv", bytes.NewReader(contents), func(int) {}); err != nil {
		return err
	}
	return submission.Finish(ctx)
}

// cancelBeforePublication lets a cancellation overtake the transaction that would finish the job.
func (round *importRound) cancelBeforePublication(operations []metakv.Operation) {
	isFinal := slices.ContainsFunc(operations, func(operation metakv.Operation) bool { return operation.Key == queue.MakeInputPrefix(round.jobID) })
	if isFinal && queue.NewClient(round.world.etcd, round.world.metadata).Cancel(context.Background(), round.jobID) == nil {
		round.obstacle = "a cancellation"
	}
}

// insertBeforePublication inserts a row at about the time when the table goes offline.
func (round *importRound) insertBeforePublication(ctx context.Context) {
	world := round.world
	for round.sleep(ctx, 5*time.Millisecond) == nil {
		if job := world.getEntry(queue.MakeJobKey(round.jobID)); !job.Exists() || decodeMessage(job.Value, &pb.Job{}).Step == pb.JobStep_JOB_STEP_SEAL {
			break
		}
	}
	_ = round.sleep(ctx, world.drawDuration(0, 150*time.Millisecond))
	if round.mayFail = true; round.insertRow(ctx) == nil {
		round.obstacle = "an inserted row"
	}
}

// insertRow succeeds only if it has written the keyspace that the import replaces.
func (round *importRound) insertRow(ctx context.Context) error {
	transaction, err := round.transactions.Begin(ctx)
	if err != nil {
		return err
	}
	var reference catalog.Reference
	access := catalog.Access{Database: databaseName, Table: importedTableName, ReadTimestamp: transaction.GetMinTimestamp()}
	if err := round.leases.UpdateReference(ctx, &reference, access); err != nil {
		return transaction.Abort(err)
	}
	defer reference.Release()
	if reference.Lease.Table.KeyspaceId != round.table.KeyspaceId {
		return transaction.Abort(catalog.ErrSchemaChanged)
	}
	codec, fields := mustSucceed(rowcodec.NewTable(round.table.Table)), row{encodeInteger(0), encodeInteger(0)}
	requireNoError(transaction.Insert(mustSucceed(codec.AppendRowKey(nil, fields)), mustSucceed(codec.MakeTuple(fields))))
	return transaction.Commit(ctx, reference.CheckTimestamp)
}

func (round *importRound) checkOutcome(ctx context.Context, final *pb.Job) error {
	round.mayFail = round.mayFail || round.world.wasDiskFull && final.Failure.GetKind() == pb.FailureKind_FAILURE_KIND_INSUFFICIENT_SPACE
	table, err := round.world.tables.GetTableByID(ctx, round.table.TableId)
	switch isReplaced := table.GetKeyspaceId() != round.table.KeyspaceId; {
	case err != nil:
		return err
	case isReplaced != (final.Failure == nil), isReplaced && round.obstacle != "", !isReplaced && round.obstacle == "" && !round.mayFail:
		return fmt.Errorf("is_replaced=%t with failure=%q after obstacle=%q", isReplaced, final.Failure.GetMessage(), round.obstacle)
	case !isReplaced:
		round.world.statistics.ImportRollbackCount++
		return nil
	}
	round.world.statistics.ImportCount++
	codec := mustSucceed(rowcodec.NewTable(table.Table))
	encoder := mustSucceed(codec.NewIndexEncoder(table.Indexes[0]))
	var rowKeys, indexEntries [][]byte
	for id := 1; id <= importedRowCount; id++ {
		fields := row{encodeInteger(id), encodeInteger(-id)}
		rowKey := mustSucceed(codec.AppendRowKey(nil, fields))
		rowKeys, indexEntries = append(rowKeys, rowKey), append(indexEntries, mustSucceed(encoder.AppendEntry(nil, rowKey, fields)))
	}
	return round.world.retryUntilSuccess(ctx, "read the imported table", func(ctx context.Context) error {
		return cmp.Or(round.compareKeys(ctx, rowKeys), round.compareKeys(ctx, indexEntries))
	})
}

// compareKeys reports a violation unless the keyspace of the expected keys holds exactly those.
func (round *importRound) compareKeys(ctx context.Context, expected [][]byte) (err error) {
	options := kvclient.ScanOptions{Span: keys.MakeKeyspaceSpan(keys.GetKeyspaceID(expected[0]))}
	if options.Timestamp, err = round.kv.GetTimestamp(ctx); err != nil {
		return err
	}
	var actual [][]byte
	_, err = round.kv.ScanBlocks(ctx, options, func(chunk *pb.ScanChunk) error {
		for _, rowBlock := range chunk.Blocks {
			var rows block.Rows
			requireNoError(entries.DecodeRowBlock(&rows, rowBlock))
			for index := range rows.Len() {
				actual = append(actual, rows.Keys.At(index))
			}
		}
		return nil
	})
	if slices.SortFunc(expected, bytes.Compare); err == nil && !slices.EqualFunc(actual, expected, bytes.Equal) {
		round.world.reportViolation("import: a keyspace has the keys %x (expected %x)", actual, expected)
	}
	return err
}
