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
	deleteUnusedFiles(ctx, driver, manifest)
	final, err := driver.MakeFinalRecord(ctx, pb.JobState_JOB_STATE_SUCCEEDED)
	if err != nil {
		return err
	}
	details := final.GetBackup()
	details.IsIncremental, details.TableCount, details.WrittenBytes = manifest.PreviousName != "", uint32(len(manifest.Tables)), backupformat.Summarize(name, manifest).WrittenBytes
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
	return manifest, collection.WriteManifest(ctx, backupformat.MakeManifestPath(details.Name), manifest)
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

// deleteUnusedFiles deletes the job's files that manifest does not name. A failure costs only space.
func deleteUnusedFiles(ctx context.Context, driver *owner.Driver, manifest *pb.BackupManifest) {
	ctx, cancel := driver.Runtime.WithTimeout(ctx, deletionTimeout)
	defer cancel()
	collection := getCollection(driver.Job)
	sizesByPath, err := collection.ListFiles(ctx, driver.Job.GetBackup().Name+"/*")
	for _, table := range manifest.Tables {
		for _, extent := range table.Extents {
			delete(sizesByPath, extent.FilePath)
		}
	}
	group, ctx := concurrency.NewGroup(ctx, driver.Runtime, deletionParallelism)
	for _, filePath := range slices.Sorted(maps.Keys(sizesByPath)) {
		group.Go(func() error { return objectstore.DeleteObject(ctx, collection.MakeURL(filePath)) })
	}
	if err := errors.Join(err, group.Wait()); err != nil {
		driver.Logger.Warn("unused files of a backup remain", "error", err)
	}
}
