package backup

// The backups under one URL form a sequence, whose operator deletes all that precedes the last full backup.
// Its safety between clusters is argued in journal/bugs/clusters-share-backup-url.md.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"time"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/backupformat"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/objectstore"
	"rangefill/internal/rpc/pb"
)

// waitForEarlierBackups precedes the choice of the name, so that a backup sees every other one that has an earlier name.
func waitForEarlierBackups(ctx context.Context, driver *owner.Driver) error {
	collection := getCollection(driver.Job)
	findEarlierJob := func(state *queue.State) (jobID uint64) {
		for _, job := range state.ListJobs() {
			if other := job.Record; other.Id < driver.JobID && other.GetBackup() != nil && getCollection(other).HasSameURL(collection) {
				return other.Id
			}
		}
		return 0
	}
	getReason := func(context.Context) (reason string) {
		driver.Mirror.ReadState(func(state *queue.State) {
			reason = fmt.Sprintf("job %d is an earlier backup to the same URL", findEarlierJob(state))
		})
		return reason
	}
	return driver.RunWithChangingWaitReason(ctx, getReason, func() error {
		return driver.Mirror.WaitForState(ctx, func(state *queue.State) bool { return findEarlierJob(state) == 0 })
	})
}

// isBackupStarted reports whether name has a manifest or data. Before a job has subtasks, only a copy of its cluster can have written those.
func isBackupStarted(ctx context.Context, collection backupformat.Collection, name string) (bool, error) {
	sizesByPath, err := collection.ListFiles(ctx, name+"/*")
	if err != nil || hasDataFile(sizesByPath) {
		return true, err
	}
	return hasManifest(ctx, collection, name)
}

func hasManifest(ctx context.Context, collection backupformat.Collection, name string) (bool, error) {
	sizesByPath, err := collection.ListFiles(ctx, backupformat.MakeManifestPath(name))
	return len(sizesByPath) > 0, err
}

// sequence is the other backups under a URL.
type sequence struct {
	// finishedNames ascend.
	finishedNames []string
	// lastUnfinishedName may yet become a full backup.
	lastUnfinishedName string
	// lastName is the greatest name that a job has chosen.
	lastName string
}

// joinSequence writes the marker of name, and then lists the others. Of two concurrent callers, at least one thus sees the other.
func joinSequence(ctx context.Context, collection backupformat.Collection, name string) (others sequence, err error) {
	if err := collection.WriteFile(ctx, backupformat.MakeMarkerPath(name), []byte(name)); err != nil {
		return others, fmt.Errorf("write %w", err)
	}
	// A marker is deleted after its manifest is written, so the markers are listed first.
	markedNames, err := collection.ListMarkedNames(ctx)
	if err != nil {
		return others, err
	}
	if others.finishedNames, err = collection.ListNames(ctx); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return others, fmt.Errorf("list the backups: %w", err)
	}
	for _, other := range slices.Concat(markedNames, others.finishedNames) {
		if other == name || backupformat.ParseName(other) == 0 {
			continue
		}
		others.lastName = max(others.lastName, other)
		if _, isFinished := slices.BinarySearch(others.finishedNames, other); !isFinished {
			others.lastUnfinishedName = max(others.lastUnfinishedName, other)
		}
	}
	return others, nil
}

// renameBackup chooses a name above lastName, also if the clock of another cluster is ahead.
func renameBackup(ctx context.Context, driver *owner.Driver, lastName string) error {
	timestamp, err := driver.KV.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	next := driver.Job.CloneVT()
	timestamp = max(timestamp, keys.AddDuration(backupformat.ParseName(lastName), time.Millisecond))
	next.GetBackup().Name = backupformat.MakeName(timestamp, uint32(driver.Runtime.Uint64()))
	return driver.WriteJob(ctx, next, nil)
}

// moveToEnd gives up a name that precedes lastName. Only the owner that has stored the new name deletes the marker of the old one.
func moveToEnd(ctx context.Context, driver *owner.Driver, lastName string) error {
	markerURL := getCollection(driver.Job).MakeURL(backupformat.MakeMarkerPath(driver.Job.GetBackup().Name))
	if err := renameBackup(ctx, driver, lastName); err != nil {
		return err
	}
	ctx, cancel := driver.Runtime.WithTimeout(ctx, deletionTimeout)
	defer cancel()
	// A marker that remains costs one backup that reuses nothing.
	_ = objectstore.DeleteObject(ctx, markerURL)
	return nil
}

// previousBackup is the base of an incremental backup. The zero value stands for none.
type previousBackup struct {
	name     string
	manifest *pb.BackupManifest
	// lastFullName is the oldest backup whose files may be reused.
	lastFullName string
}

func readPreviousBackup(ctx context.Context, collection backupformat.Collection, others sequence) (previous previousBackup, err error) {
	previous.lastFullName = others.lastUnfinishedName
	for _, name := range slices.Backward(others.finishedNames) {
		manifest, err := collection.ReadManifest(ctx, backupformat.MakeManifestPath(name))
		if err != nil && (previous.manifest == nil || !backupformat.IsPermanent(err)) {
			return previous, err
		}
		if previous.manifest == nil {
			previous.name, previous.manifest = name, manifest
		}
		// A backup with an unreadable manifest may be a full one.
		if manifest.GetPreviousName() == "" {
			previous.lastFullName = max(previous.lastFullName, name)
			break
		}
	}
	return previous, nil
}

// addExtents pairs the tables by name, or else by id. A wrong pair costs only space, because an extent is reused only for equal rows.
func (previous previousBackup) addExtents(plan *pb.BackupManifest) {
	tablesByName, tablesByID := map[[2]string]*pb.BackupTable{}, map[uint64]*pb.BackupTable{}
	for _, table := range previous.manifest.GetTables() {
		tablesByName[[2]string{table.Definition.Database, table.Definition.Name}], tablesByID[table.Definition.TableId] = table, table
		for _, extent := range table.Extents {
			if path.Dir(extent.FilePath) < previous.lastFullName {
				extent.Digest = nil
			}
		}
	}
	plan.PreviousName = previous.name
	for _, table := range plan.Tables {
		table.Extents = cmp.Or(tablesByName[[2]string{table.Definition.Database, table.Definition.Name}], tablesByID[table.Definition.TableId]).GetExtents()
	}
}
