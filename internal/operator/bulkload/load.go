// Package bulkload fills new keyspaces through the ingest path and publishes them as a table.
//
// Invariants:
//   - Until Publish, the keyspaces belong to the load's etcd lease, so a crash drops them.
//   - Every ingest is fenced by the load's claim, and the keyspaces are sealed before Publish.
//   - One etcd transaction makes all rows and indexes visible.
package bulkload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
	claimPrefix = "bulk-loads/claims/"
	// leaseTTL is how long the data of a crashed load remains.
	leaseTTL     = 30 * time.Second
	closeTimeout = 5 * time.Second
)

// Load is one process's part in a bulk load. It is safe for concurrent use.
type Load struct {
	meta    *metaclient.Client
	kv      *kvclient.Client
	catalog *catalog.Catalog
	session *metakv.Session
	options kvclient.IngestOptions
}

// Begin starts a load. The caller must Close it.
func Begin(ctx context.Context, meta *metaclient.Client, kv *kvclient.Client) (*Load, error) {
	session, err := metakv.NewSession(ctx, meta.Runtime, meta.KV, leaseTTL)
	if err != nil {
		return nil, err
	}
	load := &Load{meta: meta, kv: kv, catalog: catalog.New(meta.Runtime, meta.KV, meta), session: session}
	claimKey := fmt.Sprintf("%s%016x", claimPrefix, uint64(session.GetLease()))
	claim, err := load.createKey(ctx, claimKey, nil, session.GetLease())
	if err == nil {
		load.options.Claim = &pb.Claim{Key: claimKey, FencingToken: claim.CreateRevision}
		load.options.Timestamp, err = meta.GetTimestamp(ctx)
	}
	if err != nil {
		load.Close(ctx)
		return nil, err
	}
	return load, nil
}

// createKey writes key unless it exists, and returns its entry. It fails if a condition does not hold.
func (load *Load) createKey(ctx context.Context, key string, value []byte, lease metakv.LeaseID, conditions ...metakv.Condition) (metakv.Entry, error) {
	var backoff concurrency.Backoff
	conditions = append(conditions, metakv.RequireAbsent(key))
	for {
		_, commitErr := load.meta.KV.Commit(ctx, conditions, metakv.PutWithLease(key, value, lease))
		entry, err := load.meta.KV.Get(ctx, key)
		switch {
		case err != nil || entry.Exists():
			return entry, err
		case commitErr == nil || errors.Is(commitErr, metakv.ErrLeaseNotFound):
			return entry, fmt.Errorf("write %s: the bulk load's lease has ended", key)
		}
		if err := backoff.Wait(ctx, load.meta.Runtime); err != nil {
			return entry, err
		}
	}
}

// Close ends the load and drops the keyspaces that were not published.
func (load *Load) Close(ctx context.Context) {
	ctx, cancel := load.meta.Runtime.WithTimeout(context.WithoutCancel(ctx), closeTimeout)
	defer cancel()
	// If this fails, the lease expires.
	_ = load.session.Close(ctx)
}

// CreateKeyspace creates a keyspace for the load, split at ascending keys without the keyspace prefix.
// It waits while most stores are down.
func (load *Load) CreateKeyspace(ctx context.Context, splitSuffixes [][]byte) (uint32, error) {
	keyspaceID, err := load.meta.CreateKeyspace(ctx, load.session.GetLease(), splitSuffixes, false)
	if status.Code(err) != codes.FailedPrecondition || load.catalog.PersistOnMajority(ctx) != nil {
		return keyspaceID, err
	}
	return load.meta.CreateKeyspace(ctx, load.session.GetLease(), splitSuffixes, false)
}

// MakePartitionSpan returns the span of one of the len(splitSuffixes)+1 partitions of a keyspace.
func MakePartitionSpan(keyspaceID uint32, splitSuffixes [][]byte, partitionIndex int) *pb.Span {
	span := keys.MakeKeyspaceSpan(keyspaceID)
	if partitionIndex > 0 {
		span.StartKey = append(span.StartKey, splitSuffixes[partitionIndex-1]...)
	}
	if partitionIndex < len(splitSuffixes) {
		span.EndKey = append(keys.AppendPrefix(nil, keyspaceID), splitSuffixes[partitionIndex]...)
	}
	return span
}

func (load *Load) sealTable(ctx context.Context, table *pb.Table) error {
	if err := load.kv.SealKeyspace(ctx, load.options.Claim, table.KeyspaceId); err != nil {
		return fmt.Errorf("seal the rows: %w", err)
	}
	for _, index := range table.Indexes {
		if err := load.kv.SealKeyspace(ctx, load.options.Claim, index.KeyspaceId); err != nil {
			return fmt.Errorf("seal index %s: %w", index.Name, err)
		}
	}
	return faults.Reach(ctx, "bulkload.before_publish")
}

// PublishNewTable seals the keyspaces of definition, which all writers have flushed, and creates the
// table.
func (load *Load) PublishNewTable(ctx context.Context, definition *pb.Table) (catalog.Table, error) {
	if err := load.sealTable(ctx, definition); err != nil {
		return catalog.Table{}, err
	}
	return load.catalog.AddTable(ctx, definition)
}

// PublishReplacement is PublishNewTable in place of an existing table, where next is current with
// the load's keyspaces. It fails with catalog.ErrTableNotEmpty, or catalog.ErrConflict if the schema changed.
// Once the table is found empty, it ignores the end of ctx, which would hide the outcome of the commit.
func (load *Load) PublishReplacement(ctx context.Context, current catalog.Table, next *pb.Table) (catalog.Table, error) {
	if err := load.sealTable(ctx, next); err != nil {
		return catalog.Table{}, err
	}
	// Without a majority of the stores, the load waits here, where the end of ctx leaves the table unchanged.
	if err := load.catalog.PersistOnMajority(ctx); err != nil {
		return catalog.Table{}, fmt.Errorf("wait for a majority of the stores before the publication: %w", cmp.Or(ctx.Err(), err))
	}
	publicationContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	stopCancellation := context.AfterFunc(ctx, cancel)
	defer stopCancellation()
	published, err := load.catalog.ReplaceKeyspaces(publicationContext, current, catalog.Replacement{
		Next: next, Lease: load.session.GetLease(),
		Check: func(checkContext context.Context) error {
			if err := load.CheckEmpty(checkContext, current); err != nil {
				return err
			}
			if !stopCancellation() {
				return ctx.Err()
			}
			return nil
		},
	})
	if err != nil {
		return published, err
	}
	return published, load.catalog.PersistOnMajority(publicationContext)
}

// CheckEmpty fails with catalog.ErrTableNotEmpty if the table has a row now.
func (load *Load) CheckEmpty(ctx context.Context, table catalog.Table) error {
	return table.CheckEmpty(ctx, load.kv)
}
