package simulation

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"rangefill/internal/keys"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/segment"
)

const (
	// A store keeps a small file in Pebble, under inlineFilePrefix and its name.
	inlineFilePrefix = "\x20"
	// The name of a segment file starts with segmentNamePrefix. The others are runs.
	segmentNamePrefix = "0."
)

func (world *world) injectStoreFault() {
	target := drawElement(world.scheduler, world.stores)
	world.mayLoseRuns = true
	switch choice := world.random.IntN(20); {
	case target.current == nil:
	case choice < 5:
		world.crashStore(target, false)
	case choice < 10:
		world.crashStore(target, true)
	case choice < 11:
		world.cutPowerOfAllStores()
	case choice < 14:
		world.stopProcess(target.machine)
	case choice < 17:
		world.healLater("pause", target.name, target.current.pauseTasks())
	case choice < 19:
		target.stallCount++
		world.healLater("stalled disk", target.name, func() { target.stallCount-- })
	default:
		changeFullCount := func(change int) {
			target.fullCount += change
			target.disk.isFull.Store(target.fullCount > 0)
		}
		changeFullCount(1)
		world.wasDiskFull = true
		world.healLater("full disk", target.name, func() { changeFullCount(-1) })
	}
}

func (world *world) crashStore(target *storeMachine, isPowerLoss bool) {
	world.statistics.RestartCount++
	world.mayLoseRuns = true
	release := target.holdDown()
	if target.crashProcess(isPowerLoss); !isPowerLoss {
		world.healLater("kill", target.name, release)
		return
	}
	// A machine without power does not refuse connections either.
	reconnect := world.blockLinks(world.listStoreNames(), []string{target.name}, false)
	world.healLater("power loss", target.name, func() {
		reconnect()
		release()
	})
}

func (world *world) cutPowerOfAllStores() {
	for _, target := range world.stores {
		world.crashStore(target, true)
	}
}

// injectDiskLoss makes the first store forget synced data. The fault is most dangerous when the data has
// few other copies, so a random store is cut off until then, and another may fail at the same moment.
func (world *world) injectDiskLoss() {
	target, isolatedName := world.stores[0], drawElement(world.scheduler, world.stores).name
	isolationDuration := world.drawDuration(0, 3*time.Second)
	lossDelay := isolationDuration + drawElement(world.scheduler, []time.Duration{0, world.drawDuration(0, time.Second)})
	world.injectAfter(world.drawDuration(0, lossDelay), func() { target.diskCopy = target.disk.copyFiles() })
	world.injectAfter(lossDelay, func() {
		world.crashStore(target, world.drawChance(0.3))
		world.damageDisk(target)
		if other := drawElement(world.scheduler, world.stores[1:]); world.drawChance(0.7) {
			world.crashStore(other, world.drawChance(0.3))
		}
	})
	world.mayLoseRuns = true
	world.healAfter(isolationDuration, "isolation", isolatedName, world.blockLinks([]string{isolatedName}, world.listStoreNames(), true))
	if world.drawChance(0.5) {
		// Meta then cannot tell the copy from the current disk.
		world.healAfter(lossDelay, "cut from meta", target.name, world.blockLinks([]string{target.name}, listNames(world.metas), true))
	}
}

// damageDisk changes the disk of a store that has no process.
func (world *world) damageDisk(target *storeMachine) {
	kind := "flipped bit in the log"
	switch choice := world.random.IntN(20); {
	case choice < 1:
		kind, target.disk, target.diskCopy = "empty disk", newDisk(), nil
		world.statistics.EmptyDiskCount++
	case choice < 9 && target.diskCopy != nil:
		kind, target.disk = "old disk", target.diskCopy.copyFiles()
		world.statistics.OldDiskCount++
	case choice < 12 && target.diskCopy != nil:
		directory := drawElement(world.scheduler, []string{walDirectory, walDirectory, filesDirectory})
		old, parent := target.diskCopy.copyFiles().findInode(directory), target.disk.findInode(path.Dir(directory))
		if kind = "old " + directory; old != nil && parent != nil {
			parent.children[path.Base(directory)] = old
			parent.syncChanges()
			world.statistics.OldDiskCount++
		}
	default:
		if directory := target.disk.findInode(walDirectory); directory != nil {
			for _, name := range slices.Sorted(maps.Keys(directory.children)) {
				world.flipBit(directory.children[name].data)
			}
		}
	}
	world.logger.Debug("fault", "kind", kind, "target", target.name)
}

// flipBit avoids the zeros that pad most of a log.
func (world *world) flipBit(data []byte) {
	if len(data) == 0 {
		return
	}
	offset := world.random.IntN(len(data))
	for attemptCount := 0; data[offset] == 0 && attemptCount < 100; attemptCount++ {
		offset = world.random.IntN(len(data))
	}
	data[offset] ^= 1 << world.random.IntN(8)
	world.statistics.FlippedBitCount++
}

// damageFile flips a bit in a segment of the first store, or in any copies of a run.
func (world *world) damageFile() {
	source := drawElement(world.scheduler, world.stores)
	names := source.listFiles()
	if len(names) == 0 {
		return
	}
	name, holders := drawElement(world.scheduler, names), world.stores
	if strings.HasPrefix(name, segmentNamePrefix) {
		holders = holders[:1]
	}
	for _, holder := range holders {
		if !slices.Contains(holder.listFiles(), name) || world.drawChance(0.2) {
			continue
		}
		world.logger.Debug("fault", "kind", "damaged file", "target", holder.name, "name", name)
		serving := holder.findServingProcess()
		if value, closer, err := serving.db.Get([]byte(inlineFilePrefix + name)); err == nil {
			value = bytes.Clone(value)
			world.flipBit(value)
			requireNoError(closer.Close())
			requireNoError(serving.db.Set([]byte(inlineFilePrefix+name), value, pebble.NoSync))
		} else {
			requireNoError(holder.disk.useInode(path.Join(filesDirectory, name), func(found *inode) { world.flipBit(found.data) }))
		}
		serving.services.Data.EmptyFileCache()
		world.mayLoseRuns = true
	}
}

// listFiles returns the names of the segments and runs of a serving store.
func (machine *storeMachine) listFiles() []string {
	serving := machine.findServingProcess()
	if serving == nil {
		return nil
	}
	names := slices.DeleteFunc(mustSucceed(machine.disk.List(filesDirectory)), func(name string) bool { return strings.HasPrefix(name, "temporary.") })
	iterator := mustSucceed(serving.db.NewIter(&pebble.IterOptions{LowerBound: []byte(inlineFilePrefix), UpperBound: keys.MakePrefixEnd([]byte(inlineFilePrefix))}))
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		names = append(names, string(iterator.Key()[len(inlineFilePrefix):]))
	}
	requireNoError(iterator.Close())
	return names
}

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
