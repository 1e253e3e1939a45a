package store

import (
	"context"
	"log/slog"
	"time"

	"rangefill/internal/cluster/node"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/identity"
	"rangefill/internal/store/raftlog"
	"rangefill/internal/store/replica"
)

const (
	// walDirectoryName is part of the format of the data directory.
	walDirectoryName          = "journal"
	registrationRetryInterval = time.Second
)

func (store *storeNode) registerDisk(ctx context.Context) (err error) {
	var flushSyncRecord func(*identity.SyncRecord) error
	if store.Node.SyncRecordDirectory != "" {
		flushSyncRecord = store.Host.FlushSyncRecord
	}
	store.identity, err = identity.Open(ctx, identity.Config{
		Runtime: store.runtime, ProcessID: store.Meta.GetProcessID(), Register: store.registerUntilAdmitted, MapSyncRecord: store.Host.MapSyncRecord,
		IsDiskConfirmed: store.Host.TakeDiskConfirmation(), Gate: store.Meta.Gate, FlushSyncRecord: flushSyncRecord,
		WAL: raftlog.WALConfig{
			SyncDB: store.Host.SyncDatabase, IsDiskFull: store.diskSpace.isFull.Load,
			FS: store.diskSpace, Directory: store.FS.PathJoin(store.directory, walDirectoryName), DB: store.db, Random: store.runtime, MaxFileBytes: store.WALFileBytes,
		},
	})
	if err != nil {
		return err
	}
	logger, proof := store.Logger, store.identity.Proof
	if damage := store.identity.WAL.GetDamage(); damage != nil {
		logger.Error("the write-ahead log is damaged; the replicas recover from their peers", slog.Any("error", damage))
	}
	logger.Info("registered the disk", slog.Bool("is_proved_complete", proof.IsStateComplete), slog.String("reason", proof.Reason),
		slog.Any("fenced_store_ids", proof.FencedStoreIDs))
	return nil
}

func (store *storeNode) registerUntilAdmitted(ctx context.Context, request *pb.RegisterStoreRequest) (*pb.RegisterStoreResponse, error) {
	request.Name, request.Address, request.Zone = store.Node.Name, store.Node.AdvertiseAddress, store.Node.Zone
	for {
		request.IsDatabaseDamaged = store.damage.isFound.Load()
		response, err := store.Meta.RegisterStore(ctx, request)
		if response.GetIsNodeRemoved() && !store.Node.IsRejoinRequested() {
			return nil, node.ErrRemoved
		}
		if store.Host.ReportProblem(response.GetRefusal()); response.GetRefusal() == "" {
			return response, err
		}
		if err := concurrency.Sleep(ctx, store.runtime, registrationRetryInterval); err != nil {
			return nil, err
		}
	}
}

// fencedTransport drops the batches to fenced peers. A snapshot may pass, since it holds only committed state.
type fencedTransport struct {
	replica.Transport
	fences *identity.Fences
}

// Send implements replica.Transport.
func (transport fencedTransport) Send(batch *pb.RaftBatch) {
	if transport.fences.AdmitBatch(batch) {
		transport.Transport.Send(batch)
	}
}
