package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime/debug"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/node"
	"rangefill/internal/platform/bulklimit"
	"rangefill/internal/platform/faults"
	"rangefill/internal/platform/poller"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/identity"
	"rangefill/internal/store/raftlog"
	"rangefill/internal/store/rafttransport"
	"rangefill/internal/store/replica"
)

// processHost is the Host of a real process.
type processHost struct {
	*node.Environment
	limits *bulklimit.Limits
	// syncRecords holds the mappings by store id, for a store that registers again.
	syncRecords map[uint64]*identity.SyncRecord
	// isListening is closed by markListening, once the store has opened its port.
	isListening   chan struct{}
	markListening func()
}

// Run is Serve in a real process.
func Run(ctx context.Context, environment *node.Environment, options Options) error {
	isListening := make(chan struct{})
	host := processHost{environment, environment.StartBulkLimits(ctx), map[uint64]*identity.SyncRecord{}, isListening, sync.OnceFunc(func() { close(isListening) })}
	// The port is only tested here. Until the store serves, a refused connection makes clients
	// fail over faster than an unanswered one.
	listener, err := host.openListener(ctx)
	if err != nil {
		return err
	}
	_ = listener.Close()
	availableBytes := node.GetAvailableMemoryBytes()
	options.CacheBytes = cmp.Or(options.CacheBytes, min(defaultCacheBytes, availableBytes/8))
	if os.Getenv("GOMEMLIMIT") == "" {
		// Without a soft limit, garbage grows to the size of the live heap. The rest is for the page cache.
		debug.SetMemoryLimit(max(availableBytes/4*3, 2*options.CacheBytes) + node.GetHeapReserveBytes())
	}
	config := Config{
		Options: options, Node: environment.Config, Logger: environment.Logger, Meta: environment.Meta, KV: kvclient.Connect(environment.Meta),
		FS: faults.WrapFS(vfs.Default), Host: host, Limits: host.limits,
	}
	return Serve(ctx, config)
}

// MarkReady takes effect once the store accepts connections.
func (host processHost) MarkReady() {
	go func() {
		<-host.isListening
		host.Environment.MarkReady()
	}()
}

func (host processHost) openListener(ctx context.Context) (net.Listener, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", host.Config.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("--listen %s: %w", host.Config.ListenAddress, err)
	}
	return listener, nil
}

func (processHost) OpenDatabase(directory string, options *pebble.Options) (*pebble.DB, error) {
	return pebble.Open(directory, options)
}

func (processHost) SyncDatabase(db *pebble.DB) error { return raftlog.SyncPebble(db) }

func (host processHost) MapSyncRecord(clusterID string, storeID uint64) *identity.SyncRecord {
	if record := host.syncRecords[storeID]; record != nil {
		return record
	}
	record, err := identity.MapSyncRecord(host.Config.SyncRecordDirectory, host.Config.DataDirectory, clusterID, storeID)
	if err != nil {
		host.Logger.Warn("cannot use shared memory; after a crash the store may have to wait for all of its peers", slog.Any("error", err))
		return new(identity.SyncRecord)
	}
	host.syncRecords[storeID] = record
	return record
}

func (host processHost) FlushSyncRecord(record *identity.SyncRecord) error {
	for _, mapped := range host.syncRecords {
		if mapped == record {
			return record.Flush()
		}
	}
	return fmt.Errorf("cannot use --sync-record-dir=%s", host.Config.SyncRecordDirectory)
}

func (host processHost) TakeDiskConfirmation() bool { return host.Config.TakeDiskConfirmation() }

func (host processHost) NewTransport() Transport {
	return polledTransport{rafttransport.New(host.Meta, host.Credentials), host.Logger}
}

// polledTransport owns the store's poller, which must exist before the manager sends its first batch.
type polledTransport struct {
	*rafttransport.Transport
	logger *slog.Logger
}

func (transport polledTransport) SetManager(manager *replica.Manager) {
	transport.Transport.SetManager(manager)
	var err error
	if transport.Poller, err = poller.New(manager.ProcessEvents); err != nil {
		transport.logger.Info("epoll is unavailable; each connection has its own goroutine", slog.Any("error", err))
	} else {
		manager.AttachPoller(transport.Poller)
	}
}

func (host processHost) Serve(ctx context.Context, services Services) error {
	transport := services.Transport.(polledTransport)
	if transport.Poller != nil {
		defer transport.Poller.Close()
		go monitorPacketLoss(ctx, transport.Poller.TakeSegmentCounts, services.Manager.SetPacketLoss)
	}
	if err := services.growMemTables(); err != nil {
		return fmt.Errorf("allocate the memtables: %w", err)
	}
	if err := faults.Reach(ctx, "store.before_listen"); err != nil {
		return err
	}
	listener, err := host.openListener(ctx)
	if err != nil {
		return err
	}
	host.markListening()
	frames := rpc.NewFrameServer(map[string]rpc.FrameHandler{
		rpc.RaftProtocol:   transport.ReceiveBatches,
		rpc.KVProtocol:     func(ctx context.Context, connection *rpc.FrameConn) { services.Data.ServeKV(ctx, connection) },
		rpc.UploadProtocol: func(ctx context.Context, connection *rpc.FrameConn) { services.Data.ServeUploads(ctx, connection) },
	})
	frames.Poller = transport.Poller
	frames.RelayToPeers(host.Meta.Pool)
	frames.LimitLink(host.limits.Link, host.Meta.Pool, host.Config.AdvertiseAddress)
	server := rpc.NewServer(host.Credentials, frames.MakeServerOption(host.Credentials), grpc.WaitForHandlers(true))
	pb.RegisterRaftServer(server, transport)
	pb.RegisterRangeAdminServer(server, replica.AdminServer{Manager: services.Manager})
	pb.RegisterMetaDiscoveryServer(server, metaclient.DiscoveryServer{Client: host.Meta})
	services.Data.Register(server)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		if err := server.Serve(listener); !errors.Is(err, grpc.ErrServerStopped) {
			return err
		}
		return nil
	})
	group.Go(func() error {
		services.scrub.runPasses(ctx, services.Data.IsScrubRequested)
		return nil
	})
	group.Go(func() error {
		services.scrub.damage.exciseDeadKeys(ctx, services.Manager)
		return nil
	})
	releaseIdleMemory(ctx, services)
	frames.Stop()
	server.Stop()
	return group.Wait()
}
