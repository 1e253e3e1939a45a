package events

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/platform/concurrency"
)

func TestEachChangeIsRecordedOnceAndOldEventsAreDeleted(t *testing.T) {
	store := metakvtest.NewMemory(concurrency.System)
	var observations []Observation
	for index := range MaxEventCount {
		observations = append(observations, Observation{Subject: strconv.Itoa(index), State: "dead", Event: Event{Message: strconv.Itoa(index)}})
	}
	for _, state := range []string{"dead", "dead", "alive"} {
		recorder, err := NewRecorder(t.Context(), concurrency.System, store)
		require.NoError(t, err)
		observations[5].State = state
		require.NoError(t, recorder.RecordChanges(t.Context(), observations))
	}
	events, err := ListEvents(t.Context(), store)
	require.NoError(t, err)
	require.Len(t, events, MaxEventCount)
	require.Equal(t, []string{"1", "5"}, []string{events[0].Message, events[MaxEventCount-1].Message})
}
