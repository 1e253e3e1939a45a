// Package node is the part of a node process that all roles share: configuration, the data
// directory, credentials, the HTTP server and the entry in the cluster's node registry.
//
// Invariants:
//   - At most one process uses a data directory, and never under another role or name.
//   - The HTTP server answers only HealthPath without a password or a client certificate.
//   - Start does not wait for the cluster, so nodes may start in any order.
package node

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/rpc"
)

// Environment is what a role needs from its process.
type Environment struct {
	// Config has all defaults applied.
	Config Config
	// Logger is also the default logger of the process.
	Logger      *slog.Logger
	Credentials *rpc.Credentials
	// RootPassword authenticates RootUser, in SQL and in HTTP.
	RootPassword string
	// Meta connects lazily.
	Meta *metaclient.Client
	// Mux receives only authenticated requests. Handlers may be added at any time.
	Mux *http.ServeMux
	// HTTPAddress is the address at which clients reach Mux.
	HTTPAddress string
	// PeerListener yields the gRPC connections to a gateway's HTTPAddress, after mutual TLS.
	PeerListener *rpc.ChannelListener

	// restoredVersion is the cluster version that an earlier process has adopted in the data directory, or 0.
	restoredVersion clusterversion.Version

	isReady atomic.Bool
	problem atomic.Value // string
	// lastRenewalTime is nil until the node is ready.
	lastRenewalTime atomic.Pointer[time.Time]
	ready           chan struct{}
	readyOnce       sync.Once
	cleanups        []func()
}

// Start prepares a node. When ctx ends, the node reports that it is not ready and gives up its
// liveness; everything else works until Close, so that the role can stop gracefully.
func Start(ctx context.Context, config Config) (*Environment, error) {
	environment := &Environment{Config: config, Mux: http.NewServeMux(), ready: make(chan struct{})}
	if err := environment.openResources(); err != nil {
		environment.Close()
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var registration sync.WaitGroup
	registration.Go(func() { environment.registerNode(ctx) })
	registration.Go(func() { environment.followClusterVersion(ctx) })
	environment.addCleanup(func() {
		cancel(errRoleExited)
		registration.Wait()
	})
	return environment, nil
}

func (environment *Environment) openResources() (err error) {
	config := &environment.Config
	if err := config.applyDefaults(); err != nil {
		return err
	}
	relaxTimers()
	shortenTimeSlice()
	if config.Role == RoleGateway {
		environment.addCleanup(ReserveHeap(GetHeapReserveBytes()))
	}
	if environment.Credentials, err = rpc.LoadCredentials(config.CertsDirectory); err != nil {
		return err
	}
	if environment.RootPassword, err = ReadRootPassword(config.CertsDirectory); err != nil {
		return err
	}
	if config.DataDirectory != "" {
		if config.DataDirectory, err = filepath.Abs(config.DataDirectory); err != nil {
			return err
		}
		lock, err := openDataDirectory(config)
		if err != nil {
			return err
		}
		environment.addCleanup(func() { lock.Close() })
		if err := environment.restoreAdoptedVersion(); err != nil {
			return err
		}
	} else if config.Name == "" {
		config.Name = config.generateName()
	}
	if err := config.chooseListenPort(); err != nil {
		return err
	}
	environment.Logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: config.LogLevel})).With("node", config.Name)
	slog.SetDefault(environment.Logger)
	if environment.Meta, err = metaclient.Connect(config.JoinAddresses, environment.Credentials); err != nil {
		return err
	}
	environment.addCleanup(environment.Meta.Close)
	return environment.startHTTPServer(environment.Credentials.MakeTLSConfig())
}

// MarkReady reports that the role serves requests. Further calls have no effect.
func (environment *Environment) MarkReady() {
	environment.readyOnce.Do(func() {
		environment.clearRejoinRequest()
		close(environment.ready)
	})
}

// ReportProblem says in the log and in the health check why the role cannot serve. The node is not
// ready until an empty problem withdraws it. The health check needs no credentials.
func (environment *Environment) ReportProblem(problem string) {
	if environment.problem.Swap(problem) != problem && problem != "" {
		environment.Logger.Warn("cannot serve", "problem", problem)
	}
}

func (environment *Environment) getProblem() string {
	problem, _ := environment.problem.Load().(string)
	if renewalTime := environment.lastRenewalTime.Load(); problem == "" && renewalTime != nil && time.Since(*renewalTime) > livenessTTL {
		return "no majority of the meta nodes has answered for " + livenessTTL.String() + "; start them, or check the network"
	}
	return problem
}

func (environment *Environment) registerNode(ctx context.Context) {
	config := environment.Config
	record := Record{
		Name: config.Name, Role: config.Role, Zone: config.Zone, Address: config.AdvertiseAddress,
		HTTPAddress: environment.HTTPAddress, PID: os.Getpid(), DataDirectory: config.DataDirectory,
		Version: GetVersion(), MaxClusterVersion: clusterversion.Current, StartedAt: time.Now().UTC(),
	}
	environment.Logger.Info("starting", "role", config.Role, "version", record.Version, "address", record.Address, "http_address", record.HTTPAddress)
	if !environment.waitUntilReady(ctx) {
		return
	}
	environment.Logger.Info("ready")
	environment.isReady.Store(true)
	context.AfterFunc(ctx, func() { environment.isReady.Store(false) })
	recordRenewal := func() { environment.lastRenewalTime.Store(new(time.Now())) }
	recordRenewal()
	maintainRegistration(ctx, environment.Meta.KV, record, recordRenewal)
}

// waitUntilReady returns false if ctx ends first.
func (environment *Environment) waitUntilReady(ctx context.Context) bool {
	for interval := 10 * time.Second; ; interval = min(2*interval, 5*time.Minute) {
		select {
		case <-environment.ready:
			return true
		case <-ctx.Done():
			return false
		case <-time.After(interval):
			if problem := environment.getProblem(); problem != "" {
				environment.Logger.Warn("not ready yet", "problem", problem)
				continue
			}
			environment.Logger.Warn("not ready yet; check that a majority of the meta nodes runs at these addresses with the same certificates",
				"join", environment.Config.JoinAddresses, "certs_directory", environment.Config.CertsDirectory)
		}
	}
}

func (environment *Environment) addCleanup(cleanup func()) {
	environment.cleanups = append(environment.cleanups, cleanup)
}

// Close releases everything that Start acquired. The role must have stopped.
func (environment *Environment) Close() {
	for _, cleanup := range slices.Backward(environment.cleanups) {
		cleanup()
	}
	environment.cleanups = nil
}
