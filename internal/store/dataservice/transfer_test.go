package dataservice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func TestRunIsCopiedOnlyFromAnIntactSource(t *testing.T) {
	stores := startStores(t)
	file, data := makeSegmentFile(t, 100_000)
	request := &pb.PutFileRequest{File: file, Kind: pb.FileKind_FILE_KIND_RUN, JobId: testJobID, Claim: stores[0].createClaim()}
	require.Zero(t, stores[0].putFile(request.CloneVT(), data))
	request.SourceStoreId = 1
	for _, expectedCode := range []pb.ErrorCode{pb.ErrorCode_ERROR_CODE_FILE_CORRUPT, 0} {
		file.Checksum ^= 1
		stream, err := stores[1].bulk.PutFile(t.Context())
		require.NoError(t, err)
		require.NoError(t, stream.Send(request))
		response, err := stream.CloseAndRecv()
		require.NoError(t, err)
		require.Equal(t, expectedCode, response.Error.GetCode())
		require.Equal(t, expectedCode == 0, stores[1].files.HasFile(testJobID, file))
	}
}

func TestConcurrentUploadsLeaveTheReserve(t *testing.T) {
	store := startStores(t)[0]
	store.fileSystem.availableBytes.Store(1<<30 + 5<<20)
	request := &pb.PutFileRequest{File: &pb.FileReference{Name: "file", SizeBytes: 3 << 20}}
	requireCode := func(expectedCode pb.ErrorCode) {
		writer, err := store.createFile(t.Context(), request)
		if err == nil {
			writer.Close()
		}
		require.Equal(t, expectedCode, pb.GetErrorCode(err))
	}
	requireCode(0)
	first, err := store.createFile(t.Context(), request)
	require.NoError(t, err)
	defer first.Close()
	requireCode(pb.ErrorCode_ERROR_CODE_DISK_FULL)
	// Written bytes count only through the file system, whose usage is constant here.
	require.NoError(t, first.Append(make([]byte, 2<<20)))
	requireCode(0)
}
