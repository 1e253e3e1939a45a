package jobs

import (
	"bytes"
	"context"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

func TestSampleOfLargeValuesFitsInTheMemoryBudget(t *testing.T) {
	runWithCluster(t, 100, func(t *testing.T, cluster *fakeCluster) {
		cluster.getValue = func(id int) []byte { return bytes.Repeat([]byte{byte(id)}, 128<<10) }
		cluster.startWorker(1, sizing.Options{})
		cluster.waitForPublic(cluster.submitIndex(&pb.Index{Name: "by_prefix", Parts: []*pb.KeyPart{{ColumnIndex: 1, PrefixLength: 20}}}))
		require.Less(t, cluster.maxSampleBytes, 5<<20)
	})
}

func makeExpressionIndex(expression string) *pb.Index {
	return &pb.Index{Name: "by_expression", Encoding: pb.CurrentKeyEncoding, Parts: []*pb.KeyPart{{Expression: expression}}}
}

func TestLargeIntermediateValuesRollABuildBack(t *testing.T) {
	const operand = "REPEAT('a', 1000000 + id)"
	for expression, expectedState := range map[string]string{
		"LENGTH(REPEAT('a', 60000000 + id))":                                               "rolled_back",
		"LENGTH(CONCAT(" + strings.Repeat(operand+", ", 20) + "''))":                       "rolled_back",
		strings.Repeat("LENGTH(LEFT("+operand+", ", 20) + "1" + strings.Repeat(")", 40):    "rolled_back",
		"LENGTH(" + strings.Repeat("CONCAT('a', ", 20) + operand + strings.Repeat(")", 21): "public",
	} {
		runWithCluster(t, 1, func(t *testing.T, cluster *fakeCluster) {
			cluster.startWorker(1, sizing.Options{})
			status := cluster.waitForStatus(cluster.submitIndex(makeExpressionIndex(expression)), (*queue.JobStatus).IsFinished)
			require.Equal(t, expectedState, status.State, expression)
			require.Equal(t, expectedState != "public", strings.Contains(status.Error, "intermediate values"), status.Error)
		})
	}
}

func TestRunOfUnexpectedlyLongEntriesFitsInItsSlot(t *testing.T) {
	runWithCluster(t, 3072, func(t *testing.T, cluster *fakeCluster) {
		cluster.chunkRowCount = cluster.rowCount
		cluster.getValue = func(id int) []byte {
			// The sample has every third row.
			value := make([]byte, 1+min(id%3, 1)*10_000)
			_, _ = rand.NewChaCha8([32]byte{byte(id), byte(id >> 8)}).Read(value)
			return value
		}
		cluster.startWorker(1, sizing.Options{})
		cluster.waitForPublic(cluster.submitIndex(makeExpressionIndex("COALESCE(`value`, x'00')")))
		copyCount := 0
		for _, files := range cluster.runFiles {
			copyCount += len(files)
		}
		require.Greater(t, copyCount, 2)
	})
}

func TestLargeDefinitionEndsABuildAndAllowsADrop(t *testing.T) {
	runWithCluster(t, 10, func(t *testing.T, cluster *fakeCluster) {
		cluster.startWorker(1, sizing.Options{})
		cluster.waitForPublic(cluster.submitBuild("commented"))
		tables := catalog.New(concurrency.System, cluster.metadata, cluster)
		table, err := tables.GetTableByID(t.Context(), cluster.table.TableId)
		require.NoError(t, err)
		next := table.CloneVT()
		next.Indexes[0].Comment = strings.Repeat("x", 5<<20)
		_, err = tables.PublishTable(t.Context(), table, next, nil)
		require.NoError(t, err)

		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		require.ErrorContains(t, cluster.jobs.Wait(ctx, cluster.submitBuild("second")), "too large")
		require.NoError(t, cluster.jobs.DropIndex(ctx, next, "commented"))
	})
}

func TestWaitingDropSparesARenamedTable(t *testing.T) {
	runWithCluster(t, 10, func(t *testing.T, cluster *fakeCluster) {
		cluster.startWorker(1, sizing.Options{})
		cluster.waitForPublic(cluster.submitBuild("by_value"))
		table, err := catalog.New(concurrency.System, cluster.metadata, cluster).GetTableByID(t.Context(), cluster.table.TableId)
		require.NoError(t, err)
		table.Name = "former_name"
		require.ErrorContains(t, cluster.jobs.DropIndex(t.Context(), table.Table, "by_value"), "nothing was dropped")
	})
}
