package chaos

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// TestTableChangesFinishUnderLongWriters keeps overlapping write transactions of 1.25 to 3 s open, which outlast the first pause of a switch.
func TestTableChangesFinishUnderLongWriters(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startCluster(t, clusterOptions{rowCount: 1000, rangeCount: 1})
	var writers errgroup.Group
	var isStopped atomic.Bool
	defer isStopped.Store(true)
	for rowID := 1; rowID <= 36; rowID++ {
		writer, update := cluster.openSession(rowID%2, false), fmt.Sprint("UPDATE shop.orders SET status = status + 1 WHERE id = ", rowID)
		statements := []string{"BEGIN", update, fmt.Sprintf("SELECT SLEEP(%.2f)", 1.2+0.05*float64(rowID)), update, "COMMIT"}
		writers.Go(func() error {
			for !isStopped.Load() {
				for _, statement := range statements {
					if _, err := writer.Execute(cluster.ctx, statement); err != nil {
						return fmt.Errorf("%s: %w", statement, err)
					}
				}
			}
			return nil
		})
	}
	session := cluster.openSession(0, false)
	cluster.executeAll(session, "SELECT SLEEP(1)", "ALTER TABLE shop.orders ADD COLUMN flag INT NOT NULL DEFAULT 7")

	result := make(chan error, 1)
	cluster.background.Go(func() {
		_, err := session.Execute(cluster.makeStepContext(), "ALTER TABLE shop.orders MODIFY status INT UNSIGNED NOT NULL")
		result <- err
	})
	var jobOutput strings.Builder
	for len(result) == 0 && cluster.sleep(500*time.Millisecond) {
		jobOutput.WriteString(cluster.runCommand("job", "list"))
	}
	require.NoError(t, <-result)
	require.Contains(t, jobOutput.String(), "attempt 1 of the switch failed")
	isStopped.Store(true)
	require.NoError(t, writers.Wait())
}
