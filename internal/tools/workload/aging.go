package workload

import (
	"context"
	"database/sql"
	"fmt"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
)

// TableState selects how the rows reach the table.
type TableState string

// The table states.
const (
	// LoadedState is the result of a bulk load.
	LoadedState TableState = "loaded"
	// InsertedState is the result of INSERT statements.
	InsertedState TableState = "inserted"
	// AgedState follows InsertedState after agingRoundCount rounds of updates, deletes and garbage collection.
	AgedState TableState = "aged"
	// LoadedAndAgedState follows LoadedState after those rounds. It is for tables that are too large for INSERT.
	LoadedAndAgedState TableState = "loaded-aged"
)

// Validate accepts the table states and the empty string.
func (state TableState) Validate() error {
	if state != "" && state != LoadedState && !state.IsWrittenBySQL() {
		return fmt.Errorf("--state=%q must be loaded, inserted, aged or loaded-aged", state)
	}
	return nil
}

// IsWrittenBySQL reports whether statements insert or change the rows.
func (state TableState) IsWrittenBySQL() bool { return state == InsertedState || state.IsAged() }

// IsAged reports whether rounds of updates and deletes follow the load.
func (state TableState) IsAged() bool { return state == AgedState || state == LoadedAndAgedState }

func (state TableState) isInserted() bool { return state == InsertedState || state == AgedState }

const (
	maxStatementRowCount = 2000
	maxParameterCount    = 60_000
	agingRoundCount      = 4
	// A round updates a row with a probability that rises from 0 for the oldest row to maxUpdatedShare
	// for the newest. The ranges thus end in all phases of their compaction cycle.
	maxUpdatedShare = 0.1
	// Aging deletes the rows whose number is a multiple of purgedModulus.
	purgedModulus = 2 * deletableModulus
)

// GetRowCount returns the number of rows that a table has in state.
func (dataset Dataset) GetRowCount(state TableState) uint64 {
	if state.IsAged() {
		return dataset.RowCount - dataset.RowCount/purgedModulus
	}
	return dataset.RowCount
}

// batchStatement changes exactly rowCount rows. It is skipped if rowCount is 0.
type batchStatement struct {
	text      string
	arguments []any
	rowCount  int
}

// batchWriter changes a shard's rows through SQL.
type batchWriter struct {
	*target
	shard Shard
}

func (writer batchWriter) getStatementRowCount() uint64 {
	return uint64(min(max(4*batchBytes/writer.getMeanRowBytes(), 1), maxStatementRowCount, maxParameterCount/len(writer.getColumns())))
}

// executeBatches runs one statement for each interval of intervalLength row numbers.
func (writer batchWriter) executeBatches(ctx context.Context, intervalLength uint64, makeStatement func(first, last uint64) batchStatement) error {
	group, ctx := errgroup.WithContext(ctx)
	intervalCount := (writer.RowCount + intervalLength - 1) / intervalLength
	// Each connection takes consecutive intervals, so that the connections write to different ranges.
	connectionCount := uint64(2 * runtime.GOMAXPROCS(0))
	partCount := connectionCount * uint64(writer.shard.getCount())
	for connectionIndex := range connectionCount {
		partIndex := uint64(writer.shard.Index)*connectionCount + connectionIndex
		group.Go(func() error {
			connection, err := writer.database.Conn(ctx)
			if err != nil {
				return err
			}
			defer connection.Close()
			for index := intervalCount * partIndex / partCount; index < intervalCount*(partIndex+1)/partCount; index++ {
				first, last := index*intervalLength+1, min((index+1)*intervalLength, writer.RowCount)
				statement := makeStatement(first, last)
				if statement.rowCount == 0 {
					continue
				}
				result, err := connection.ExecContext(ctx, statement.text, statement.arguments...)
				if err != nil {
					return fmt.Errorf("%.40s, rows %d to %d: %w", statement.text, first, last, err)
				}
				if rowCount, _ := result.RowsAffected(); rowCount != int64(statement.rowCount) {
					return fmt.Errorf("%w: %.40s changed %d of the rows %d to %d, expected %d", ErrWrongResult, statement.text, rowCount, first, last, statement.rowCount)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// changeSelectedRows runs an UPDATE or DELETE on the selected rows, which are at most a tenth of any large interval.
func (writer batchWriter) changeSelectedRows(ctx context.Context, statement string, isSelected func(rowNumber uint64) bool) error {
	return writer.executeBatches(ctx, 10*writer.getStatementRowCount(), func(first, last uint64) batchStatement {
		var ids []any
		for rowNumber := first; rowNumber <= last; rowNumber++ {
			if isSelected(rowNumber) {
				ids = append(ids, writer.makeIDArgument(rowNumber))
			}
		}
		return batchStatement{statement + " WHERE id IN " + formatPlaceholders(len(ids)), ids, len(ids)}
	})
}

func formatPlaceholders(count int) string {
	return "(" + strings.TrimSuffix(strings.Repeat("?, ", count), ", ") + ")"
}

func (writer batchWriter) insertRows(ctx context.Context) error {
	placeholders := ", " + formatPlaceholders(len(writer.getColumns()))
	return writer.executeBatches(ctx, writer.getStatementRowCount(), func(first, last uint64) batchStatement {
		statement := batchStatement{text: writer.statements[insertOrder] + strings.Repeat(placeholders, int(last-first)), rowCount: int(last - first + 1)}
		for rowNumber := first; rowNumber <= last; rowNumber++ {
			statement.arguments = writer.appendRowValues(statement.arguments, rowNumber, writer.makeOrder(rowNumber))
		}
		return statement
	})
}

func (writer batchWriter) ageRows(ctx context.Context, meta *metaclient.Client) error {
	const update = "UPDATE " + QualifiedTableName + " SET status = status + 1"
	wideUpdate := update
	if writer.hasFreightColumns() {
		wideUpdate += fmt.Sprintf(", %s = CONCAT(COALESCE(%[1]s, ''), ' rescheduled')", mutableColumnName)
	}
	for round := range uint64(agingRoundCount) {
		// getUpdateRank is below 1 for the rows that the round updates.
		getUpdateRank := func(rowNumber uint64) float64 {
			if rowNumber%purgedModulus == 0 {
				return 1
			}
			return toUnitInterval(mixBits(writer.getRandom(rowNumber, 2)+round)) / (maxUpdatedShare * float64(rowNumber) / float64(writer.RowCount))
		}
		const wideUpdateShare = 0.2
		for _, step := range []struct {
			statement  string
			isSelected func(rowNumber uint64) bool
		}{
			{wideUpdate, func(rowNumber uint64) bool { return getUpdateRank(rowNumber) < wideUpdateShare }},
			{update, func(rowNumber uint64) bool {
				rank := getUpdateRank(rowNumber)
				return rank >= wideUpdateShare && rank < 1
			}},
			{"DELETE FROM " + QualifiedTableName, func(rowNumber uint64) bool { return rowNumber%(agingRoundCount*purgedModulus) == round*purgedModulus }},
		} {
			if err := writer.changeSelectedRows(ctx, step.statement, step.isSelected); err != nil {
				return err
			}
		}
		if err := waitForSafePoint(ctx, meta); err != nil {
			return err
		}
	}
	return nil
}

// waitForSafePoint returns once the versions that were replaced before the call may be collected.
func waitForSafePoint(ctx context.Context, meta *metaclient.Client) error {
	timestamp, err := meta.GetTimestamp(ctx)
	for safePoint := uint64(0); err == nil && safePoint < timestamp; {
		var entry metakv.Entry
		if entry, err = meta.KV.Get(ctx, metakv.SafePointKey); err == nil && entry.Exists() {
			safePoint, err = metakv.DecodeNumber(entry)
		}
		if err == nil {
			err = concurrency.Sleep(ctx, concurrency.System, 500*time.Millisecond)
		}
	}
	return err
}

// RewriteRows raises the status of every row of a table that is not aged, which adds one version of each.
func RewriteRows(ctx context.Context, database *sql.DB, dataset Dataset) error {
	const statement = "UPDATE " + QualifiedTableName + " SET status = status + 1 WHERE id BETWEEN ? AND ?"
	writer := batchWriter{target: newTarget(database, dataset, true)}
	return writer.executeBatches(ctx, writer.getStatementRowCount(), func(first, last uint64) batchStatement {
		return batchStatement{statement, []any{writer.makeIDArgument(first), writer.makeIDArgument(last)}, int(last - first + 1)}
	})
}

// RedateRows sets created_at to the current time in every tenth row of a table that is not aged.
// Traffic never reads those rows.
func RedateRows(ctx context.Context, database *sql.DB, dataset Dataset) error {
	writer := batchWriter{target: newTarget(database, dataset, true)}
	return writer.changeSelectedRows(ctx, "UPDATE "+QualifiedTableName+" SET created_at = NOW(6)", func(rowNumber uint64) bool { return rowNumber%deletableModulus == 0 })
}
