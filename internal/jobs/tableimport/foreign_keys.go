package tableimport

import (
	"cmp"
	"context"
	"encoding/binary"
	"time"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/schemachange"
	"rangefill/internal/rpc/pb"
)

const checkpointInterval = time.Second

// checkpoint says that the imported rows below nextKey have their parents while the table stays offline.
type checkpoint struct {
	// offlineRevision is a result of catalog.Catalog.GetReplacementRevision.
	offlineRevision int64
	nextKey         []byte
}

func makeCheckpointKey(jobID uint64) string {
	return queue.MakeInputPrefix(jobID) + "foreign-key-checkpoint"
}

// readCheckpoint returns the zero value unless table has been offline since the stored one.
func readCheckpoint(ctx context.Context, driver *owner.Driver, table catalog.Table) (checkpoint, error) {
	const revisionBytes = 8
	entry, err := driver.Metadata.Get(ctx, makeCheckpointKey(driver.JobID))
	if err != nil || len(entry.Value) < revisionBytes {
		return checkpoint{}, err
	}
	offlineRevision, err := driver.Catalog.GetReplacementRevision(ctx, table)
	if err != nil || offlineRevision != int64(binary.BigEndian.Uint64(entry.Value)) {
		return checkpoint{}, err
	}
	return checkpoint{offlineRevision, entry.Value[revisionBytes:]}, nil
}

// writeCheckpoint may fail, which costs only work. The job's record cannot hold it, because the publication is conditional on that.
func writeCheckpoint(ctx context.Context, driver *owner.Driver, next checkpoint) {
	ctx, cancel := driver.Runtime.WithTimeout(ctx, replacementLeaseTTL)
	defer cancel()
	value := append(binary.BigEndian.AppendUint64(nil, uint64(next.offlineRevision)), next.nextKey...)
	job, err := driver.Metadata.Get(ctx, queue.MakeJobKey(driver.JobID))
	if err == nil && job.Exists() {
		_, _ = driver.Metadata.Commit(ctx, []metakv.Condition{metakv.RequireCreatedAt(job.Key, job.CreateRevision)}, metakv.Put(makeCheckpointKey(driver.JobID), value))
	}
}

// checkForeignKeys reads the imported rows. The table is offline, so no parent row can be removed until it is published,
// and each part of the rows may be checked at its own timestamp, and by any owner.
func checkForeignKeys(ctx context.Context, driver *owner.Driver, offline catalog.Table) error {
	target := makeTargetTable(driver.Job)
	if len(target.ForeignKeys) == 0 {
		return nil
	}
	codec, err := rowcodec.NewTable(target)
	if err != nil {
		return err
	}
	var columnIndexes []uint32
	for _, key := range target.ForeignKeys {
		for _, name := range key.ColumnNames {
			columnIndexes = append(columnIndexes, uint32(target.FindColumn(name)))
		}
	}
	projection, columns := codec.NewProjection(columnIndexes), make([]*block.Vector, len(target.Columns))
	var validator *schemachange.ForeignKeyValidator
	checkRows := func(stored *block.Rows) error {
		rows, err := projection.DecodeColumns(stored)
		if err != nil {
			return err
		}
		for position, columnIndex := range columnIndexes {
			columns[columnIndex] = &rows.Fields[position]
		}
		return validator.CheckRows(ctx, &rows.Keys, columns)
	}
	options := kvclient.ScanOptions{
		Span: keys.MakeKeyspaceSpan(target.KeyspaceId), FieldIndexes: projection.FieldIndexes, RowLimit: driver.Job.Plan.CheckpointRowLimit, Duration: checkpointInterval,
	}
	previous, err := readCheckpoint(ctx, driver, offline)
	if err != nil {
		return err
	}
	if len(previous.nextKey) > 0 {
		options.Span.StartKey = previous.nextKey
	}
	for !options.Span.IsEmpty() {
		if validator, err = schemachange.NewForeignKeyValidator(ctx, driver.Metadata, driver.KV, codec, codec, target.ForeignKeys); err != nil {
			return err
		}
		dueUptime := driver.Runtime.GetUptime() + checkpointInterval
		nextKey, _, err := validator.ScanRows(ctx, driver.KV, options, new(block.Rows), func() bool { return driver.Runtime.GetUptime() >= dueUptime }, checkRows)
		if err != nil {
			return err
		}
		options.Span = &pb.Span{StartKey: nextKey, EndKey: options.Span.EndKey}
		writeCheckpoint(ctx, driver, checkpoint{cmp.Or(previous.offlineRevision, offline.Revision), nextKey})
	}
	return nil
}
