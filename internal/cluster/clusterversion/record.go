package clusterversion

import (
	"context"
	"fmt"
	"log/slog"
	"strings"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
)

// The values are decimal versions. A missing key means implicit.
const (
	recordPrefix = "cluster-version/"
	// targetKey holds the version that nodes must adopt.
	targetKey = recordPrefix + "target"
	// activeKey holds the version that gates report. It never exceeds the target.
	activeKey = recordPrefix + "active"
	// adoptionPrefix holds, by node name, the target that a node has adopted while it was not active.
	adoptionPrefix = "adopted-versions/"
)

func putVersion(key string, version Version) metakv.Operation {
	return metakv.Put(key, metakv.EncodeNumber(uint64(version)))
}

func decodeVersion(entry metakv.Entry) (Version, error) {
	number, err := metakv.DecodeNumber(entry)
	return max(Version(number), implicit), err
}

// PutInitialVersion returns the operations that start a new cluster at Current.
func PutInitialVersion() []metakv.Operation {
	return []metakv.Operation{putVersion(targetKey, Current), putVersion(activeKey, Current)}
}

// ReadVersion returns the active version, which is below Oldest until the upgrade of such a cluster is finalized.
func ReadVersion(ctx context.Context, store metakv.Store) (Version, error) {
	entry, err := store.Get(ctx, activeKey)
	if err != nil {
		return 0, fmt.Errorf("read the cluster version: %w", err)
	}
	return decodeVersion(entry)
}

// RequestAdoption makes the nodes adopt Current. It cannot be undone.
func RequestAdoption(ctx context.Context, runtime concurrency.Runtime, store metakv.Store) error {
	return raiseVersion(ctx, runtime, store, targetKey, Current)
}

// ListAdoptions returns the names of the nodes that have adopted Current since RequestAdoption.
func ListAdoptions(ctx context.Context, store metakv.Store) (hasAdopted map[string]bool, err error) {
	entries, _, err := store.List(ctx, adoptionPrefix)
	hasAdopted = map[string]bool{}
	for _, entry := range entries {
		version, err := decodeVersion(entry)
		if err != nil {
			return nil, err
		}
		hasAdopted[strings.TrimPrefix(entry.Key, adoptionPrefix)] = version >= Current
	}
	return hasAdopted, err
}

// ActivateVersion enables the features of Current. ListAdoptions must have named every registered node.
func ActivateVersion(ctx context.Context, runtime concurrency.Runtime, store metakv.Store) error {
	return raiseVersion(ctx, runtime, store, activeKey, Current, metakv.DeletePrefix(adoptionPrefix))
}

// raiseVersion retries until key holds at least version. Its condition keeps a delayed attempt from lowering the key.
func raiseVersion(ctx context.Context, runtime concurrency.Runtime, store metakv.Store, key string, version Version, operations ...metakv.Operation) error {
	operations = append(operations, putVersion(key, version))
	for backoff := (concurrency.Backoff{}); ; {
		entry, err := store.Get(ctx, key)
		if err != nil {
			return err
		}
		if storedVersion, err := decodeVersion(entry); err != nil || storedVersion >= version {
			return err
		}
		result, err := store.Commit(ctx, []metakv.Condition{metakv.RequireModifiedAt(key, entry.ModRevision)}, operations...)
		if err == nil && result.IsApplied {
			return nil
		}
		if err := backoff.Wait(ctx, runtime); err != nil {
			return fmt.Errorf("write etcd key %q: %w", key, err)
		}
	}
}

// Follower performs one node's part of a finalization.
type Follower struct {
	Runtime  concurrency.Runtime
	Store    metakv.Store
	Gate     *Gate
	NodeName string
	// AdoptVersion durably makes the node refuse binaries that lack version. It is also called if an earlier
	// process has adopted that version, and is repeated until it succeeds.
	AdoptVersion func(ctx context.Context, version Version) error
}

// Run returns once the gate has reached Current, or when ctx ends.
func (follower Follower) Run(ctx context.Context) {
	tasks := concurrency.NewWaitGroup(follower.Runtime)
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	mirror := metakv.NewMirror(follower.Runtime, follower.Store, recordPrefix, nil)
	tasks.Go(func() { mirror.Run(ctx) })
	isRequested := func(entries map[string]metakv.Entry) bool { return hasVersion(entries[targetKey], Current) }
	isActive := func(entries map[string]metakv.Entry) bool { return hasVersion(entries[activeKey], Current) }
	// The nodes of a cluster below Oldest would misread this binary's data, so they are refused without a request.
	isAdoptionDue := func(entries map[string]metakv.Entry) bool {
		return isRequested(entries) || !hasVersion(entries[activeKey], Oldest)
	}
	if mirror.WaitUntil(ctx, isAdoptionDue) != nil || follower.retryAdoption(ctx, Current) != nil || mirror.WaitUntil(ctx, isRequested) != nil {
		return
	}
	if !hasVersion(mirror.Get(activeKey), Current) && raiseVersion(ctx, follower.Runtime, follower.Store, adoptionPrefix+follower.NodeName, Current) != nil {
		return
	}
	if mirror.WaitUntil(ctx, isActive) == nil {
		follower.Gate.AdvanceVersion(Current)
	}
}

func hasVersion(entry metakv.Entry, minVersion Version) bool {
	version, err := decodeVersion(entry)
	return err == nil && version >= minVersion
}

func (follower Follower) retryAdoption(ctx context.Context, version Version) error {
	for backoff := (concurrency.Backoff{}); ; {
		err := follower.AdoptVersion(ctx, version)
		if err == nil || ctx.Err() != nil {
			return err
		}
		slog.Error("cannot adopt the cluster version", "cluster_version", version, "error", err)
		if err := backoff.Wait(ctx, follower.Runtime); err != nil {
			return err
		}
	}
}
