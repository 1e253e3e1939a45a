package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyDeparturesOfSimilarAgeAreConfirmedEarly(t *testing.T) {
	for ageStep, isExpected := range map[time.Duration]bool{time.Millisecond: true, 30 * time.Millisecond: false} {
		var timeouts clientTimeouts
		for index := range minUniformSpan.Milliseconds() + 1 {
			require.False(t, timeouts.isConfirmed)
			timeouts.recordAbandonment(time.Duration(index)*time.Millisecond, time.Second-time.Duration(index)*ageStep)
		}
		require.Equal(t, isExpected, timeouts.isConfirmed, "age_step=%s", ageStep)
	}
}
