package queue

import (
	"context"
	"errors"

	"rangefill/internal/cluster/metakv"
)

// AbandonRestoredJobs prepares an old copy of the queue for use. Its builds may have continued or ended
// since, under fencing tokens that the copy issues again, and the stores may hold runs of later job ids.
func (client *Client) AbandonRestoredJobs(ctx context.Context) error {
	const skippedJobIDCount = 1_000_000
	state, err := client.readState(ctx, statusPrefix)
	if err != nil {
		return err
	}
	for _, job := range state.ListJobs() {
		if err := client.Cancel(ctx, job.Record.Id); err != nil && !errors.Is(err, ErrInvalidState) {
			return err
		}
	}
	_, err = metakv.AllocateIDs(ctx, client.runtime, client.store, lastJobIDKey, skippedJobIDCount)
	return err
}
