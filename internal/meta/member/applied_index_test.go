package member

import (
	"bytes"
	"context"
	"encoding/binary"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/grpc"

	"rangefill/internal/cluster/metakv"
)

// The stores accept a survivor that has their position, so it must apply every earlier entry, and apply it once.
func TestSurvivorWithWrongAppliedIndexAppliesEachEntryOnce(t *testing.T) {
	for name, indexChange := range map[string]int64{"intact": 0, "skips the revocation": 1, "repeats the grant": -2, "exceeds the log": 64, "high bit": 1 << 40} {
		t.Run(name, func(t *testing.T) {
			member, server := startSingleMember(t)
			<-server.ReadyNotify()
			putKey := func(key, value string) int64 {
				response, err := server.Put(t.Context(), &etcdserverpb.PutRequest{Key: []byte(key), Value: []byte(value)})
				require.NoError(t, err)
				return response.Header.Revision
			}
			putKey("account", "created")
			putKey("account", "granted")
			// etcd commits its database up to 100 ms after it has acknowledged a write.
			server.Backend().ForceCommit()
			var committed bytes.Buffer
			snapshot := server.Backend().Snapshot()
			_, err := snapshot.WriteTo(&committed)
			require.NoError(t, err)
			require.NoError(t, snapshot.Close())
			putKey("account", "revoked")
			lastRevision := putKey("position", "1")
			server.HardStop()
			require.NoError(t, os.WriteFile(member.getDatabasePath(), committed.Bytes(), 0o600))
			changeTable(t, member, schema.Meta, func(key, value []byte) ([]byte, []byte) {
				if bytes.Equal(key, schema.MetaConsistentIndexKeyName) {
					binary.BigEndian.PutUint64(value, binary.BigEndian.Uint64(value)+uint64(indexChange))
				}
				return key, value
			})

			require.NoError(t, MarkAsSoleSurvivor(member.config.Directory))
			survivor, err := New(member.config)
			require.NoError(t, err)
			server, err = survivor.createServer(t.Context(), newPrivateProgressRecord())
			require.NoError(t, err)
			server.Start()
			defer server.HardStop()
			<-server.ReadyNotify()
			response, err := server.Range(t.Context(), &etcdserverpb.RangeRequest{Key: []byte("account")})
			require.NoError(t, err)
			require.Equal(t, "revoked", string(response.Kvs[0].Value))
			require.Equal(t, lastRevision, response.Header.Revision)
		})
	}
}

// A crash leaves such an index if etcd has applied entries without a write before it has saved them. So does a flipped bit.
func TestFollowerWithIndexBeyondLogResumesAfterLastWrite(t *testing.T) {
	t.Parallel()
	members, pool := startStoppableCluster(t, 1<<30)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	_, err := leaseCluster{pool: pool}.connectStore(members[2].Member).Commit(ctx, nil, metakv.Put("key", nil))
	require.NoError(t, err)
	memberID := members[2].identity.getIdentity().MemberID
	members[2].stopMember()
	changeTable(t, members[2].Member, schema.Meta, func(key, value []byte) ([]byte, []byte) {
		if bytes.Equal(key, schema.MetaConsistentIndexKeyName) {
			binary.BigEndian.PutUint64(value, binary.BigEndian.Uint64(value)+1000)
		}
		return key, value
	})

	restarted, err := New(members[2].config)
	require.NoError(t, err)
	runContext, stopRun := context.WithCancel(ctx)
	defer stopRun()
	require.ErrorContains(t, restarted.Run(runContext, nil, func(grpc.ServiceRegistrar) {}, stopRun), "resumes after that write")
	require.False(t, restarted.identity.getIdentity().IsDamaged)
	require.NoError(t, restarted.updateAppliedIndex(func(appliedIndex, lastWriteIndex uint64) uint64 {
		require.Equal(t, lastWriteIndex, appliedIndex)
		return appliedIndex
	}))
	require.Equal(t, memberID, restarted.identity.getIdentity().MemberID)
}
