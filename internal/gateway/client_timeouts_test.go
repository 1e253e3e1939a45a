package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyDeparturesOfSimilarAgeAreConfirmedEarly(t *testing.T) {
	for ageStep, isExpected := range map[time.Duration]bool{time.Millisecond: true, 30 * time.Millisecond: false} {
		var timeouts clientTimeouts
		for index := range minUniformSpan/time.Millisecond + 1 {
			require.False(t, timeouts.isConfirmed)
			timeouts.recordAbandonment(index*time.Millisecond, time.Second-index*ageStep)
		}
		require.Equal(t, isExpected, timeouts.isConfirmed, "age_step=%s", ageStep)
	}
}
