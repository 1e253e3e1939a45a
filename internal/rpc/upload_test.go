package rpc_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

func TestUploadConnection(t *testing.T) {
	const rejectedJobID = 7
	type receivedUpload struct {
		data []byte
		err  error
	}
	uploads := make(chan receivedUpload, 1)
	var openCount atomic.Int32
	answerUpload := func(connection *rpc.UploadConn) rpc.Message {
		var upload receivedUpload
		request := new(pb.PutFileRequest)
		for ; upload.err == nil && request.JobId != rejectedJobID; upload.err = connection.Receive(request) {
			upload.data, request.Data = append(upload.data, request.Data...), request.Data[:0]
		}
		uploads <- upload
		return &pb.BulkResponse{ForwardedStoreIds: []uint64{request.JobId}}
	}
	frames := rpc.NewFrameServer(map[string]rpc.FrameHandler{rpc.UploadProtocol: func(_ context.Context, connection *rpc.FrameConn) {
		openCount.Add(1)
		defer openCount.Add(-1)
		rpc.ServeUploads(connection, new(pb.PutFileRequest), answerUpload)
	}})
	defer frames.Stop()
	credentials := createCredentials(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, pool := rpc.NewServer(credentials, frames.MakeServerOption(credentials)), rpc.NewPool(credentials)
	defer server.Stop()
	defer pool.Close()
	go func() { _ = server.Serve(listener) }()

	data := make([]byte, 3<<20)
	_, _ = rand.Read(data)
	sendData := func(ctx context.Context, jobID uint64) (connection *rpc.UploadConn) {
		// A dial times out on a busy machine.
		require.Eventually(t, func() bool {
			connection, err = pool.StartUpload(ctx, listener.Addr().String())
			return err == nil
		}, time.Minute, time.Millisecond)
		for _, request := range []*pb.PutFileRequest{{JobId: jobID, Data: data[:100]}, {Data: data[100:101]}, {}, {Data: data[101:]}} {
			require.NoError(t, connection.Send(request))
		}
		return connection
	}
	// The requests after an early response must not reach the next upload of the connection.
	for _, jobID := range []uint64{1, rejectedJobID, 2} {
		ctx, cancel := context.WithCancel(t.Context())
		var response pb.BulkResponse
		require.NoError(t, sendData(ctx, jobID).CloseAndReceive(&response))
		cancel()
		require.Equal(t, []uint64{jobID}, response.ForwardedStoreIds)
		if upload := <-uploads; jobID != rejectedJobID {
			require.Equal(t, io.EOF, upload.err)
			require.True(t, bytes.Equal(data, upload.data))
		}
	}
	require.Eventually(t, func() bool { return openCount.Load() == 0 }, time.Minute, time.Millisecond, "an idle connection stays open")
	require.Empty(t, uploads)

	ctx, cancel := context.WithCancel(t.Context())
	connection := sendData(ctx, 3)
	cancel()
	require.NotErrorIs(t, (<-uploads).err, io.EOF, "a cancelled upload looks complete")
	require.Error(t, connection.CloseAndReceive(new(pb.BulkResponse)))
}
