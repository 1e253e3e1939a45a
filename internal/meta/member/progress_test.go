package member

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/rpc"
)

func TestCrashAfterOpeningEtcdKeepsProof(t *testing.T) {
	certsDirectory := t.TempDir()
	require.NoError(t, node.CreateCredentials(certsDirectory))
	credentials, err := rpc.LoadCredentials(certsDirectory)
	require.NoError(t, err)
	config := Config{
		Name: "self", Directory: t.TempDir(), ListenAddress: "127.0.0.1:0", AdvertiseAddress: "127.0.0.1:0",
		Credentials: credentials, Logger: slog.New(slog.DiscardHandler), ReportProblem: func(string) {},
	}
	progress := progressRecord{new(node.SharedCounters)}
	runWithoutRecording := func() *Member {
		member, err := New(config)
		require.NoError(t, err)
		server, err := member.createServer(t.Context(), progress)
		require.NoError(t, err)
		server.Start()
		server.HardStop()
		return member
	}
	first := runWithoutRecording().identity.getIdentity()
	require.False(t, runWithoutRecording().start.Load().IsProvedCurrent)
	unproved := runWithoutRecording()
	require.False(t, unproved.start.Load().IsProvedCurrent, "a start without a proof must not create one")
	progress.counters[runIDCounter].Store(unproved.runID)
	for crashCount := range 3 {
		require.True(t, runWithoutRecording().start.Load().IsProvedCurrent, "crash_count=%d", crashCount)
	}
	require.False(t, progress.isReachedBy(first, logPosition{}))
}
