package simulation

import (
	"bytes"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"rangefill/internal/encoding/keys"
)

const (
	// A store keeps a small file in Pebble, under inlineFilePrefix and its name.
	inlineFilePrefix = "\x20"
	// The name of a segment file starts with segmentNamePrefix. The others are runs.
	segmentNamePrefix = "0."
)

func (world *world) restoreDiskCopy(target *storeMachine) {
	target.disk, target.wasRestored = target.diskCopy, true
	world.statistics.OldDiskCount++
	world.logger.Debug("fault", "kind", "old disk", "target", target.name)
}

// damageDisk changes the disk of a store that has no process.
func (world *world) damageDisk(target *storeMachine) {
	kind := "flipped bit in the log"
	switch choice := world.random.IntN(20); {
	case world.config.DamagesOneFrameCopy || world.config.DamagesBothFrameCopies:
		target.crashProcess(true)
		world.damageLog(target, world.config.DamagesBothFrameCopies)
	case world.config.TruncatesLog:
		kind = "truncated log"
		target.crashProcess(true)
		world.truncateLog(target)
	case choice < 1:
		kind, target.disk = "empty disk", newDisk()
		world.statistics.EmptyDiskCount++
	case choice < 8:
		world.restoreDiskCopy(target)
		return
	case choice < 12:
		directory := drawElement(world.scheduler, []string{walDirectory, walDirectory, filesDirectory})
		old, parent := target.diskCopy.findInode(directory), target.disk.findInode(path.Dir(directory))
		if kind = "old " + directory; old != nil && parent != nil {
			parent.children[path.Base(directory)] = old
			parent.syncChanges()
			target.wasRestored = true
			world.statistics.OldDiskCount++
		}
	default:
		target.wasDamaged = true
		world.damageLog(target, true)
	}
	world.logger.Debug("fault", "kind", kind, "target", target.name)
}

// damageLog flips a bit in each file of the write-ahead log, and the same bit of the frame's other copy if damagesBothCopies.
func (world *world) damageLog(target *storeMachine, damagesBothCopies bool) {
	const blockBytes = 4096
	directory := target.disk.findInode(walDirectory)
	if directory == nil {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(directory.children)) {
		// The last frames matter most, since no other file holds their entries yet.
		file := directory.children[name]
		end, windowBytes, intact := min(file.lastWriteEnd, len(file.data)), 2*blockBytes, slices.Clone(file.data)
		if damagesBothCopies && !world.config.DamagesBothFrameCopies {
			windowBytes <<= world.random.IntN(6)
		}
		world.flipBit(file.data[max(end-windowBytes, 0):end])
		for offset := 0; damagesBothCopies && offset+blockBytes <= len(intact); offset += blockBytes {
			damagedBlock, intactBlock := file.data[offset:][:blockBytes], intact[offset:][:blockBytes]
			if bytes.Equal(damagedBlock, intactBlock) {
				continue
			}
			for block := range slices.Chunk(file.data, blockBytes) {
				if bytes.Equal(block, intactBlock) {
					copy(block, damagedBlock)
				}
			}
			break
		}
	}
}

// truncateLog cuts each file of the write-ahead log at an odd length, so inside a sector, near its last write.
func (world *world) truncateLog(target *storeMachine) {
	const maxRemovedBytes = 32 << 10
	directory := target.disk.findInode(walDirectory)
	if directory == nil {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(directory.children)) {
		file := directory.children[name]
		if end := min(file.lastWriteEnd, len(file.data)); end > 1 {
			file.data = file.data[:max(end-2-world.random.IntN(maxRemovedBytes), 0)|1]
			file.syncChanges()
			world.statistics.TruncatedFileCount++
		}
	}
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
	if len(names) == 0 || world.config.HasDeadStore {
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
