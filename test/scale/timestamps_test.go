package scale

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
)

const timestampDuration = 4 * time.Second

// measureTimestamps lets each client request one timestamp after another.
func measureTimestamps(b *testing.B, clients []*metaclient.Client) {
	latenciesByClient := make([][]time.Duration, len(clients))
	var loops sync.WaitGroup
	endTime := time.Now().Add(timestampDuration)
	for index, client := range clients {
		loops.Go(func() {
			for startTime := time.Now(); startTime.Before(endTime); startTime = time.Now() {
				_, err := client.GetTimestamp(b.Context())
				assert.NoError(b, err)
				latenciesByClient[index] = append(latenciesByClient[index], time.Since(startTime))
			}
		})
	}
	loops.Wait()
	latencies := slices.Sorted(slices.Values(slices.Concat(latenciesByClient...)))
	b.ReportMetric(float64(len(latencies))/timestampDuration.Seconds(), "requests/s")
	for unit, percentile := range map[string]int{"p50-ms": 50, "p99-ms": 99, "max-ms": 100} {
		b.ReportMetric(latencies[(len(latencies)-1)*percentile/100].Seconds()*1000, unit)
	}
}

func BenchmarkTimestamps(b *testing.B) {
	cluster := clustertest.Start(b, localcluster.Config{})
	var clients []*metaclient.Client
	addClients := func(totalCount int) {
		for len(clients) < totalCount {
			clients = append(clients, clustertest.ConnectMeta(b, cluster))
			_, err := clients[len(clients)-1].GetTimestamp(b.Context())
			require.NoError(b, err)
		}
	}
	addClients(40)
	b.Run("1_client", func(b *testing.B) { measureTimestamps(b, clients[:1]) })
	b.Run("40_clients", func(b *testing.B) { measureTimestamps(b, clients) })
	for name, injectFault := range map[string]func(string) error{"killed_leader": cluster.KillNode, "paused_leader": cluster.PauseNode} {
		b.Run(name, func(b *testing.B) {
			members, err := clients[0].ListMembers(b.Context())
			require.NoError(b, err)
			leaderName := members[slices.IndexFunc(members, func(member metaclient.Member) bool { return member.IsLeader })].Name
			time.AfterFunc(time.Second, func() { assert.NoError(b, injectFault(leaderName)) })
			measureTimestamps(b, clients)
			require.NoError(b, cluster.KillNode(leaderName))
			require.NoError(b, cluster.RestartNode(b.Context(), leaderName))
			time.Sleep(2 * time.Second)
		})
	}
	addClients(1000)
	b.Run("1000_clients", func(b *testing.B) { measureTimestamps(b, clients) })
}
