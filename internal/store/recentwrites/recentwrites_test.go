package recentwrites

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

type fixedUptime struct {
	concurrency.Runtime
	uptime time.Duration
}

func (runtime fixedUptime) GetUptime() time.Duration { return runtime.uptime }

var allKeys = &pb.Span{StartKey: []byte{0}, EndKey: []byte{0xff}}

func appendKey(log *Log, index uint64, key string, uptime time.Duration) {
	log.AppendEntries(fixedUptime{uptime: uptime}, index-1, index, []*pb.PrewriteRequest{{Mutations: []*pb.Mutation{{Key: []byte(key)}}}})
}

// startLog returns a log at index 10, with the floor 100 and the locked key l.
func startLog(t *testing.T) *Log {
	log := new(Log)
	require.True(t, log.Activate(10, 0))
	log.Initialize(10, 100, [][]byte{[]byte("l")})
	return log
}

func requireKeys(t *testing.T, log *Log, index, fromTimestamp uint64, expected ...string) Selection {
	t.Helper()
	selection, isUsable := log.SelectKeys(index, fromTimestamp, allKeys)
	require.True(t, isUsable)
	var actual []string
	for _, key := range selection.Keys {
		actual = append(actual, string(key))
	}
	require.Equal(t, expected, actual)
	return selection
}

func TestReadOfOlderViewKeepsLaterWrite(t *testing.T) {
	log := startLog(t)
	appendKey(log, 11, "a", 0)
	appendKey(log, 12, "a", 0)
	log.RecordNewest(requireKeys(t, log, 11, 100, "a", "l"), []uint64{110, 105})
	requireKeys(t, log, 11, 105, "a")
	selection := requireKeys(t, log, 12, 110, "a")
	require.False(t, log.IsUnchanged(12, 200, 0))
	log.RecordNewest(selection, []uint64{120})
	require.True(t, log.IsUnchanged(12, 200, 0))
}

func TestBusyReplicaIsInitializedByLaterView(t *testing.T) {
	log := new(Log)
	appendKey(log, 11, "a", 0)
	require.False(t, log.Activate(10, 0))
	appendKey(log, 12, "b", 0)
	require.True(t, log.Activate(11, 0))
	log.Initialize(11, 100, nil)
	requireKeys(t, log, 12, 100, "b")
}

func TestLogIsUnusable(t *testing.T) {
	for name, makeRead := range map[string]func(*Log) (index, fromTimestamp uint64){
		"below the floor":  func(*Log) (uint64, uint64) { return 10, 99 },
		"before its start": func(*Log) (uint64, uint64) { return 9, 100 },
		"after a snapshot": func(*Log) (uint64, uint64) { return 20, 100 },
		"after a later reader": func(log *Log) (uint64, uint64) {
			log.IsUnchanged(10, 150, 0)
			return 10, 149
		},
		"after a gap": func(log *Log) (uint64, uint64) {
			appendKey(log, 12, "a", 0)
			return 12, 100
		},
		"without a recent read": func(log *Log) (uint64, uint64) {
			appendKey(log, 11, "a", idleTimeout+1)
			return 11, 100
		},
		"above its size limit": func(log *Log) (uint64, uint64) {
			appendKey(log, 11, string(make([]byte, MaxBytes)), 0)
			return 11, 100
		},
	} {
		t.Run(name, func(t *testing.T) {
			log := startLog(t)
			index, fromTimestamp := makeRead(log)
			_, isUsable := log.SelectKeys(index, fromTimestamp, allKeys)
			require.False(t, isUsable)
		})
	}
}
