package txn_test

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/rpc/pb"
)

// requireChildConflict commits the child "b" of the row "d". Before its entry arrives, a transaction misses
// that entry and deletes the parent, and afterDeletion runs. A staged entry is lost.
func (fixture *onePhaseFixture) requireChildConflict(entryKey []byte, afterDeletion func()) {
	t, parentKey := fixture.t, fixture.makeKey("d")
	require.NoError(t, fixture.beginWriting(1, "d").Commit(fixture.ctx, nil))
	// The client stages nothing for a second after it has waited for an election.
	fixture.hasKey(fixture.writer.beginTransaction(), entryKey)
	time.Sleep(1100 * time.Millisecond)
	child := fixture.writer.beginWriting(1, "b")
	require.NoError(t, child.PutEntry(entryKey))
	require.NoError(t, child.ShareRows(fixture.ctx, [][]byte{parentKey}))
	deleteParent := sync.OnceFunc(func() {
		remover := fixture.beginTransaction()
		assert.False(t, fixture.hasKey(remover, entryKey))
		assert.NoError(t, remover.Delete(parentKey))
		assert.NoError(t, remover.Commit(fixture.ctx, nil))
		afterDeletion()
	})
	fixture.transport.intercept.Store(new(interceptor(func(request *pb.KVRequest, send func() (*pb.KVResponse, error)) (*pb.KVResponse, error) {
		if prewrite := request.GetPrewrite(); prewrite != nil && bytes.Equal(prewrite.Mutations[0].Key, entryKey) {
			if deleteParent(); prewrite.IsStaged {
				return nil, errUnavailable
			}
		}
		return send()
	})))
	require.ErrorAs(t, child.Commit(fixture.ctx, nil), new(*txn.ConflictError))
	require.Zero(t, fixture.readValue("b"))
}

func testShareAfterStalledEntry(_ *testing.T, fixture *onePhaseFixture) {
	fixture.requireChildConflict(fixture.makeKey("g"), func() {})
}

func testShareWithoutForcedCommit(t *testing.T, fixture *onePhaseFixture) {
	index := newFixture(t, fixture.meta)
	fixture.requireChildConflict(index.makeKey("g"), func() {
		_, err := fixture.meta.KV.Commit(fixture.ctx, nil, metakv.Delete(metakv.MakeKeyspaceKey(index.keyspaceID)))
		assert.NoError(t, err)
		assert.Eventually(t, func() bool {
			_, err := fixture.kv.ReadCurrent(fixture.ctx, index.makeKey("g"))
			return pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_KEYSPACE_DROPPED
		}, waitTimeout, pollInterval)
		// This read would force the commit of a staged row.
		_, _, err = fixture.beginTransaction().Get(fixture.ctx, fixture.makeKey("b"))
		assert.NoError(t, err)
	})
}
