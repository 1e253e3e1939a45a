//go:build faultinject

package faults

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestPowerLossKeepsOnlySyncedWrites(t *testing.T) {
	directory, fileSystem := t.TempDir(), WrapFS(vfs.Default)
	createFile := func(name, syncedText, unsyncedText string) {
		file, err := fileSystem.Create(filepath.Join(directory, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write([]byte(syncedText))
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		_, err = file.Write([]byte(unsyncedText))
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	createFile("temporary", "synced", " unsynced")
	require.NoError(t, fileSystem.Rename(filepath.Join(directory, "temporary"), filepath.Join(directory, "durable")))
	handle, err := fileSystem.OpenDir(directory)
	require.NoError(t, err)
	require.NoError(t, handle.Sync())
	require.NoError(t, handle.Close())
	createFile("unsynced-entry", "synced", "")

	unsynced.discardAll()

	names, err := fileSystem.List(directory)
	require.NoError(t, err)
	require.Equal(t, []string{"durable"}, names)
	contents, err := os.ReadFile(filepath.Join(directory, "durable"))
	require.NoError(t, err)
	require.Equal(t, "synced", string(contents))
}

func TestPebbleRecoversSyncedWritesAfterPowerLoss(t *testing.T) {
	directory, copyDirectory := t.TempDir(), t.TempDir()
	database, err := pebble.Open(directory, &pebble.Options{FS: WrapFS(vfs.Default)})
	require.NoError(t, err)
	require.NoError(t, database.Set([]byte("synced"), nil, pebble.Sync))
	require.NoError(t, database.Set([]byte("unsynced"), make([]byte, 100<<10), pebble.NoSync))

	unsynced.powerMutex.Lock()
	unsynced.discardAll()
	err = os.CopyFS(copyDirectory, os.DirFS(directory))
	unsynced.powerMutex.Unlock()
	require.NoError(t, err)
	require.NoError(t, database.Close())

	recovered, err := pebble.Open(copyDirectory, nil)
	require.NoError(t, err)
	_, closer, err := recovered.Get([]byte("synced"))
	require.NoError(t, err)
	require.NoError(t, closer.Close())
	_, _, err = recovered.Get([]byte("unsynced"))
	require.ErrorIs(t, err, pebble.ErrNotFound)
	require.NoError(t, recovered.Close())
}

func TestFullDiskRejectsWrites(t *testing.T) {
	t.Cleanup(func() { SetState(State{}) })
	SetState(State{Disk: DiskFault{IsSpaceLimited: true, AvailableBytes: 10}})
	directory, fileSystem := t.TempDir(), WrapFS(vfs.Default)
	file, err := fileSystem.Create(filepath.Join(directory, "file"), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(make([]byte, 8))
	require.NoError(t, err)
	_, err = file.Write(make([]byte, 8))
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.NoError(t, file.Close())
	usage, err := fileSystem.GetDiskUsage(directory)
	require.NoError(t, err)
	require.EqualValues(t, 2, usage.AvailBytes)
}

func TestWritesWaitForLimitedBandwidth(t *testing.T) {
	t.Cleanup(func() { SetState(State{}) })
	SetState(State{Disk: DiskFault{WriteBytesPerSecond: 100 * diskRequestBytes}})
	startTime := time.Now()
	require.NoError(t, admitWrite("file", 11*diskRequestBytes))
	require.GreaterOrEqual(t, time.Since(startTime), 99*time.Millisecond)
}

func dialEchoServer(t *testing.T) (connection net.Conn, address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() {
		if accepted, err := listener.Accept(); err == nil {
			_, _ = io.Copy(accepted, accepted)
			_ = accepted.Close()
		}
	}()
	address = listener.Addr().String()
	connection, err = net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() {
		SetState(State{})
		_ = connection.Close()
		_ = listener.Close()
	})
	return connection, address
}

func exchangeByte(connection net.Conn, timeout time.Duration) error {
	_ = connection.SetDeadline(time.Now().Add(timeout))
	if _, err := connection.Write([]byte{1}); err != nil {
		return err
	}
	_, err := connection.Read(make([]byte, 1))
	return err
}

func TestBlockedLinkStallsUntilHealed(t *testing.T) {
	connection, address := dialEchoServer(t)
	connection = WrapConn(connection, address)
	SetState(State{Links: map[string]Link{address: {IsSendBlocked: true}}})
	require.ErrorIs(t, exchangeByte(connection, 100*time.Millisecond), os.ErrDeadlineExceeded)
	SetState(State{})
	require.NoError(t, exchangeByte(connection, time.Minute))
}

func TestPacketLossAffectsUnwrappedConnections(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("packet loss requires Linux socket filters")
	}
	connection, address := dialEchoServer(t)
	SetState(State{PacketLossAddresses: []string{address}})
	require.Eventually(t, func() bool { return exchangeByte(connection, 300*time.Millisecond) != nil }, 10*time.Second, time.Millisecond)
	SetState(State{})
	require.NoError(t, exchangeByte(connection, time.Minute))
}

func TestTriggerHonoursSkipCountAndMaxCount(t *testing.T) {
	t.Cleanup(func() { SetTriggers(nil) })
	SetTriggers([]Trigger{{Point: "test.", Action: ActionError, SkipCount: 1, MaxCount: 2}})
	var isFailed []bool
	for range 4 {
		isFailed = append(isFailed, Reach(context.Background(), "test.point") != nil)
	}
	require.Equal(t, []bool{false, true, true, false}, isFailed)
	require.NoError(t, Reach(context.Background(), "other.point"))
}

func TestLateControlRequestIsIgnored(t *testing.T) {
	t.Cleanup(func() { SetState(State{}) })
	mux := http.NewServeMux()
	RegisterHandlers(mux)
	for _, sequence := range []string{"2", "1"} {
		request := httptest.NewRequest(http.MethodPut, StatePath, strings.NewReader(`{"clock_offset":`+sequence+`}`))
		request.Header.Set(SequenceHeader, sequence)
		mux.ServeHTTP(httptest.NewRecorder(), request)
	}
	require.EqualValues(t, 2, currentState.Load().ClockOffset)
}
