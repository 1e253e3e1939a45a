package dataservice

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/replica"
)

// uncachedFS gives its files the descriptor of an empty file, so that a non-blocking read returns no bytes.
type uncachedFS struct {
	vfs.FS
	emptyFile *os.File
}

type uncachedFile struct {
	vfs.File
	emptyFile *os.File
}

func (fileSystem uncachedFS) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := fileSystem.FS.Open(name)
	return uncachedFile{file, fileSystem.emptyFile}, err
}

func (file uncachedFile) Fd() uintptr { return file.emptyFile.Fd() }

type taskHoldingRanges struct {
	replica.Ranges
	task func()
}

func (ranges *taskHoldingRanges) RunOnWorker(task func()) { ranges.task = task }

func TestUncachedPointReadContinuesOnAWorker(t *testing.T) {
	emptyFile, err := os.CreateTemp(t.TempDir(), "")
	require.NoError(t, err)
	defer emptyFile.Close()
	store := startStores(t)[0]
	config := store.config
	config.FS = uncachedFS{config.FS, emptyFile}
	service, err := New(config)
	require.NoError(t, err)
	defer service.Close()
	file, data := makeSegmentFile(t, 10_000)
	require.NoError(t, service.files.WriteFile(file, data))
	store.ranges.(*singleRange).state.Segments = []*pb.Segment{{Span: testSpan, Timestamp: 1, File: file}}
	ranges := &taskHoldingRanges{Ranges: store.ranges}
	service.SetRanges(ranges)

	operation, err := service.makeOperation(&pb.KVRequest{Header: testHeader, Request: &pb.KVRequest_Get{Get: &pb.GetRequest{Timestamp: 2, Keys: [][]byte{makeRowKey(7)}}}})
	require.NoError(t, err)
	var pairs []*pb.KeyValue
	service.startAttempt(&operation, func(response *pb.KVResponse, err error) {
		require.NoError(t, err)
		pairs = response.Pairs
	})
	require.Empty(t, pairs)
	ranges.task()
	require.Len(t, pairs, 1)
}
