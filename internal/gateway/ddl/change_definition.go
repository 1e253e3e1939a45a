package ddl

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// errUnchanged means that an attempt has changed nothing, and is to be repeated on the table's next version.
var errUnchanged = errors.New("the table has another version")

// repeatAttempts calls attempt until it has an outcome. Only the attempts that fail count against LockTimeout.
func (change *Change) repeatAttempts(ctx *sql.Context, attempt func() error) error {
	var backoff concurrency.Backoff
	var firstFailureTime time.Time
	for {
		err := attempt()
		isConflict := errors.Is(err, catalog.ErrConflict) && !errors.Is(err, txn.ErrOutcomeUnknown)
		if !isConflict && !errors.Is(err, errUnchanged) && !isFailure(err, pb.FailureKind_FAILURE_KIND_OUTDATED_DEFINITION) {
			return err
		}
		if firstFailureTime = cmp.Or(firstFailureTime, time.Now()); time.Since(firstFailureTime) > change.LockTimeout {
			return sqlerror.LockWaitTimeout.New("Lock wait timeout exceeded: for %s, the table always had a long transaction or another change (%v)", change.LockTimeout, err)
		}
		if backoff.Wait(ctx, concurrency.System) != nil {
			return ErrNotStarted
		}
	}
}

// changeDefinition runs an ALTER TABLE that changes more than indexes. All its clauses take effect in one switch.
func (change *Change) changeDefinition(ctx *sql.Context, statement *sqlparse.Statement) error {
	var pause catalog.Pause
	return change.repeatAttempts(ctx, func() error {
		ctx.ClearWarnings()
		table, err := change.waitForJobs(ctx, statement.Tree.(*ast.AlterTable).Table, ast.AuthType_ALTER,
			pb.JobKind_JOB_KIND_TABLE_CHANGE, pb.JobKind_JOB_KIND_INDEX_BUILD, pb.JobKind_JOB_KIND_INDEX_DROP, pb.JobKind_JOB_KIND_IMPORT)
		if err != nil {
			return err
		}
		if err := table.CheckReplaceable(); err != nil {
			return fmt.Errorf("%w: %w", errUnchanged, err)
		}
		if err := change.RequireFeature(ctx, clusterversion.TableChanges); err != nil {
			return err
		}
		tableChange, err := change.resolveChange(ctx, table, statement)
		if err != nil {
			return err
		}
		needsJob, err := chooseMethod(table.Table, tableChange, statement.Alteration)
		if err != nil {
			return err
		}
		children, err := change.prepareForeignKeys(ctx, table, tableChange, needsJob)
		if err != nil {
			return err
		}
		defer change.Catalog.UnlinkParents(ctx, table.GetTableName(), slices.Concat(table.ForeignKeys, tableChange.Target.ForeignKeys))
		if needsJob {
			return change.runChangeJob(ctx, table, tableChange)
		}
		prepared, err := change.prepareSwitch(ctx, append([]catalog.Table{table}, children...)...)
		if err == nil {
			_, err = change.Catalog.SwitchTable(ctx, prepared[0], catalog.Switch{Change: tableChange, Children: prepared[1:]}, &pause)
		}
		return err
	})
}

// prepareSwitch waits for the table locks of other sessions, and for the transactions that have written the tables, without delaying any other.
func (change *Change) prepareSwitch(ctx *sql.Context, tables ...catalog.Table) ([]catalog.Table, error) {
	for _, table := range tables {
		if conflict := catalog.FindLockConflict(ctx, table.Table); conflict != nil {
			err := change.WaitForUnlock(ctx, conflict, time.Now().Add(change.LockTimeout))
			if ctx.Err() != nil {
				return nil, ErrNotStarted
			}
			return nil, cmp.Or(err, errUnchanged)
		}
	}
	prepared, err := change.Catalog.PrepareSwitches(ctx, tables)
	if ctx.Err() != nil {
		return nil, ErrNotStarted
	}
	return prepared, err
}

func (change *Change) runChangeJob(ctx *sql.Context, table catalog.Table, tableChange *pb.TableChange) error {
	if err := change.waitForOpenWriters(ctx, table); err != nil {
		return err
	}
	job := &pb.Job{Kind: pb.JobKind_JOB_KIND_TABLE_CHANGE, Details: &pb.Job_TableChange{TableChange: tableChange}}
	change.mayHaveJob = true
	jobID, err := change.Jobs.SubmitJob(change.ConnectionContext, table.Table, job)
	if err != nil {
		return err
	}
	return change.redactFailure(ctx, table.Table, change.awaitOwnJob(ctx, table.TableId, jobID))
}

// resolveChange returns the change whose target has the table's keyspaces. It fails unless CREATE TABLE would accept that target.
func (change *Change) resolveChange(ctx *sql.Context, table catalog.Table, statement *sqlparse.Statement) (*pb.TableChange, error) {
	database, err := change.Catalog.GetDatabase(ctx, table.Database)
	if err != nil {
		return nil, err
	}
	defer ctx.SetCurrentDatabase(ctx.GetCurrentDatabase())
	ctx.SetCurrentDatabase(database.Name)
	editor := &definitionEditor{ctx: ctx, statement: statement, source: table.Table, target: table.CloneVT()}
	if err := editor.checkRepeatedNames(); err != nil {
		return nil, err
	}
	if editor.recordsDroppedDefaults, err = change.Catalog.IsFeatureEnabled(ctx, clusterversion.DroppedDefaults); err != nil {
		return nil, err
	}
	if editor.declared, err = resolveDeclarations(ctx, change.PlanStatement, statement.Alteration.Definitions, cmp.Or(table.Collation, sql.Collation_Default.Name())); err != nil {
		return nil, err
	}
	tableChange, err := editor.applyClauses()
	if err == nil && slices.ContainsFunc(tableChange.Origins, func(origin *pb.ColumnOrigin) bool { return origin.RowIdOffset > 0 }) {
		err = change.RequireFeature(ctx, clusterversion.RowIDOffsets)
	}
	if err == nil {
		err = cmp.Or(change.checkExpressionsEnabled(ctx, editor.target), change.chooseRules(ctx, table.Table, tableChange))
	}
	if err == nil {
		err = cmp.Or(scalar.CheckZonedAdditions(ctx, table.Table, editor.target, tableChange.Origins), change.resolveParents(ctx, editor.target, checksForeignKeys(ctx)))
	}
	if err != nil {
		return nil, err
	}
	tableChange.SourceHash = table.HashDefinition()
	return tableChange, checkTableRoundTrip(ctx, change.PlanStatement, editor.target, database)
}

// maxDroppedFieldCount bounds the NULL fields that dropped columns add to each new tuple.
const maxDroppedFieldCount = 1024

// chooseMethod marks the keyspaces of the target that a job must fill. It reports whether the change needs a job at all.
func chooseMethod(table *pb.Table, tableChange *pb.TableChange, alteration sqlparse.Alteration) (needsJob bool, err error) {
	table = table.CloneVT()
	table.Change = tableChange
	conversion, err := rowcodec.NewConversion(table)
	if err != nil {
		return false, sqlerror.NotSupported.New("%s", sql.CastSQLError(err).Message)
	}
	var reason string
	target, rewrittenColumn := tableChange.Target, conversion.FindRewrittenColumn()
	switch {
	case rewrittenColumn != nil:
		reason = fmt.Sprintf("column %s gets new values", rewrittenColumn.Name)
	case !conversion.KeepsKey(conversion.Source.PrimaryKey, conversion.Target.PrimaryKey) || target.ShardCount != table.ShardCount:
		reason = "the rows get new keys"
	case alteration.ForcesRewrite || alteration.Algorithm == "COPY" || target.CountFields()-len(target.Columns) > maxDroppedFieldCount,
		table.MayHaveUnknownFields && target.CountFields() > table.CountFields():
		reason = "the table is rebuilt"
	}
	isRewrite := reason != ""
	if isRewrite {
		target = makeRewrittenTarget(tableChange)
	} else if conversion.MayRejectRows() || len(tableChange.ListUnvalidatedForeignKeys()) > 0 {
		reason = "the rows must be validated"
	}
	upgraded := catalog.CopyWithCurrentEncodings(target)
	for position, index := range target.Indexes {
		if isRewrite || !keepsIndex(conversion, index) {
			index.KeyspaceId, index.State, index.Encoding, index.PublicTimestamp = 0, pb.IndexState_INDEX_STATE_ABSENT, upgraded.Indexes[position].Encoding, 0
			reason = cmp.Or(reason, fmt.Sprintf("index %s must be built", index.Name))
		}
	}
	if tableChange.Target = target; alteration.Algorithm == "INSTANT" && reason != "" || alteration.Algorithm == "INPLACE" && rewrittenColumn != nil {
		return false, sqlerror.AlgorithmNotSupported.New("ALGORITHM=%s is not supported. Reason: %s. Omit the clause; the change still runs online", alteration.Algorithm, reason)
	}
	return reason != "", nil
}

// makeRewrittenTarget returns the target for a new keyspace, whose tuples have no history.
func makeRewrittenTarget(tableChange *pb.TableChange) *pb.Table {
	target := tableChange.Target
	rewritten := catalog.CopyWithCurrentEncodings(target)
	rewritten.KeyspaceId, rewritten.SequenceId, rewritten.MinAutoIncrement = 0, target.SequenceId, target.MinAutoIncrement
	for columnIndex, origin := range tableChange.Origins {
		if origin.ColumnIndex < 0 {
			rewritten.Columns[columnIndex].MissingValue = target.Columns[columnIndex].MissingValue
		}
	}
	return rewritten
}

// keepsIndex reports whether an index of the target exists, and has the entries that the target needs.
func keepsIndex(conversion *rowcodec.Conversion, index *pb.Index) bool {
	sourceIndexes := conversion.Source.Descriptor.Indexes
	position := slices.IndexFunc(sourceIndexes, index.HasSameKeyspace)
	if position < 0 {
		return false
	}
	source, sourceErr := conversion.Source.NewIndexEncoder(sourceIndexes[position])
	target, targetErr := conversion.Target.NewIndexEncoder(index)
	return sourceErr == nil && targetErr == nil && conversion.KeepsKey(source.Parts, target.Parts)
}
