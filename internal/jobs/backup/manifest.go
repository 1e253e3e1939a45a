package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"time"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/backupformat"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/platform/objectstore"
	"rangefill/internal/rpc/pb"
)

const (
	// deletionTimeout keeps an unreachable destination from delaying the end of a job.
	deletionTimeout     = 30 * time.Second
	deletionParallelism = 32
)

// finishBackup is JOB_STEP_SEAL.
func finishBackup(ctx context.Context, driver *owner.Driver) error {
	name := driver.Job.GetBackup().Name
	manifest, err := getCollection(driver.Job).ReadManifest(ctx, backupformat.MakeManifestPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		manifest, err = writeManifest(ctx, driver)
	}
	if err != nil {
		return err
	}
	if expected := driver.Job.GetBackup().Timestamp; manifest.Timestamp != expected {
		return backupformat.NewFailure("a copy of this cluster has written backup %s with timestamp=%d (expected %d); start the backup again", name, manifest.Timestamp, expected)
	}
	deleteUnusedFiles(ctx, driver, manifest)
	final, err := driver.MakeFinalRecord(ctx, pb.JobState_JOB_STATE_SUCCEEDED)
	if err != nil {
		return err
	}
	details := final.GetBackup()
	details.IsIncremental, details.TableCount, details.WrittenBytes = manifest.PreviousName != "", uint32(len(manifest.Tables)), backupformat.Summarize(name, manifest).WrittenBytes
	details.SnapshotUnixMicroseconds = manifest.SnapshotUnixMicroseconds
	queue.AddJobEvent(final, driver.Runtime.Now(), "phase", "wrote backup %s with %d new bytes", name, details.WrittenBytes)
	return driver.WriteJob(ctx, final, nil)
}

func writeManifest(ctx context.Context, driver *owner.Driver) (*pb.BackupManifest, error) {
	details, collection := driver.Job.GetBackup(), getCollection(driver.Job)
	manifest, err := collection.ReadManifest(ctx, makePlanPath(details.Name, details.Timestamp))
	if errors.Is(err, fs.ErrNotExist) {
		// A deposed owner may have written the manifest and deleted the plan meanwhile.
		return collection.ReadManifest(ctx, backupformat.MakeManifestPath(details.Name))
	}
	if err == nil {
		err = replaceExtents(ctx, driver, manifest)
	}
	if err != nil {
		return nil, err
	}
	missingExtents, err := findMissingExtents(ctx, collection, manifest)
	if err != nil {
		return nil, err
	}
	if len(missingExtents) > 0 {
		return nil, makeUnsharedFailure(driver.Job, driver.Name, fmt.Errorf("%s is missing or truncated", missingExtents[0].FilePath))
	}
	if err := faults.Reach(ctx, "owner.before_publish"); err != nil {
		return nil, err
	}
	err = collection.WriteManifest(ctx, backupformat.MakeManifestPath(details.Name), manifest)
	if errors.Is(err, fs.ErrExist) {
		// Only the stored manifest tells which files are unused.
		return collection.ReadManifest(ctx, backupformat.MakeManifestPath(details.Name))
	}
	return manifest, err
}

// replaceExtents turns the plan into the manifest. It fails for a deposed owner if the job has ended, whose checkpoints are then deleted.
func replaceExtents(ctx context.Context, driver *owner.Driver, plan *pb.BackupManifest) error {
	records, _, err := driver.Metadata.List(ctx, queue.MakeJobPartsPrefix(driver.JobID))
	if err != nil {
		return err
	}
	checkpoints := make([]*pb.BackupCheckpoint, len(records))
	for index, record := range records {
		if checkpoints[index] = new(pb.BackupCheckpoint); checkpoints[index].UnmarshalVT(record.Value) != nil {
			return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INTERNAL, "key %q holds no checkpoint", record.Key)
		}
	}
	slices.SortFunc(checkpoints, func(left, right *pb.BackupCheckpoint) int { return bytes.Compare(left.StartKey, right.StartKey) })
	for _, table := range plan.Tables {
		table.Extents, table.ExtentRowLimit = nil, 0
		for span := keys.MakeKeyspaceSpan(table.Definition.KeyspaceId); !span.IsEmpty(); checkpoints = checkpoints[1:] {
			if len(checkpoints) == 0 || !bytes.Equal(checkpoints[0].StartKey, span.StartKey) {
				return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INTERNAL, "the checkpoints have a gap or an overlap at key %x", span.StartKey)
			}
			table.Extents, span.StartKey = append(table.Extents, checkpoints[0].Extents...), checkpoints[0].EndKey
		}
	}
	return nil
}

// findMissingExtents returns the extents whose files are absent or too short.
func findMissingExtents(ctx context.Context, collection backupformat.Collection, manifest *pb.BackupManifest) (missing []*pb.BackupExtent, err error) {
	sizesByDirectory := map[string]map[string]uint64{}
	for _, table := range manifest.Tables {
		for _, extent := range table.Extents {
			directory := path.Dir(extent.FilePath)
			if sizesByDirectory[directory] == nil {
				if sizesByDirectory[directory], err = collection.ListFiles(ctx, directory+"/*"); err != nil {
					return nil, err
				}
			}
			if sizesByDirectory[directory][extent.FilePath] < extent.Offset+extent.SizeBytes {
				missing = append(missing, extent)
			}
		}
	}
	return missing, nil
}

// deleteUnusedFiles deletes the job's files that manifest, which is the stored one, does not name.
func deleteUnusedFiles(ctx context.Context, driver *owner.Driver, manifest *pb.BackupManifest) {
	deleteFiles(ctx, driver, func(_ context.Context, sizesByPath map[string]uint64) error {
		for _, table := range manifest.Tables {
			for _, extent := range table.Extents {
				delete(sizesByPath, extent.FilePath)
			}
		}
		return nil
	})
}

// deleteUnfinishedBackup takes the job's record for no proof that the backup is unfinished, because it may come from an old copy
// of the cluster. A finished backup has a manifest, unless its operator has deleted that, and no plan.
func deleteUnfinishedBackup(ctx context.Context, driver *owner.Driver) {
	deleteFiles(ctx, driver, func(ctx context.Context, sizesByPath map[string]uint64) error {
		details := driver.Job.GetBackup()
		isFinished, err := hasManifest(ctx, getCollection(driver.Job), details.Name)
		_, hasOwnPlan := sizesByPath[makePlanPath(details.Name, details.Timestamp)]
		if isFinished || !hasOwnPlan && hasDataFile(sizesByPath) {
			clear(sizesByPath)
		}
		return err
	})
}

func hasDataFile(sizesByPath map[string]uint64) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(sizesByPath)), func(filePath string) bool { return path.Ext(filePath) == dataSuffix })
}

// deleteFiles deletes the files of the job's directory that removeNeeded leaves, the plans and the marker last. A failure costs only space.
func deleteFiles(ctx context.Context, driver *owner.Driver, removeNeeded func(ctx context.Context, sizesByPath map[string]uint64) error) {
	ctx, cancel := driver.Runtime.WithTimeout(ctx, deletionTimeout)
	defer cancel()
	collection := getCollection(driver.Job)
	sizesByPath, err := collection.ListFiles(ctx, driver.Job.GetBackup().Name+"/*")
	markerPath := backupformat.MakeMarkerPath(driver.Job.GetBackup().Name)
	if err == nil {
		sizesByPath[markerPath] = 0
		err = removeNeeded(ctx, sizesByPath)
	}
	for _, isLast := range []bool{false, true} {
		if err != nil {
			break
		}
		group, ctx := concurrency.NewGroup(ctx, driver.Runtime, deletionParallelism)
		for _, filePath := range slices.Sorted(maps.Keys(sizesByPath)) {
			if (path.Ext(filePath) == planSuffix || filePath == markerPath) == isLast {
				group.Go(func() error { return objectstore.DeleteObject(ctx, collection.MakeURL(filePath)) })
			}
		}
		err = group.Wait()
	}
	if err != nil {
		driver.Logger.Warn("unused files of a backup remain", "error", err)
	}
}
