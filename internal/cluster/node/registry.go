package node

import (
	"context"
	"encoding/json"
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
	// Liveness in the registry is a hint; no guarantee depends on it.
	livenessTTL     = 5 * time.Second
	renewalInterval = 1500 * time.Millisecond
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
}

// ListRecords returns the registered nodes, ordered by name.
func ListRecords(ctx context.Context, store metakv.Store) ([]Record, error) {
	entries, _, err := store.List(ctx, registryPrefix)
	if err != nil {
		return nil, fmt.Errorf("list the nodes: %w", err)
	}
	return decodeRecords(entries)
}

// WatchRecords calls onChange with all records, at first and after each change, until ctx ends.
func WatchRecords(ctx context.Context, runtime concurrency.Runtime, store metakv.Store, onChange func([]Record)) {
	var mirror *metakv.Mirror
	mirror = metakv.NewMirror(runtime, store, registryPrefix, func([]metakv.Entry) {
		entries, _ := mirror.List()
		if records, err := decodeRecords(entries); err != nil {
			slog.Error("failed to read the node registry", "error", err)
		} else {
			onChange(records)
		}
	})
	mirror.Run(ctx)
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
		result, err := store.Commit(ctx, []metakv.Condition{metakv.RequireModifiedAt(record.Key, record.ModRevision)}, metakv.Delete(record.Key), metakv.Delete(livenessPrefix+name))
		if err != nil || result.IsApplied {
			return err
		}
	}
}

// maintainRegistration keeps record registered and alive until ctx ends.
func maintainRegistration(ctx context.Context, store metakv.Store, record Record, onRenewed func()) {
	value, _ := json.Marshal(record) // A Record always encodes.
	var backoff concurrency.Backoff
	for {
		holdRegistration(ctx, store, record.Name, value, onRenewed)
		if backoff.Wait(ctx, concurrency.System) != nil {
			return
		}
	}
}

// holdRegistration registers the node under a new lease and returns once a renewal fails or ctx ends.
func holdRegistration(ctx context.Context, store metakv.Store, name string, value []byte, onRenewed func()) {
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
	// Without the condition, a delayed request would attach the key to a lease that nobody renews.
	result, err := store.Commit(requestContext, []metakv.Condition{metakv.RequireModifiedAt(recordPrefix+name, previous.ModRevision)},
		metakv.Put(recordPrefix+name, value), metakv.PutWithLease(livenessPrefix+name, nil, lease))
	for err == nil && result.IsApplied {
		if onRenewed(); concurrency.SleepUntilTick(ctx, concurrency.System, renewalInterval) != nil {
			break
		}
		renewalContext, cancel := context.WithTimeout(ctx, renewalInterval)
		err = store.RenewLease(renewalContext, lease)
		cancel()
	}
	if ctx.Err() != nil {
		revocationContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), 300*time.Millisecond)
		defer cancel()
		_ = store.RevokeLease(revocationContext, lease) // Otherwise the lease expires.
	}
}
