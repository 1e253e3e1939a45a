package simulation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/rpc/pb"
)

// delayIngest runs after a store has read a claim, and may hold the ingest until that claim has ended.
// The ingest then gets different entries, because identical bytes would hide a leak.
func (world *world) delayIngest(ctx context.Context, store *process) {
	handled, _ := ctx.Value(callKey{}).(*call)
	if handled == nil {
		return
	}
	request, isIngest := handled.request.(*pb.IngestRequest)
	if !isIngest || !world.isClaimLive(request.Claim) || !world.drawFault(world.config.LateIngestProbability) {
		return
	}
	handled.cancelHandler = func() {}
	world.lateIngestCount++
	defer world.callAfter(pollInterval, func() { world.lateIngestCount-- })
	if world.drawChance(0.5) {
		_ = world.metadata.RevokeLease(ctx, world.getEntry(request.Claim.Key).Lease)
	}
	if store.sleep(ctx, world.drawScaledDuration(maxLongDelay)+world.drawScaledDuration(maxLongDelay)) != nil || world.isClaimLive(request.Claim) {
		return
	}
	stores, _ := world.client.meta.GetStores(ctx)
	index := slices.IndexFunc(stores, func(listed *pb.StoreAddress) bool { return listed.Name == store.name && !listed.IsLost })
	for _, ingest := range request.Ingests {
		entry := world.makeZombieEntry(ingest.Segment.Span)
		if ingest.Segment.File = nil; entry == nil || index < 0 {
			continue
		}
		var writer segment.Writer
		requireNoError(writer.Add(entry, nil))
		data := writer.Finish()
		ingest.Segment.File = &pb.FileReference{Name: fmt.Sprintf("zombie-%x", entry), SizeBytes: uint64(len(data)), Checksum: segment.Checksum(data)}
		_, _ = world.client.transport.PutFile(ctx, stores[index].StoreId, &pb.PutFileRequest{File: ingest.Segment.File, Data: data}, time.Second)
	}
	world.statistics.ZombieIngestCount++
}

// makeZombieEntry returns an entry within span for a row that never exists, or nil if it finds none.
func (world *world) makeZombieEntry(span *pb.Span) []byte {
	encoder := world.encoders[keys.GetKeyspaceID(span.StartKey)]
	for attemptCount := 0; encoder != nil && attemptCount < 50; attemptCount++ {
		fields := make(row, len(world.table.Columns))
		fields[idColumn], fields[customerColumn] = encodeInteger(-1), encodeInteger(world.random.IntN(customerCount))
		fields[codeColumn] = encodeInteger(world.random.IntN(int(world.lastCode) + 1))
		if entry := world.makeEntry(encoder.Descriptor, fields); span.ContainsKey(entry) {
			return entry
		}
	}
	return nil
}
