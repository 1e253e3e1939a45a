package kvclient_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

func TestBulkCallsFailOnlyWhileTheirStoreIsSuspected(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{MetaCount: 1, StoreCount: 3, WorkerCount: 1, GatewayCount: 1})
	meta := clustertest.ConnectMeta(t, cluster)
	require.NoError(t, meta.LoadVersion(t.Context()))
	stores, err := meta.ListStores(t.Context())
	require.NoError(t, err)
	storeID, storeName := stores.Stores[0].Store.StoreId, stores.Stores[0].Store.Name
	transport := kvclient.NewNetworkTransport(meta)
	client := kvclient.NewWithMeta(concurrency.System, transport, meta)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	sampleRows := func() error {
		_, err := transport.SampleRows(ctx, storeID, &pb.SampleRowsRequest{})
		return err
	}
	require.NoError(t, sampleRows())

	require.NoError(t, cluster.PauseNode(storeName))
	const expectedError = "the store answers no ping"
	require.ErrorContains(t, sampleRows(), expectedError)
	require.ErrorContains(t, transport.ScanBlocks(ctx, storeID, &pb.ScanBlocksRequest{}, time.Hour, nil), expectedError)
	require.ErrorContains(t, transport.ReadFiles(ctx, storeID, &pb.ReadFilesRequest{}, time.Hour, nil), expectedError)
	_, err = transport.PutFile(ctx, storeID, &pb.PutFileRequest{File: &pb.FileReference{}, Data: make([]byte, 8<<20)}, time.Hour)
	require.ErrorContains(t, err, expectedError)
	require.True(t, client.IsStoreSuspect(storeID), "no request of the client has failed, but the pings have")

	require.NoError(t, cluster.ResumeNode(storeName))
	require.Eventually(t, func() bool { return !client.IsStoreSuspect(storeID) && sampleRows() == nil }, time.Minute, 10*time.Millisecond)
}
