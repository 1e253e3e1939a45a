package backupformat

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"path"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// Summary describes one backup.
type Summary struct {
	Name         string    `json:"name"`
	SnapshotTime time.Time `json:"snapshot_time"`
	// PreviousName is empty for a full backup.
	PreviousName string   `json:"previous_name"`
	Tables       []string `json:"tables"`
	RowCount     uint64   `json:"row_count"`
	// SizeBytes covers all its data, and WrittenBytes the part that no earlier backup holds.
	SizeBytes    uint64 `json:"size_bytes"`
	WrittenBytes uint64 `json:"written_bytes"`
	// Errors names each file that is missing or damaged.
	Errors []string `json:"errors"`
}

// GetSnapshotTime takes the fields of a manifest or a job. It returns the millisecond of the snapshot in UTC.
func GetSnapshotTime(timestamp uint64, unixMicroseconds int64) time.Time {
	if unixMicroseconds == 0 {
		return keys.GetWallTime(timestamp).UTC()
	}
	return time.UnixMicro(unixMicroseconds).Truncate(time.Millisecond).UTC()
}

// Summarize describes the backup with a manifest.
func Summarize(name string, manifest *pb.BackupManifest) Summary {
	summary := Summary{
		Name: name, SnapshotTime: GetSnapshotTime(manifest.Timestamp, manifest.SnapshotUnixMicroseconds), PreviousName: manifest.PreviousName, Tables: []string{}, Errors: []string{},
	}
	for _, table := range manifest.Tables {
		summary.Tables = append(summary.Tables, table.Definition.GetDatabase()+"."+table.Definition.GetName())
		for _, extent := range table.Extents {
			summary.RowCount, summary.SizeBytes = summary.RowCount+extent.RowCount, summary.SizeBytes+extent.SizeBytes
			if path.Dir(extent.FilePath) == name {
				summary.WrittenBytes += extent.SizeBytes
			}
		}
	}
	return summary
}

// ListBackups reads only the manifests, oldest first.
func (collection Collection) ListBackups(ctx context.Context) (summaries []Summary, err error) {
	names, err := collection.ListNames(ctx)
	for _, name := range names {
		if manifest, err := collection.ReadManifest(ctx, MakeManifestPath(name)); err != nil {
			summaries = append(summaries, Summary{Name: name, Tables: []string{}, Errors: []string{err.Error()}})
		} else {
			summaries = append(summaries, Summarize(name, manifest))
		}
	}
	return summaries, err
}

// VerifyBackup decodes every row of a backup, or of the newest if name is empty.
func (collection Collection) VerifyBackup(ctx context.Context, name string) (Summary, error) {
	name, err := collection.ResolveName(ctx, name)
	if err != nil {
		return Summary{}, err
	}
	manifest, err := collection.ReadManifest(ctx, MakeManifestPath(name))
	if err != nil {
		return Summary{}, err
	}
	var extents []*pb.BackupExtent
	for _, table := range manifest.Tables {
		extents = append(extents, table.Extents...)
	}
	failures := make([]error, len(extents))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, extent := range extents {
		group.Go(func() error {
			if failures[index] = ctx.Err(); failures[index] == nil {
				failures[index] = collection.verifyExtent(ctx, extent)
			}
			if IsPermanent(failures[index]) {
				return nil
			}
			return failures[index]
		})
	}
	err = group.Wait()
	summary, isReported := Summarize(name, manifest), map[string]bool{}
	for index, failure := range failures {
		if filePath := extents[index].FilePath; failure != nil && !isReported[filePath] {
			summary.Errors, isReported[filePath] = append(summary.Errors, failure.Error()), true
		}
	}
	return summary, err
}

func (collection Collection) verifyExtent(ctx context.Context, extent *pb.BackupExtent) error {
	reader, err := collection.OpenExtent(ctx, extent)
	if err != nil {
		return err
	}
	var rows block.Rows
	var canonical []byte
	digest := sha256.New()
	for err = reader.ReadBlock(&rows); err == nil; err = reader.ReadBlock(&rows) {
		canonical = canonical[:0]
		for row := range rows.Len() {
			canonical = appendCanonicalRow(canonical, &rows, row)
		}
		digest.Write(canonical)
	}
	if err != io.EOF {
		return err
	}
	if !bytes.Equal(digest.Sum(nil), extent.Digest) {
		return reader.reportDamage(fmt.Errorf("the rows at offset %d do not match their SHA-256", extent.Offset))
	}
	return nil
}
