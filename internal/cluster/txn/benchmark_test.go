package txn_test

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/txn"
)

// BenchmarkHotRow updates an indexed column of one row from 32 sessions on several clients.
func BenchmarkHotRow(b *testing.B) {
	const sessionCount = 32
	meta := startCluster(b)
	for _, clientCount := range []int{1, 2, 4} {
		b.Run(fmt.Sprintf("clients=%d", clientCount), func(b *testing.B) {
			fixture := newFixture(b, meta)
			var clients []*txn.Client
			for range clientCount {
				clients = append(clients, startClient(b, meta, kvclient.Connect(meta)))
			}
			var startedCount, attemptCount atomic.Int64
			var mutex sync.Mutex
			var latencies []time.Duration
			var group errgroup.Group
			b.ResetTimer()
			for session := range sessionCount {
				group.Go(func() error {
					for startedCount.Add(1) <= int64(b.N) {
						startTime := time.Now()
						err := runWithRetries(fixture.ctx, clients[session%clientCount], func(transaction *txn.Transaction) error {
							attemptCount.Add(1)
							tuple, _, err := transaction.Get(fixture.ctx, fixture.makeKey("a"))
							value := decodeValue(tuple)
							return errors.Join(err, transaction.Put(fixture.makeKey("a"), encodeValue(value+1)),
								transaction.DeleteEntry(fixture.makeKey("f"+strconv.Itoa(value))), transaction.PutEntry(fixture.makeKey("f"+strconv.Itoa(value+1))))
						})
						if err != nil {
							return err
						}
						mutex.Lock()
						latencies = append(latencies, time.Since(startTime))
						mutex.Unlock()
					}
					return nil
				})
			}
			require.NoError(b, group.Wait())
			require.Equal(b, b.N, fixture.readValue("a"))
			b.ReportMetric(float64(attemptCount.Load())/float64(b.N), "attempts/op")
			b.ReportMetric(float64(slices.Max(latencies).Milliseconds()), "max-ms")
		})
	}
}
