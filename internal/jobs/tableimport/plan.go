package tableimport

import (
	"bytes"
	"cmp"
	"context"
	"sync"
	"time"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/block"
	"rangefill/internal/jobs/csvinput"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/pipeline"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/jobs/sortrun"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// A sample consists of excerpts of equal size, which are spread evenly over the input.
const (
	rowsPerExcerpt                   = 16
	minExcerptCount, maxExcerptCount = 16, 8192
	firstExcerptBytes                = 1 << 10
	// maxSampleReadBytes limits the number of excerpts if rows are large.
	maxSampleReadBytes = 1 << 30
	excerptParallelism = 32
	excerptTimeout     = 5 * time.Minute
)

// makeTargetTable returns the table of a planned job with its new keyspaces.
func makeTargetTable(job *pb.Job) *pb.Table {
	table, keyspaceIDs := catalog.CopyWithCurrentEncodings(job.GetImport().Table), job.GetImport().KeyspaceIds
	table.KeyspaceId = keyspaceIDs[0]
	for position, index := range table.Indexes {
		index.KeyspaceId = keyspaceIDs[position+1]
	}
	return table
}

func newSchema(table *pb.Table) (*csvinput.Schema, error) {
	schema, err := csvinput.NewSchema(table)
	if err != nil {
		return nil, pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INTERNAL, "table %s: %v", table.Name, err)
	}
	return schema, nil
}

// planPipeline samples the input and creates the keyspaces, which belong to the job from then on.
func (kind *Kind) planPipeline(ctx context.Context, driver *owner.Driver, input *jobInput, boundaries []csvinput.Boundary) error {
	if err := faults.Reach(ctx, "owner.before_plan"); err != nil {
		return err
	}
	table := catalog.CopyWithCurrentEncodings(driver.Job.GetImport().Table)
	schema, err := newSchema(table)
	if err != nil {
		return err
	}
	sampler := &inputSampler{runtime: driver.Runtime, largeRowSlots: kind.largeRowSlots, input: input, table: table, schema: schema, boundaries: boundaries}
	var layout *sizing.Layout
	err = driver.RunWithWaitReason(ctx, "sampling the files", func() (err error) {
		layout, err = kind.planner.ChooseLayout(ctx, driver, sampler)
		return err
	})
	if err != nil {
		return err
	}
	// The planner cuts at prefixes, but a scan needs the line and row counts of a whole position.
	for index, prefix := range layout.ScanKeys {
		position, _ := layout.Sample.Positions.Search(prefix)
		layout.ScanKeys[index] = bytes.Clone(layout.Sample.Positions.At(position))
	}
	return pipeline.CreateTargets(ctx, driver, layout, func(plan *queue.Plan, operations []metakv.Operation) error {
		conditions, detachments, err := pipeline.DetachKeyspaces(ctx, driver, plan.ListKeyspaceIDs()...)
		if err != nil {
			return err
		}
		next := driver.Job.CloneVT()
		next.Step, next.Plan, next.GetImport().KeyspaceIds = pb.JobStep_JOB_STEP_CREATE_SUBTASKS, layout.Plan, plan.ListKeyspaceIDs()
		queue.AddJobEvent(next, driver.Runtime.Now(), "phase", "planned about %d rows in %d partitions", next.Plan.EstimatedRowCount, len(plan.PartitionKeys))
		return driver.WriteJob(ctx, next, conditions, append(operations, detachments...)...)
	})
}

// inputSampler implements sizing.Sampler. Its positions are the boundaries, which divide the input by bytes.
type inputSampler struct {
	runtime       concurrency.Runtime
	largeRowSlots *concurrency.Semaphore
	input         *jobInput
	table         *pb.Table
	schema        *csvinput.Schema
	boundaries    []csvinput.Boundary
	// rowBytes is the mean stored size of a row in the previous sample, or 0.
	rowBytes float64
}

// SampleRows implements sizing.Sampler.
func (sampler *inputSampler) SampleRows(ctx context.Context, rowCount, maxBytes uint64) (*sizing.Sample, error) {
	sorters := make([]sortrun.Sorter, len(sampler.table.Indexes)+1)
	var mutex sync.Mutex
	var storedBytes float64
	var omittedBytes uint64
	err := sampler.visitExcerpts(ctx, rowCount, maxBytes, func(excerpt *csvinput.RowSample) {
		mutex.Lock()
		defer mutex.Unlock()
		for target := range sorters {
			sorters[target].Add(&excerpt.Records[target])
		}
		storedBytes, omittedBytes = storedBytes+excerpt.StoredBytes, omittedBytes+excerpt.OmittedBytes
	})
	if err != nil {
		return nil, err
	}
	sample := &sizing.Sample{SourceBytes: uint64(sampler.input.GetSizeBytes()), ReadBytesPerRow: 1, Positions: &block.Vector{}, GetKey: sampler.schema.GetKey}
	if sampledCount := sorters[0].Len(); sampledCount > 0 {
		sampler.rowBytes = storedBytes / float64(sampledCount)
		sample.SourceRowCount, sample.OmittedBytesPerRow = uint64(float64(sample.SourceBytes)/sampler.rowBytes), omittedBytes/uint64(sampledCount)
		sample.ReadBytesPerRow += uint64(sampler.rowBytes)
	}
	sample.ShardCounts = []uint32{sampler.table.ShardCount}
	for _, index := range sampler.table.Indexes {
		sample.ShardCounts = append(sample.ShardCounts, index.ShardCount)
	}
	for _, boundary := range sampler.boundaries[:len(sampler.boundaries)-1] {
		sample.Positions.Append(boundary.EncodeKey())
	}
	for target := range sorters {
		sample.Records = append(sample.Records, sizing.CollectSorted(&sorters[target]))
	}
	return sample, nil
}

// visitExcerpts calls visit concurrently. The excerpts between two boundaries are read as one, from the first.
func (sampler *inputSampler) visitExcerpts(ctx context.Context, rowCount, maxBytes uint64, visit func(*csvinput.RowSample)) error {
	excerptCount := max(min(int64(rowCount/rowsPerExcerpt), maxExcerptCount, int64(maxSampleReadBytes/(sampler.rowBytes+1))), minExcerptCount)
	excerptBytes := cmp.Or(float64(rowCount)*sampler.rowBytes/float64(excerptCount), firstExcerptBytes)
	sizeBytes := max(sampler.input.GetSizeBytes(), 1)
	group, ctx := concurrency.NewGroup(ctx, sampler.runtime, excerptParallelism)
	for index, end := range sampler.boundaries[1:] {
		start := sampler.boundaries[index]
		count := end.PrecedingBytes*excerptCount/sizeBytes - start.PrecedingBytes*excerptCount/sizeBytes
		if count == 0 {
			continue
		}
		group.Go(func() error {
			ctx, cancel := sampler.runtime.WithTimeout(ctx, excerptTimeout)
			defer cancel()
			encoder, permit := sampler.input.NewEncoder(sampler.schema), &largeRowPermit{slots: sampler.largeRowSlots}
			defer permit.releaseSlot()
			defer encoder.Close()
			encoder.OnLargeRecord = permit.acquireSlot
			excerpt, err := encoder.SampleRows(ctx, start.Position, end.Position, float64(count)*excerptBytes, int(int64(maxBytes)*count/excerptCount))
			if err == nil {
				visit(excerpt)
			}
			return err
		})
	}
	return group.Wait()
}
