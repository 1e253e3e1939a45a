package bench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"rangefill/internal/cluster/node"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/tools/workload"
)

const (
	// pacingRecoveryDuration is how long background work stays paced after the last statement.
	pacingRecoveryDuration = 5 * time.Second
	// The stores have finished their compactions once they write less than idleWrittenBytes in
	// pacingRecoveryDuration.
	idleWrittenBytes = 16 << 20
)

func (run *run) loadTable(ctx context.Context) error {
	database, err := run.cluster.OpenDatabase()
	if err != nil {
		return err
	}
	defer database.Close()
	if run.Scenario == Production && run.TableState.IsAged() {
		if err := run.restartMetaNodes(ctx, agingEnvironment); err != nil {
			return err
		}
	}
	loadStart := time.Now()
	err = workload.Load(ctx, run.client.Meta, workload.LoadOptions{Dataset: run.Dataset, RangeCount: run.RangeCount, State: run.TableState, Database: database})
	if err != nil {
		return fmt.Errorf("load the table: %w", err)
	}
	run.report.LoadSeconds = time.Since(loadStart).Seconds()
	if run.Scenario == Production && run.TableState.IsAged() {
		if err := run.restartMetaNodes(ctx); err != nil {
			return err
		}
	}
	ranges, err := run.client.ListRanges(ctx, workload.QualifiedTableName, "")
	if err != nil {
		return err
	}
	run.report.RangeCount = len(ranges)
	run.logEvent("loaded %d rows into %d ranges in %.1f s", run.Dataset.RowCount, len(ranges), run.report.LoadSeconds)
	for range run.RewriteCount {
		startTime := time.Now()
		if err := workload.RewriteRows(ctx, database, run.Dataset); err != nil {
			return fmt.Errorf("rewrite the rows: %w", err)
		}
		run.logEvent("updated every row through SQL in %.1f s", time.Since(startTime).Seconds())
	}
	if run.IsRedated {
		if err := workload.RedateRows(ctx, database, run.Dataset); err != nil {
			return fmt.Errorf("set created_at: %w", err)
		}
	}
	if run.RewriteCount > 0 || run.IsRedated || run.TableState.IsWrittenBySQL() {
		if err := run.waitUntilStoresAreIdle(ctx); err != nil {
			return err
		}
	}
	if err := run.inspectStoreFiles(ctx); err != nil || run.RowLimit == 0 {
		return err
	}
	run.logEvent("limiting the build to %d rows/s per phase", run.RowLimit)
	return run.client.Jobs.SetRowLimit(ctx, run.RowLimit)
}

// waitUntilStoresAreIdle keeps the statements that prepared the table from counting against the build.
func (run *run) waitUntilStoresAreIdle(ctx context.Context) error {
	for {
		tracker := newUsageTracker(run.cluster)
		if err := concurrency.Sleep(ctx, concurrency.System, pacingRecoveryDuration); err != nil || tracker.measureUsage().writtenBytes < idleWrittenBytes {
			return err
		}
	}
}

// inspectStoreFiles sums the sizes of the stores' files, and empties their caches if IsCacheCold.
func (run *run) inspectStoreFiles(ctx context.Context) error {
	for _, store := range run.cluster.GetNodes(node.RoleStore) {
		if run.IsCacheCold {
			run.setKilled(store.Name, true)
			if err := errors.Join(run.cluster.StopNode(ctx, store.Name), run.cluster.StartNode(ctx, store.Name)); err != nil {
				return err
			}
			run.setKilled(store.Name, false)
		}
		err := filepath.WalkDir(store.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
			var information fs.FileInfo
			if err == nil && entry.Type().IsRegular() {
				information, err = entry.Info()
			}
			if information != nil {
				if run.report.StoredBytes += uint64(information.Size()); run.IsCacheCold {
					err = evictFromPageCache(path)
				}
			}
			if errors.Is(err, fs.ErrNotExist) {
				return nil // The store has deleted the file.
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
