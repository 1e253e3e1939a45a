package pipeline

// A scan cuts each run into stripes of adjacent partitions. Stripe g of every run goes to group g of the stores, so a
// merge reads from only one group. One checkpoint names all stripes. See journal/striped-runs.md.

import (
	"context"
	"fmt"

	"rangefill/internal/jobs/runcopies"
	"rangefill/internal/jobs/sortrun"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// A stripe with over maxStripeShareFactor times its share of a run may go to any store. Such runs come from an index
// that correlates with the primary key, whose concurrent scans would all write to one group.
const maxStripeShareFactor = 3

// stripeWriter uploads the stripes of one run concurrently.
type stripeWriter struct {
	task                      *execution
	name                      string
	partitionsPerSlice        uint32
	stripeCount, stripeLength int
	rotation                  uint64
	uploads                   *concurrency.Group
	ctx                       context.Context
	cancel                    context.CancelFunc
	monitor                   *transferMonitor

	// parts and entryCount describe the started uploads.
	parts      []*pb.RunPart
	entryCount uint64
}

func (task *execution) newStripeWriter(ctx context.Context, name string, partitionsPerSlice uint32) *stripeWriter {
	writer, partitionCount := &stripeWriter{task: task, name: name, partitionsPerSlice: partitionsPerSlice, rotation: task.NextSequenceNumber()}, len(task.Plan.PartitionKeys)
	writer.stripeLength = (partitionCount-1)/max(int(task.Job.Plan.StripeCount), 1) + 1
	if partitionsPerSlice > 0 {
		// A combine reads all partitions of few runs.
		writer.stripeLength = partitionCount
	}
	writer.stripeCount = (partitionCount-1)/writer.stripeLength + 1
	ctx, writer.cancel = context.WithCancel(ctx)
	writer.uploads, writer.ctx = concurrency.NewGroup(ctx, task.Runtime, 0)
	writer.monitor = newTransferMonitor(task.Runtime, writer.stripeCount)
	return writer
}

// startUpload does not block. A stripe without entries gets no part.
func (writer *stripeWriter) startUpload(stripe sortrun.Stripe) {
	if stripe.RowCount == 0 {
		return
	}
	task, ctx := writer.task, writer.ctx
	upload := partUpload{
		part: &pb.RunPart{
			FileName: writer.name, PartitionsPerSlice: writer.partitionsPerSlice,
			FirstPartition: uint32(stripe.FirstPartition), EndPartition: uint32(min(stripe.FirstPartition+writer.stripeLength, len(task.Plan.PartitionKeys))),
		},
		data: stripe.Data, entryCount: stripe.RowCount, skipsClaimCheck: len(writer.parts) > 0,
	}
	if stripeIndex := stripe.FirstPartition / writer.stripeLength; writer.stripeCount > 1 {
		upload.part.FileName, upload.monitor = fmt.Sprintf("%s-%d", writer.name, stripeIndex), writer.monitor
		if stripe.RowCount*uint64(writer.stripeCount) <= maxStripeShareFactor*uint64(task.buffers.builder.Len()) {
			upload.placement.ReadGroup, upload.placement.IsHostSlow = runcopies.StoreGroup{Index: stripeIndex, Count: writer.stripeCount}, task.IsHostSlow
		}
	}
	upload.placement.Seed, upload.placement.Rotation = upload.part.FileName, writer.rotation
	writer.parts, writer.entryCount = append(writer.parts, upload.part), writer.entryCount+stripe.RowCount
	writePart := func() error {
		if err := faults.Reach(ctx, "worker.scan.before_write_run"); err != nil {
			return err
		}
		return task.writePart(ctx, upload)
	}
	writer.uploads.Go(func() error {
		if writer.stripeCount > 1 {
			// The sort staggers the stripes already.
			return writePart()
		}
		return task.Limits.Write.RunTransfer(ctx, task.Runtime, writePart)
	})
}

// cancelUploads returns once no upload uses the slot's buffers.
func (writer *stripeWriter) cancelUploads() {
	writer.cancel()
	_ = writer.uploads.Wait()
}
