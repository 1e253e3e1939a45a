package dataservice

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/files"
)

type manualUptimeRuntime struct {
	concurrency.Runtime
	uptime time.Duration
}

func (runtime *manualUptimeRuntime) GetUptime() time.Duration { return runtime.uptime }

func TestStagedSegmentIsKeptUntilItsClaimEnds(t *testing.T) {
	store, runtime := startStores(t)[0], &manualUptimeRuntime{Runtime: concurrency.System}
	require.NoError(t, store.files.Close())
	fileStore, err := files.Open(runtime, store.config.DB, store.config.FS, store.config.Directory)
	require.NoError(t, err)
	store.runtime, store.files = runtime, fileStore
	file, data := makeSegmentFile(t, 10)
	claim := store.createClaim()
	require.Zero(t, store.putFile(&pb.PutFileRequest{File: file, Claim: claim}, data))
	for _, isClaimLive := range []bool{true, false} {
		for range 300 {
			runtime.uptime += time.Second
			require.NoError(t, store.sweepSegments(t.Context()))
		}
		require.Equal(t, isClaimLive, store.files.HasFile(0, file))
		store.commitMetadata(metakv.Delete(claim.Key))
	}
}

// slowLinkRuntime fires every timer that is shorter than messageDuration at once.
type slowLinkRuntime struct {
	concurrency.Runtime
	messageDuration time.Duration
}

func (runtime slowLinkRuntime) AfterFunc(delay time.Duration, task func()) concurrency.Timer {
	if delay < runtime.messageDuration {
		task()
	}
	return runtime.Runtime.AfterFunc(delay, task)
}

func TestFollowerFetchesSegmentOverSlowLink(t *testing.T) {
	stores := startStores(t)
	file := stores[0].loadTable(10)
	stores[1].runtime = slowLinkRuntime{concurrency.System, 5 * time.Minute}
	require.NoError(t, stores[1].GetStateMachine().FetchFile(t.Context(), file, []uint64{1}))
	require.True(t, stores[1].files.HasFile(0, file))
}
