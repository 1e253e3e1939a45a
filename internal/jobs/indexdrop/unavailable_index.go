package indexdrop

import (
	"context"
	"errors"
	"time"

	"rangefill/internal/jobs/owner"
	"rangefill/internal/platform/concurrency"
)

const availabilityCheckInterval = time.Second

// advanceRemoval does not wait for older writers if an index is unavailable. They would wait for its ranges until their
// timeout, and the drop is the remedy for that outage.
func advanceRemoval(ctx context.Context, driver *owner.Driver) error {
	job := driver.Job
	watchContext, cancel := context.WithCancel(ctx)
	group := concurrency.NewWaitGroup(driver.Runtime)
	defer group.Wait()
	defer cancel()
	group.Go(func() {
		for concurrency.Sleep(watchContext, driver.Runtime, availabilityCheckInterval) == nil {
			// The lookup of a range that the directory lacks does not return.
			checkContext, cancelCheck := driver.Runtime.WithTimeout(watchContext, quorumCheckInterval)
			hasLostQuorum, err := hasIndexWithoutQuorum(checkContext, driver, job.Indexes)
			if cancelCheck(); hasLostQuorum || errors.Is(err, context.DeadlineExceeded) {
				// The next iteration repeats a failed attempt.
				_ = driver.Catalog.EndRetention(watchContext, job.TableId)
			}
		}
	})
	return removal.AdvanceRemoval(ctx, driver)
}
