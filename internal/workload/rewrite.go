package workload

import (
	"context"
	"database/sql"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"
)

const maxRewriteRowCount = 2000

// RewriteRows raises the status of every loaded row through SQL, which adds one version of each.
func RewriteRows(ctx context.Context, database *sql.DB, dataset Dataset) error {
	const statement = "UPDATE " + QualifiedTableName + " SET status = status + 1 WHERE id BETWEEN ? AND ?"
	target := newTarget(database, dataset, true)
	batchRowCount := uint64(min(max(4*batchBytes/max(dataset.RowBytes, baseRowBytes), 1), maxRewriteRowCount))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(2 * runtime.GOMAXPROCS(0))
	for first := uint64(1); first <= dataset.RowCount && groupContext.Err() == nil; first += batchRowCount {
		last := min(first+batchRowCount-1, dataset.RowCount)
		group.Go(func() error {
			result, err := database.ExecContext(groupContext, statement, target.makeIDArgument(first), target.makeIDArgument(last))
			if err != nil {
				return err
			}
			if rowCount, _ := result.RowsAffected(); uint64(rowCount) != last-first+1 {
				return fmt.Errorf("%w: the update of rows %d to %d changed %d rows", ErrWrongResult, first, last, rowCount)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
