package restore

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/backupformat"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/rowverify"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
	// accountBatchLength keeps the keys of the accounts within one transaction.
	accountBatchLength = 50
	// A definition above largeDefinitionBytes starts a transaction, because it may fill that.
	largeDefinitionBytes = 1 << 20
	// publicationOverheadBytes covers the keys beside one definition, and the growth of the job's record.
	publicationOverheadBytes = 32 << 10
	// lastUnverifiedVersion is that of 23a1ea9f, whose bugs could write rows that violate their definition.
	lastUnverifiedVersion clusterversion.Version = 6
)

// publishSelection is JOB_STEP_PUBLISH_TABLES.
func publishSelection(ctx context.Context, driver *owner.Driver, selection *pb.BackupManifest) error {
	if !driver.Job.IsIrreversible {
		if err := preparePublication(ctx, driver, selection); err != nil {
			return err
		}
	}
	if !driver.Job.IsIrreversible || int(driver.Job.GetRestore().PublishedTableCount) < len(selection.Tables) {
		err := publishTables(ctx, driver, selection)
		if errors.Is(err, catalog.ErrTableExists) || errors.Is(err, catalog.ErrDatabaseNotFound) {
			if !driver.Job.IsIrreversible {
				return backupformat.NewFailure("%v", err)
			}
			return errors.Join(err, driver.SetWaitReason(ctx, "the restored tables are offline until all are published: "+err.Error()))
		}
		return err
	}
	if err := releaseTables(ctx, driver); err != nil {
		return err
	}
	if err := publishViews(ctx, driver, selection.Views); err != nil {
		return err
	}
	hasOtherAccounts, err := publishAccounts(ctx, driver, selection.Accounts)
	if err != nil {
		return err
	}
	if clusterversion.Version(selection.ClusterVersion) <= lastUnverifiedVersion {
		var tableIDs []uint64
		for _, keyspaceID := range driver.Job.GetRestore().KeyspaceIds {
			tableIDs = append(tableIDs, uint64(keyspaceID))
		}
		if err := rowverify.RequestTables(ctx, driver.Metadata, tableIDs); err != nil {
			return err
		}
	}
	final, err := driver.MakeFinalRecord(ctx, pb.JobState_JOB_STATE_SUCCEEDED)
	if err != nil {
		return err
	}
	final.GetRestore().KeyspaceIds, final.GetRestore().HasOtherAccounts = nil, hasOtherAccounts
	final.GetRestore().BackupClusterVersion = selection.ClusterVersion
	queue.AddJobEvent(final, driver.Runtime.Now(), "phase", "published %d tables", len(selection.Tables))
	return driver.WriteJob(ctx, final, nil)
}

func preparePublication(ctx context.Context, driver *owner.Driver, selection *pb.BackupManifest) error {
	if err := driver.RunWithWaitReason(ctx, "most stores are down", func() error { return driver.Catalog.PersistOnMajority(ctx) }); err != nil {
		return err
	}
	if err := checkTargets(ctx, driver.Catalog, selection, false); err != nil {
		return err
	}
	// Nothing could end the job once it is irreversible.
	maxBytes := metakv.MaxTransactionBytes - publicationOverheadBytes - driver.Job.SizeVT()
	for _, table := range selection.Tables {
		if sizeBytes := table.Definition.SizeVT(); sizeBytes > maxBytes {
			return backupformat.NewFailure("the definition of table %s.%s has %d bytes (expected at most %d)", table.Definition.Database, table.Definition.Name, sizeBytes, maxBytes)
		}
	}
	return faults.Reach(ctx, "owner.before_publish")
}

// publishTables adds as many tables as one transaction holds. Unless those are the last, statements on them wait for releaseTables.
func publishTables(ctx context.Context, driver *owner.Driver, selection *pb.BackupManifest) error {
	indexKeyspaceIDs, err := listIndexKeyspaces(ctx, driver)
	if err != nil {
		return err
	}
	for _, database := range selection.Databases {
		if err := driver.Catalog.CreateDatabase(ctx, database); err != nil && !errors.Is(err, catalog.ErrDatabaseExists) {
			return err
		}
	}
	next, batch := driver.Job.CloneVT(), driver.Catalog.NewTableBatch()
	// A single table has no foreign key of its own, and meets children that are not from its backup.
	next.IsIrreversible, next.WaitReason, batch.ChecksForeignKeys = true, "", next.GetRestore().SourceTable != nil
	for details := next.GetRestore(); int(details.PublishedTableCount) < len(selection.Tables) && !batch.IsFull(); details.PublishedTableCount++ {
		table, keyspaceID := selection.Tables[details.PublishedTableCount], details.KeyspaceIds[details.PublishedTableCount]
		if table.Definition.SizeVT() > largeDefinitionBytes && details.PublishedTableCount > driver.Job.GetRestore().PublishedTableCount {
			break
		}
		if len(indexKeyspaceIDs[keyspaceID]) != len(table.Definition.Indexes) {
			// The job has ended under another owner.
			return owner.ErrConflict
		}
		var counters []metakv.Operation
		for _, counter := range table.Counters {
			counters = append(counters, metakv.Put(catalog.MakeSequencePrefix(keyspaceID)+counter.KeySuffix, counter.Value))
		}
		if err := batch.AddTable(ctx, catalog.CopyForRestore(table.Definition, keyspaceID, indexKeyspaceIDs[keyspaceID]), counters...); err != nil {
			return err
		}
	}
	if int(next.GetRestore().PublishedTableCount) < len(selection.Tables) {
		batch.HoldOffline()
	}
	conditions, operations, err := batch.MakeTransaction(ctx)
	if err != nil {
		return err
	}
	return driver.WriteJob(ctx, next, conditions, operations...)
}

func releaseTables(ctx context.Context, driver *owner.Driver) error {
	group, ctx := concurrency.NewGroup(ctx, driver.Runtime, sealParallelism)
	for _, keyspaceID := range driver.Job.GetRestore().KeyspaceIds {
		group.Go(func() error { return driver.Catalog.ReleaseTable(ctx, uint64(keyspaceID)) })
	}
	return group.Wait()
}

// publishViews omits a view whose name is taken, as by an earlier attempt, or whose database has been dropped since.
func publishViews(ctx context.Context, driver *owner.Driver, views []*pb.View) error {
	for _, view := range sortViews(views) {
		conditions, operations, err := driver.Catalog.PrepareView(ctx, catalog.View{}, view)
		if err == nil {
			err = driver.WriteJob(ctx, driver.Job.CloneVT(), conditions, operations...)
		}
		if err != nil && !errors.Is(err, catalog.ErrTableExists) && !errors.Is(err, catalog.ErrDatabaseNotFound) {
			return err
		}
	}
	return nil
}

// sortViews puts each view after those that it reads, which a MySQL replica needs.
func sortViews(views []*pb.View) (sorted []*pb.View) {
	makeKey := func(database, name string) [2]string {
		return [2]string{strings.ToLower(database), strings.ToLower(name)}
	}
	remaining := map[[2]string]*pb.View{}
	for _, view := range views {
		remaining[makeKey(view.Database, view.Name)] = view
	}
	var addView func(database, name string)
	addView = func(database, name string) {
		if view := remaining[makeKey(database, name)]; view != nil {
			delete(remaining, makeKey(database, name))
			for _, source := range view.Sources {
				addView(source.Database, source.Name)
			}
			sorted = append(sorted, view)
		}
	}
	for _, view := range views {
		addView(view.Database, view.Name)
	}
	return sorted
}

// publishAccounts writes nothing if the cluster has an account that is not from an earlier attempt.
func publishAccounts(ctx context.Context, driver *owner.Driver, accounts []*pb.BackupEntry) (hasOtherAccounts bool, err error) {
	for len(accounts) > 0 {
		stored, _, err := driver.Metadata.List(ctx, metakv.AccountsKey)
		if err != nil {
			return false, err
		}
		missing, revision := slices.Clone(accounts), int64(0)
		for _, entry := range stored {
			if entry.Key == metakv.AccountsKey {
				revision = entry.ModRevision
			}
			index := slices.IndexFunc(missing, func(account *pb.BackupEntry) bool {
				return account.KeySuffix == entry.Key[len(metakv.AccountsKey):] && bytes.Equal(account.Value, entry.Value)
			})
			if index >= 0 {
				missing = slices.Delete(missing, index, index+1)
			} else if len(entry.Value) > 0 {
				return true, nil
			}
		}
		if len(missing) == 0 {
			break
		}
		// The first operation makes the gateways load the accounts.
		operations := []metakv.Operation{metakv.Put(metakv.AccountsKey, nil)}
		for _, account := range missing[max(len(missing)-accountBatchLength, 0):] {
			if account.KeySuffix == "" {
				operations[0].Value = account.Value
			} else {
				operations = append(operations, metakv.Put(metakv.AccountsKey+account.KeySuffix, account.Value))
			}
		}
		if err := driver.WriteJob(ctx, driver.Job.CloneVT(), []metakv.Condition{metakv.RequireModifiedAt(metakv.AccountsKey, revision)}, operations...); err != nil {
			return false, err
		}
	}
	return false, nil
}
