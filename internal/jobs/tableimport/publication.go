package tableimport

import (
	"context"
	"errors"
	"time"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/pipeline"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
	// replacementLeaseTTL is how long a table stays offline if the owner crashes during the publication.
	replacementLeaseTTL = 10 * time.Second
	// checkLeaseTTL replaces it for a table with foreign keys, whose check a new owner continues within that time.
	checkLeaseTTL = 30 * time.Second
)

// publishTable is JOB_STEP_SEAL.
func publishTable(ctx context.Context, driver *owner.Driver, input *jobInput) error {
	findings, err := input.checkFindings(driver.Mirror, driver.JobID)
	if err != nil {
		return err
	}
	if err := faults.Reach(ctx, "owner.before_seal"); err != nil {
		return err
	}
	err = driver.RunWithWaitReason(ctx, "a replica has not yet applied the seal, or most stores are down", func() error {
		if err := pipeline.SealTargets(ctx, driver); err != nil {
			return err
		}
		return driver.Catalog.PersistOnMajority(ctx)
	})
	if err != nil {
		return err
	}
	current, err := findReplacedTable(ctx, driver)
	if err != nil {
		return err
	}
	// 0 would reset the counter, as for TRUNCATE.
	err = replaceKeyspaces(ctx, driver, current, max(findings.GetNextAutoIncrement(), 1))
	if errors.Is(err, catalog.ErrTableNotEmpty) {
		return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_TABLE_CHANGED, "%v", err)
	}
	return err
}

// findReplacedTable returns the table that an earlier owner has left offline during its check, or else the online one.
func findReplacedTable(ctx context.Context, driver *owner.Driver) (catalog.Table, error) {
	current, err := driver.Catalog.GetTableByID(ctx, driver.Job.TableId)
	if err != nil {
		return current, err
	}
	if previous, err := readCheckpoint(ctx, driver, current); err != nil || previous.offlineRevision != 0 {
		return current, err
	}
	if current, err = driver.Catalog.WaitUntilOnline(ctx, driver.Job.TableId); err != nil {
		return current, err
	}
	if !current.HasDefinition(driver.Job.GetImport().Table) {
		return current, pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_TABLE_CHANGED, "the schema of %s changed during the import", driver.Job.TableName)
	}
	return current, driver.RunWithWaitReason(ctx, "an old transaction has written a parent table", func() error { return driver.Catalog.WaitForParentWriters(ctx, current.Table) })
}

// takeOffline takes a result of findReplacedTable.
func takeOffline(ctx context.Context, driver *owner.Driver, current catalog.Table, lease metakv.LeaseID) (catalog.Table, error) {
	if current.IsOffline {
		return current, driver.Catalog.AdoptReplacement(ctx, current, lease)
	}
	mayAllowReads, err := driver.Catalog.IsFeatureEnabled(ctx, clusterversion.ReadableReplacements)
	if err != nil {
		return catalog.Table{}, err
	}
	offline, err := driver.Catalog.BeginReplacement(ctx, current, lease, mayAllowReads && len(current.ForeignKeys) > 0)
	if err == nil && len(offline.ForeignKeys) > 0 {
		writeCheckpoint(ctx, driver, checkpoint{offlineRevision: offline.Revision})
	}
	return offline, err
}

func replaceKeyspaces(ctx context.Context, driver *owner.Driver, current catalog.Table, nextAutoIncrement uint64) error {
	final, err := driver.MakeFinalRecord(ctx, pb.JobState_JOB_STATE_SUCCEEDED)
	if err != nil {
		return err
	}
	// An empty table takes space only for the versions of deleted rows, which AS OF may read.
	size, err := driver.KV.EstimateSize(ctx, keys.MakeKeyspaceSpan(current.KeyspaceId), 0)
	if err != nil {
		return err
	}
	final.Details = nil
	queue.AddJobEvent(final, driver.Runtime.Now(), "phase", "published %d rows", final.Counters.ScannedRowCount)
	if err := faults.Reach(ctx, "owner.before_publish"); err != nil {
		return err
	}
	leaseTTL := replacementLeaseTTL
	if len(current.ForeignKeys) > 0 {
		leaseTTL = checkLeaseTTL
	}
	session, err := metakv.NewSession(ctx, driver.Runtime, driver.Metadata, leaseTTL)
	if err != nil {
		return err
	}
	defer func() {
		// The next owner continues the check only if the table stays offline. The session has ended with ctx.
		if len(current.ForeignKeys) == 0 || !driver.HasTermEnded() {
			closeSession(ctx, driver.Runtime, session)
		}
	}()
	return driver.PublishWith(ctx, final, func(conditions []metakv.Condition, operations []metakv.Operation) (catalog.Table, error) {
		offline, err := takeOffline(ctx, driver, current, session.GetLease())
		if err != nil {
			return catalog.Table{}, err
		}
		replacement := catalog.Replacement{
			Next: makeTargetTable(driver.Job), AutoIncrement: nextAutoIncrement, KeepsOldSnapshots: size.SizeBytes > 0,
			Check: func(ctx context.Context) error {
				if err := current.CheckEmpty(ctx, driver.KV); err != nil {
					return err
				}
				return checkForeignKeys(ctx, driver, offline)
			},
			Conditions: conditions, Operations: operations,
		}
		if faults.IsDisabled(faults.ConditionalImport) {
			replacement.Conditions = nil
		} else if faults.IsDisabled(faults.ImportEmptyCheck) {
			replacement.Check = nil
		}
		return driver.Catalog.FinishReplacement(ctx, offline, replacement)
	})
}

// RollBackJob implements owner.Kind. It deletes the records of the keyspaces, whose tombstones exist since their creation.
func (*Kind) RollBackJob(ctx context.Context, driver *owner.Driver) error {
	if err := faults.Reach(ctx, "owner.before_rollback"); err != nil {
		return err
	}
	final, err := driver.MakeFinalRecord(ctx, pb.JobState_JOB_STATE_ROLLED_BACK)
	if err != nil {
		return err
	}
	if final.Details = nil; driver.Job.Plan == nil {
		return driver.WriteJob(ctx, final, nil)
	}
	var conditions []metakv.Condition
	var operations []metakv.Operation
	table, err := driver.Catalog.WaitUntilOnline(ctx, driver.Job.TableId)
	if err == nil {
		conditions = append(conditions, table.RequireCurrent())
	} else if !errors.Is(err, catalog.ErrTableNotFound) {
		return err
	}
	// An old copy of etcd shows a job as unfinished that has published since, and the recovery repeats that publication.
	if keyspaceIDs := driver.Job.GetImport().KeyspaceIds; table.GetKeyspaceId() != keyspaceIDs[0] {
		for _, keyspaceID := range keyspaceIDs {
			operations = append(operations, metakv.Delete(metakv.MakeKeyspaceKey(keyspaceID)))
		}
	}
	return driver.WriteJob(ctx, final, conditions, operations...)
}
