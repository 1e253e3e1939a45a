package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
)

const (
	registryPrefix = "nodes/"
	recordPrefix   = registryPrefix + "records/"
	livenessPrefix = registryPrefix + "live/"
	// gatewayPrefix holds the HTTP address of each live gateway, under a prefix per binary's cluster version. Every gateway
	// watches it, and so receives nothing when stores start.
	gatewayPrefix = "live-gateways/"
	// Liveness in the registry is a hint; no guarantee depends on it.
	livenessTTL          = 5 * time.Second
	renewalInterval      = 1500 * time.Millisecond
	renewalRetryInterval = 100 * time.Millisecond
)

// Record describes a node that has joined the cluster. It remains until RemoveRecord.
type Record struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	Zone string `json:"zone"`
	// Address is the advertised gRPC or SQL address.
	Address       string    `json:"address"`
	HTTPAddress   string    `json:"http_address"`
	PID           int       `json:"pid"`
	DataDirectory string    `json:"data_directory"`
	Version       string    `json:"version"`
	StartedAt     time.Time `json:"started_at"`
	// MaxClusterVersion is the newest version that the node's binary understands, or 0 for version 5 and older.
	MaxClusterVersion clusterversion.Version `json:"max_cluster_version"`
	// IsAlive is true while the node renews its liveness lease.
	IsAlive bool `json:"is_alive"`
	// IsStopped is true if the process with PID has received a request to stop.
	IsStopped bool `json:"is_stopped,omitempty"`
}

// errRoleExited is the cause that ends a registration without a request to stop.
var errRoleExited = errors.New("the node's role has exited")

// ListRecords returns the registered nodes, ordered by name.
func ListRecords(ctx context.Context, store metakv.Store) ([]Record, error) {
	entries, _, err := store.List(ctx, registryPrefix)
	if err != nil {
		return nil, fmt.Errorf("list the nodes: %w", err)
	}
	return decodeRecords(entries)
}

// WatchRecords calls onChange with all records, at first and after changes, until ctx ends. Each call decodes
// all records, so the changes of the next intervalPerWatchedNode for each are combined.
func WatchRecords(ctx context.Context, runtime concurrency.Runtime, store metakv.Store, onChange func([]Record)) {
	const intervalPerWatchedNode = 200 * time.Microsecond
	isChanged, tasks := runtime.NewSignal(), concurrency.NewWaitGroup(runtime)
	defer tasks.Wait()
	mirror := metakv.NewMirror(runtime, store, registryPrefix, func([]metakv.Entry) { isChanged.Notify() })
	tasks.Go(func() { mirror.Run(ctx) })
	for isChanged.Wait(ctx) == nil {
		entries, _ := mirror.List()
		records, err := decodeRecords(entries)
		if err != nil {
			slog.Error("failed to read the node registry", "error", err)
			continue
		}
		onChange(records)
		_ = concurrency.Sleep(ctx, runtime, time.Duration(len(records))*intervalPerWatchedNode)
	}
}

// WatchGateways calls onChange with the HTTP addresses of the live gateways whose binary has this one's cluster version,
// at first and after each change, until ctx ends.
func WatchGateways(ctx context.Context, runtime concurrency.Runtime, store metakv.Store, onChange func(httpAddresses []string)) {
	var mirror *metakv.Mirror
	mirror = metakv.NewMirror(runtime, store, makeGatewayKey(""), func([]metakv.Entry) {
		entries, _ := mirror.List()
		addresses := make([]string, len(entries))
		for index, entry := range entries {
			addresses[index] = string(entry.Value)
		}
		onChange(addresses)
	})
	mirror.Run(ctx)
}

func makeGatewayKey(name string) string {
	return fmt.Sprintf("%s%d/%s", gatewayPrefix, clusterversion.Current, name)
}

// deleteLiveness returns the operations after which the node with the name counts as dead.
func deleteLiveness(name string, further ...metakv.Operation) []metakv.Operation {
	return append(further, metakv.Delete(livenessPrefix+name), metakv.Delete(makeGatewayKey(name)))
}

func decodeRecords(entries []metakv.Entry) ([]Record, error) {
	var records []Record
	isAlive := map[string]bool{}
	// livenessPrefix sorts before recordPrefix.
	for _, entry := range entries {
		if name, isLiveness := strings.CutPrefix(entry.Key, livenessPrefix); isLiveness {
			isAlive[name] = true
			continue
		}
		var record Record
		if err := json.Unmarshal(entry.Value, &record); err != nil {
			return nil, fmt.Errorf("decode %s: %w", entry.Key, err)
		}
		record.IsAlive = isAlive[record.Name]
		records = append(records, record)
	}
	return records, nil
}

// RemoveRecord unregisters a node. A node that starts again registers again.
func RemoveRecord(ctx context.Context, store metakv.Store, name string) error {
	for {
		record, err := store.Get(ctx, recordPrefix+name)
		if err != nil || !record.Exists() {
			return err
		}
		// Without the condition, a delayed request would delete a later registration.
		result, err := store.Commit(ctx, []metakv.Condition{metakv.RequireModifiedAt(record.Key, record.ModRevision)}, deleteLiveness(name, metakv.Delete(record.Key))...)
		if err != nil || result.IsApplied {
			return err
		}
	}
}

// maintainRegistration keeps record registered and alive until ctx ends.
func maintainRegistration(ctx context.Context, store metakv.Store, record Record, onRenewed func()) {
	var backoff concurrency.Backoff
	for {
		holdRegistration(ctx, store, record, onRenewed)
		if backoff.Wait(ctx, concurrency.System) != nil {
			return
		}
	}
}

// holdRegistration registers the node under a new lease and returns once that may have expired or ctx ends.
func holdRegistration(ctx context.Context, store metakv.Store, record Record, onRenewed func()) {
	name := record.Name
	requestContext, cancel := context.WithTimeout(ctx, livenessTTL)
	defer cancel()
	lease, err := store.GrantLease(requestContext, livenessTTL)
	if err != nil {
		return
	}
	previous, err := store.Get(requestContext, recordPrefix+name)
	if err != nil {
		return
	}
	operations := []metakv.Operation{putRecord(record), metakv.PutWithLease(livenessPrefix+name, nil, lease)}
	if record.Role == RoleGateway {
		operations = append(operations, metakv.PutWithLease(makeGatewayKey(name), []byte(record.HTTPAddress), lease))
	}
	// Without the condition, a delayed request would attach the key to a lease that nobody renews.
	result, err := store.Commit(requestContext, []metakv.Condition{metakv.RequireModifiedAt(recordPrefix+name, previous.ModRevision)}, operations...)
	// A slow renewal is repeated: a new registration costs four requests, so it would add to the overload that has delayed it.
	for renewalTime := time.Now(); result.IsApplied && !errors.Is(err, metakv.ErrLeaseNotFound); {
		if err == nil {
			renewalTime = time.Now()
			onRenewed()
			_ = concurrency.SleepUntilTick(ctx, concurrency.System, renewalInterval)
		} else if time.Since(renewalTime) < livenessTTL {
			_ = concurrency.Sleep(ctx, concurrency.System, renewalRetryInterval)
		} else {
			break
		}
		if ctx.Err() != nil {
			break
		}
		renewalContext, cancel := context.WithTimeout(ctx, renewalInterval)
		err = store.RenewLease(renewalContext, lease)
		cancel()
	}
	if ctx.Err() == nil {
		return
	}
	revocationContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), 300*time.Millisecond)
	defer cancel()
	// After a failure the lease expires, and the node appears as dead.
	if record.IsStopped = result.IsApplied && !errors.Is(context.Cause(ctx), errRoleExited); record.IsStopped {
		_, _ = store.Commit(revocationContext, []metakv.Condition{metakv.RequireModifiedAt(recordPrefix+name, result.Revision)}, deleteLiveness(name, putRecord(record))...)
	} else {
		_ = store.RevokeLease(revocationContext, lease)
	}
}

func putRecord(record Record) metakv.Operation {
	value, _ := json.Marshal(record) // A Record always encodes.
	return metakv.Put(recordPrefix+record.Name, value)
}
