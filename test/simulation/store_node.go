package simulation

import (
	"context"
	"errors"
	"reflect"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"rangefill/internal/cluster/node"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store"
	"rangefill/internal/store/identity"
	"rangefill/internal/store/raftlog"
	"rangefill/internal/store/replica"
)

// The directories of a store.
const (
	dataDirectory     = "/data"
	databaseDirectory = "/data/store/pebble"
	walDirectory      = "/data/store/journal"
	filesDirectory    = "/data/store/files"
)

// storeMachine is the state of a store that outlives its processes.
type storeMachine struct {
	*machine
	disk *fileSystem
	// syncRecords is the shared memory, by store id.
	syncRecords map[uint64]*identity.SyncRecord
	// flushedRecords is the second device.
	flushedRecords map[uint64]*identity.SyncRecord
	// diskCopy is nil, or an earlier state of the disk.
	diskCopy *fileSystem
	// These say what has happened to the disk in the whole run.
	wasRestored, wasDamaged, hasLostPower bool
	// The counts of active faults.
	stallCount, fullCount int
}

// storeProcess implements store.Host.
type storeProcess struct {
	*nodeProcess
	syncRecords     map[uint64]*identity.SyncRecord
	waitForSync     func()
	isDiskConfirmed bool
	machine         *storeMachine
	// db and services are valid while the process's listener is open.
	db       *pebble.DB
	services store.Services
}

func (world *world) runStore(index int, process *nodeProcess) {
	if process.isCrashed {
		return // The disk already belongs to the next process.
	}
	machine := world.stores[index]
	machine.disk.waitForSync = func() {
		_ = process.sleep(context.Background(), world.drawDuration(100*time.Microsecond, world.config.MaxSyncDuration))
		for machine.stallCount > 0 && !process.isCrashed {
			_ = process.sleep(context.Background(), 100*time.Millisecond)
		}
	}
	machine.disk.isFull.Store(machine.fullCount > 0)
	err := store.Serve(process.context, store.Config{
		Options: store.Options{CacheBytes: 8 << 20}, Thresholds: world.config.Thresholds, OmitsDeletionFlushes: true,
		Node:   node.Config{Name: process.name, AdvertiseAddress: process.name, DataDirectory: dataDirectory, SyncRecordDirectory: world.config.SyncRecordDirectory},
		Logger: process.logger, Meta: process.meta, KV: process.kv, FS: machine.disk,
		Host: &storeProcess{nodeProcess: process, machine: machine, syncRecords: machine.syncRecords, waitForSync: machine.disk.waitForSync, isDiskConfirmed: machine.drawConfirmation()},
	})
	if err != nil && !process.isCrashed {
		world.reportViolation("%s has exited: %v", process.name, err)
	}
}

// OpenDatabase keeps Pebble from filling a memtable, which syncs its log at a point that depends on
// the random heights in its skip list. A 600 KiB batch gets a memtable of 1 MiB, and the flush
// of a memtable that is over half full doubles the size of all later ones.
func (process *storeProcess) OpenDatabase(directory string, options *pebble.Options) (_ *pebble.DB, err error) {
	options.MemTableSize, options.DisableTableStats = 2<<20, true
	options.Experimental.FileCacheShards, options.Logger = 1, quietLogger{options.Logger}
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	if process.db, err = pebble.Open(directory, options); err != nil {
		return nil, err
	}
	batch, unusedKey := process.db.NewBatch(), []byte(inlineFilePrefix+"unused")
	return process.db, errors.Join(batch.Set(unusedKey, make([]byte, 600<<10), nil), batch.Delete(unusedKey, nil), batch.Commit(pebble.NoSync), process.db.Flush())
}

// SyncDatabase takes the time of the sync first, because Pebble's goroutines cannot wait on the simulated clock.
func (process *storeProcess) SyncDatabase(db *pebble.DB) error {
	process.waitForSync()
	return raftlog.SyncPebble(db)
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func (process *storeProcess) MapSyncRecord(_ string, storeID uint64) *identity.SyncRecord {
	if process.syncRecords[storeID] == nil {
		process.syncRecords[storeID] = new(identity.SyncRecord)
	}
	return process.syncRecords[storeID]
}

func (process *storeProcess) FlushSyncRecord(*identity.SyncRecord) error {
	if process.waitForSync(); !process.isCrashed {
		process.machine.flushedRecords = copySyncRecords(process.syncRecords)
	}
	return nil
}

func copySyncRecords(records map[uint64]*identity.SyncRecord) map[uint64]*identity.SyncRecord {
	copies := map[uint64]*identity.SyncRecord{}
	for storeID, record := range records {
		copies[storeID] = new(identity.SyncRecord)
		reflect.ValueOf(copies[storeID]).Elem().Set(reflect.ValueOf(record).Elem())
	}
	return copies
}

// drawConfirmation models an operator who knows of restores but not of damage. It leaves out repeated damage
// to both copies of a frame together with a power loss, which can pass for a torn write.
func (machine *storeMachine) drawConfirmation() bool {
	world := machine.world
	return world.config.ConfirmsDisks && !machine.wasRestored && (!machine.wasDamaged || !machine.hasLostPower) && !world.drawFault(0.4)
}

func (process *storeProcess) TakeDiskConfirmation() bool { return process.isDiskConfirmed }

func (process *storeProcess) NewTransport() store.Transport {
	return &raftTransport{nodeProcess: process.nodeProcess}
}

func (process *storeProcess) Serve(ctx context.Context, services store.Services) error {
	opened := newListener(ctx, process.process)
	opened.store, process.services = process, services
	pb.RegisterRaftServer(opened, services.Transport.(*raftTransport))
	pb.RegisterRangeAdminServer(opened, replica.AdminServer{Manager: services.Manager})
	services.Data.Register(opened)
	opened.handlers.Go(func() {
		for process.sleep(ctx, process.world.drawDuration(0, process.world.config.MaxFlushInterval)) == nil {
			requireNoError(process.db.Flush())
		}
	})
	opened.handlers.Go(func() {
		for process.sleep(ctx, appliedCheckInterval) == nil && !process.isCrashed {
			process.checkAppliedEntries()
		}
	})
	process.world.serveRequests(opened)
	return nil
}

func (process *storeProcess) ReportProblem(string) {}
func (process *storeProcess) MarkReady()           {}

// logReplicas logs the state of every replica.
func (world *world) logReplicas() {
	for _, machine := range world.stores {
		if serving := machine.findServingProcess(); serving != nil {
			serving.Go(func() {
				statuses, _ := serving.services.Manager.ListReplicaStatuses(serving.context)
				for _, status := range statuses {
					serving.logger.Debug("replica", "status", status)
				}
			})
		}
	}
	world.runUntil(world.now, world.stepCount+stepLimit, func() bool { return false })
}

// findServingProcess returns nil unless the store accepts requests.
func (machine *storeMachine) findServingProcess() *storeProcess {
	if opened := machine.world.listeners[machine.name]; opened.isOpen() {
		return opened.store
	}
	return nil
}

// crashProcess ends the process, if any, and gives the next one its own copy of what survives. A
// power loss also tears the unsynced writes and clears the shared memory.
func (machine *storeMachine) crashProcess(isPowerLoss bool) {
	world := machine.world
	if serving := machine.findServingProcess(); serving != nil && world.drawChance(0.3) {
		// Pebble's unsynced writes happen to have reached the disk.
		requireNoError(serving.db.LogData(nil, pebble.Sync))
	}
	if machine.current != nil {
		machine.killProcess()
	}
	machine.disk, machine.syncRecords = machine.disk.copyFiles(), copySyncRecords(machine.syncRecords)
	if isPowerLoss {
		machine.hasLostPower = true
		machine.syncRecords = copySyncRecords(machine.flushedRecords)
		world.statistics.TornWriteCount += machine.disk.loseUnsyncedWrites(world.random)
	}
}
