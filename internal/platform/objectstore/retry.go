package objectstore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"rangefill/internal/platform/concurrency"
)

// startRetryTimeout outlasts a restart of a server, and lets a job with a wrong endpoint fail.
const startRetryTimeout = 3 * time.Minute

// ErrUnavailable means that a request has failed in the network, in the server, or for a lack of credentials that may end.
var ErrUnavailable = errors.New("S3 is unavailable")

// RetryWhileUnavailable repeats the first requests of a job while they fail with ErrUnavailable, for a few minutes.
func RetryWhileUnavailable(ctx context.Context, runtime concurrency.Runtime, request func() error) error {
	startUptime := runtime.GetUptime()
	for backoff := (concurrency.Backoff{}); ; {
		err := request()
		if !errors.Is(err, ErrUnavailable) {
			return err
		}
		if runtime.GetUptime()-startUptime >= startRetryTimeout {
			return fmt.Errorf("%w (after retries for %s)", err, startRetryTimeout)
		}
		if err := backoff.Wait(ctx, runtime); err != nil {
			return err
		}
	}
}
