package member

import (
	"bytes"
	"encoding/binary"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/schema"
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
