package poller

import (
	"bytes"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func startPoller(t *testing.T) *Poller {
	poller, err := New(func() {})
	require.NoError(t, err)
	t.Cleanup(poller.Close)
	return poller
}

// connectSocket returns the two ends of a connection, and runs read on the polled one.
func connectSocket(t *testing.T, poller *Poller, read func(*Socket), onDrained func()) (net.Conn, *Socket) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	require.NoError(t, client.SetDeadline(time.Now().Add(time.Minute)))
	accepted, err := listener.AcceptTCP()
	require.NoError(t, err)
	socket, err := poller.AdoptSocket(accepted)
	require.NoError(t, err)
	var reader sync.WaitGroup
	reader.Go(func() { socket.RunReader(func() { read(socket) }, onDrained) })
	t.Cleanup(func() {
		_ = socket.Close()
		reader.Wait()
		_ = client.Close()
	})
	return client, socket
}

func echoBytes(socket *Socket) { _, _ = io.Copy(socket, socket) }

func requireEcho(t *testing.T, client net.Conn) {
	response := make([]byte, 4)
	_, err := client.Write([]byte("ping"))
	require.NoError(t, err)
	_, err = io.ReadFull(client, response)
	require.NoError(t, err)
	require.Equal(t, "ping", string(response))
}

func TestReaderGetsAllBytesBeforeEOF(t *testing.T) {
	expected, received := bytes.Repeat([]byte("0123456789"), 300_000), make(chan []byte, 1)
	client, _ := connectSocket(t, startPoller(t), func(socket *Socket) {
		data, _ := io.ReadAll(socket)
		received <- data
	}, nil)
	_, err := client.Write(expected)
	require.NoError(t, err)
	require.NoError(t, client.Close())
	require.True(t, bytes.Equal(expected, <-received))
}

func TestBlockedDrainStopsNoSocket(t *testing.T) {
	poller, resume := startPoller(t), make(chan struct{})
	defer close(resume)
	calls := make(chan bool, 2)
	calls <- false // The first turn precedes the polling.
	calls <- true
	close(calls)
	client, _ := connectSocket(t, poller, echoBytes, func() {
		if shouldBlock := <-calls; shouldBlock {
			<-resume
		}
	})
	for range 3 {
		requireEcho(t, client)
	}
}

func TestWriteToPeerThatDoesNotReadEnds(t *testing.T) {
	for name, endWrite := range map[string]func(*Socket){
		"deadline": func(socket *Socket) { require.NoError(t, socket.SetWriteDeadline(time.Now().Add(20*time.Millisecond))) },
		"close":    func(socket *Socket) { time.AfterFunc(20*time.Millisecond, func() { _ = socket.Close() }) },
	} {
		t.Run(name, func(t *testing.T) {
			_, socket := connectSocket(t, startPoller(t), echoBytes, nil)
			data := make([]byte, 64<<20)
			require.Less(t, socket.WriteWithoutBlocking(data), len(data))
			endWrite(socket)
			_, err := socket.Write(data)
			require.Error(t, err)
		})
	}
}

func TestTimerExpiresAfterEachStart(t *testing.T) {
	expiries := make(chan time.Time, 1)
	startTimer, err := startPoller(t).NewTimer(func() { expiries <- time.Now() })
	require.NoError(t, err)
	for _, delay := range []time.Duration{0, 5 * time.Millisecond} {
		startTime := time.Now()
		startTimer(delay)
		require.GreaterOrEqual(t, (<-expiries).Sub(startTime), delay)
	}
}

func TestDurableWritePadsDataAndReportsFailure(t *testing.T) {
	poller, path := startPoller(t), filepath.Join(t.TempDir(), "log")
	if poller.disk.contextID == 0 {
		t.Skip("io_setup is unavailable")
	}
	require.NoError(t, os.WriteFile(path, []byte("........"), 0o600))
	writeData := func(flags int, data string) bool {
		file, err := os.OpenFile(path, flags, 0)
		require.NoError(t, err)
		defer file.Close()
		results := make(chan bool, 1)
		return poller.StartDurableWrite(file.Fd(), []byte(data), 2, 4, func(isDurable bool) { results <- isDurable }) && <-results
	}
	require.True(t, writeData(os.O_WRONLY, "wxyz"))
	require.False(t, writeData(os.O_RDONLY, "no"))
	require.True(t, writeData(os.O_WRONLY, "ab"))
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "..ab\x00\x00..", string(contents))
}

func TestCloseEndsRemainingSockets(t *testing.T) {
	poller, err := New(func() {})
	require.NoError(t, err)
	client, _ := connectSocket(t, poller, echoBytes, nil)
	requireEcho(t, client)
	poller.Close()
	_, err = client.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}
