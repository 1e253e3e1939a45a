// Package meta is the meta role: an etcd member, an issuer of timestamps and, on the etcd leader, the oracle, the
// range directory, the store registry, keyspace creation and removal, the scheduler and the garbage
// collector.
//
// Invariants:
//   - etcd leadership only selects who serves. The oracle and the registry fence their predecessors
//     in etcd, and everything else that a leader holds is a hint.
//   - A store is told that a keyspace is dropped only after etcd has shown its tombstone and that its record is gone.
//   - Until the stores have confirmed the history, nothing is dropped, moved or collected, and no gateway or worker is served.
//   - The ranges of a keyspace are created at most once.
package meta

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/node"
	"rangefill/internal/meta/member"
	"rangefill/internal/meta/placement"
	"rangefill/internal/platform/poller"
	"rangefill/internal/rpc"
)

// replicaCount is the number of voters per range.
const replicaCount = placement.ReplicaCount

const (
	memberDirectoryName = "meta"
	announcementTimeout = 10 * time.Second
)

// The defaults of Options.
const (
	DefaultRangeMaxBytes    = 96 << 20
	DefaultDatabaseMaxBytes = 8 << 30
	DefaultRangeMergeDelay  = 30 * time.Second
	DefaultStoreLostTimeout = 5 * time.Minute
)

// Options configures a meta node. Zero values select the defaults. All meta nodes should have the same.
type Options struct {
	// RangeMaxBytes is the size above which a range is split.
	RangeMaxBytes uint64
	// RangeMergeDelay is the time for which a small range must be unchanged before it is merged.
	RangeMergeDelay time.Duration
	// StoreLostTimeout is the time without a heartbeat after which a store's replicas are replaced.
	StoreLostTimeout time.Duration
	// DatabaseMaxBytes is the size of etcd's file at which it refuses writes until space is reclaimed.
	DatabaseMaxBytes int64
	// GCRetention is how long old versions are kept when no reader needs them.
	GCRetention time.Duration
}

// Run serves until ctx ends, and hands over any leadership before it returns.
func Run(ctx context.Context, environment *node.Environment, options Options) error {
	if options.StoreLostTimeout < 0 || options.GCRetention < 0 {
		return fmt.Errorf("invalid meta options %+v: expected no negative value", options)
	}
	config := environment.Config
	environment.Meta.SetMemberAddress(config.AdvertiseAddress)
	var server *Server
	etcdMember, err := member.New(member.Config{
		Name: config.Name, Directory: filepath.Join(config.DataDirectory, memberDirectoryName),
		ListenAddress: config.ListenAddress, AdvertiseAddress: config.AdvertiseAddress, JoinAddresses: config.JoinAddresses,
		Credentials: environment.Credentials, Logger: environment.Logger, ReportProblem: environment.ReportProblem,
		DatabaseMaxBytes: cmp.Or(options.DatabaseMaxBytes, DefaultDatabaseMaxBytes), IsRejoinRequested: config.IsRejoinRequested(),
		IsDiskConfirmed: config.TakeDiskConfirmation(), SyncRecordDirectory: config.SyncRecordDirectory,
		IsHistoryConfirmed: func() bool { return server.isHistoryConfirmed.Load() },
		IsHistoryAdmitted:  func() bool { return server.baseline.IsHistoryAdmitted() },
		CheckCall:          func(ctx context.Context) error { return server.CheckCall(ctx) },
	})
	if err != nil {
		return err
	}
	// Without a poller, each connection has its own goroutine.
	socketPoller, err := poller.New(func() {})
	if err == nil {
		defer socketPoller.Close()
	}
	server = NewServer(config.Name, options, environment.Logger, environment.Meta, kvclient.Connect(environment.Meta), embeddedMember{etcdMember, environment.Meta})
	server.localStore = metakv.NewEtcd(rpc.NewFailover(environment.Meta.Pool, []string{config.AdvertiseAddress}))

	var duties sync.WaitGroup
	defer duties.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	duties.Go(func() { server.Run(ctx) })
	frames := rpc.NewFrameServer(map[string]rpc.FrameHandler{
		rpc.TimestampProtocol: server.serveTimestamps, rpc.LeaderProbeProtocol: servePings,
	})
	frames.Poller = socketPoller
	frames.RelayToPeers(environment.Meta.Pool)
	defer frames.Stop()
	return etcdMember.Run(ctx, frames, server.Register, func() {
		// If this fails, the clients find the member later by themselves.
		ctx, cancel := context.WithTimeout(ctx, announcementTimeout)
		defer cancel()
		environment.Meta.AnnounceMember(ctx, config.AdvertiseAddress)
		environment.MarkReady()
	})
}

type embeddedMember struct {
	*member.Member
	meta *metaclient.Client
}

// BeginLeadership implements Member.
func (embedded embeddedMember) BeginLeadership() {
	// This node's etcd calls go to its own member, not to a predecessor that may be paused.
	embedded.meta.PreferMember(embedded.GetLeaderAddress())
}

// RecoverFromSurvivor makes the stopped meta node with dataDirectory the only member from its next start on.
func RecoverFromSurvivor(dataDirectory string) error {
	directory := filepath.Join(dataDirectory, memberDirectoryName)
	if _, err := os.Stat(directory); err != nil {
		return fmt.Errorf("%s is not the data directory of a meta node: %w", dataDirectory, err)
	}
	lock, err := node.LockFile(filepath.Join(dataDirectory, node.LockFileName))
	if err != nil {
		return fmt.Errorf("data directory %s: %w; stop its meta node first", dataDirectory, err)
	}
	defer lock.Close()
	return member.MarkAsSoleSurvivor(directory)
}
