package txn_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/gc"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

func TestRetiredKeyspaceOutlivesSnapshotsThatNeedIt(t *testing.T) {
	const retention, protectionKey = time.Hour, metakv.ProtectionPrefix + "1"
	meta := startCluster(t)
	for _, name := range []string{"starting backup", "scanning backup", "rewrite"} {
		t.Run(name, func(t *testing.T) {
			needed, unneeded, ctx := newFixture(t, meta), newFixture(t, meta), t.Context()
			timestamp, err := needed.kv.GetTimestamp(ctx)
			require.NoError(t, err)
			// The snapshot follows the timestamp of the retirement.
			protection := &pb.Protection{JobId: 1, Timestamp: timestamp, ExpiryTimestamp: keys.AddDuration(timestamp, time.Hour), CoversAllKeyspaces: name == "starting backup"}
			if name == "scanning backup" {
				protection.KeyspaceIds = []uint32{needed.keyspaceID}
			}
			value, err := protection.MarshalVT()
			require.NoError(t, err)
			expiredTimestamp := keys.AddDuration(timestamp, -retention-time.Second)
			operations := []metakv.Operation{
				metakv.Put(protectionKey, value), metakv.Put(metakv.MakeKeyspaceKey(needed.keyspaceID), nil), gc.RetireKeyspace(needed.keyspaceID, timestamp-1),
				metakv.Put(metakv.MakeKeyspaceKey(unneeded.keyspaceID), nil), gc.RetireKeyspace(unneeded.keyspaceID, expiredTimestamp), gc.KeepRetiredForReaders(expiredTimestamp),
			}
			if name == "rewrite" {
				operations = append(operations, gc.KeepRetiredForReaders(timestamp-1))
			}
			// The collector of the meta leader does not see this store.
			metadata := metakvtest.NewMemory(concurrency.System)
			_, err = metadata.Commit(ctx, nil, operations...)
			require.NoError(t, err)
			hasKey := func(key string) bool {
				entry, err := metadata.Get(ctx, key)
				return err == nil && entry.Exists()
			}
			go gc.RunCollector(ctx, needed.kv, metadata, gc.Options{Retention: retention})
			require.Eventually(t, func() bool { return hasKey(metakv.SafePointKey) }, waitTimeout, pollInterval)
			require.True(t, hasKey(metakv.MakeKeyspaceKey(needed.keyspaceID)))
			require.Equal(t, protection.CoversAllKeyspaces, hasKey(metakv.MakeKeyspaceKey(unneeded.keyspaceID)))
		})
	}
}
