package concurrency

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLazyTimeoutFollowsItsParentAndItsDeadline(t *testing.T) {
	cause := errors.New("cause")
	parent, cancelParent := context.WithCancelCause(t.Context())
	unobserved, cancelUnobserved := System.WithTimeout(parent, time.Hour)
	defer cancelUnobserved()
	outer, cancelOuter := System.WithTimeout(parent, time.Hour)
	defer cancelOuter()
	child, cancelChild := context.WithCancel(outer)
	defer cancelChild()
	require.NoError(t, unobserved.Err())
	cancelParent(cause)
	require.ErrorIs(t, context.Cause(unobserved), cause)
	require.ErrorIs(t, context.Cause(child), cause)

	cancelled, cancel := System.WithTimeout(t.Context(), time.Hour)
	cancel()
	require.ErrorIs(t, cancelled.Err(), context.Canceled)

	expiring, cancel := System.WithTimeout(t.Context(), minLazyTimeout)
	defer cancel()
	_, err := Receive(expiring, make(chan int))
	require.ErrorIs(t, err, context.DeadlineExceeded)
}
