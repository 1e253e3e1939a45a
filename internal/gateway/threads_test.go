package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestThreadCountRisesAtOnceAndFallsAfterAQuietWindow(t *testing.T) {
	controller := threadController{threadCount: 6, maxThreadCount: 6}
	for index, step := range []struct {
		coreCount     float64
		duration      time.Duration
		expectedCount int
	}{
		{0, shrinkInterval, minThreadCount},
		{1.9, cpuSampleInterval, 4},
		{3.9, cpuSampleInterval, 6},
		{2, cpuSampleInterval, 6},
		{0.1, shrinkInterval, 3},
		{2.4, shrinkInterval, 3},
	} {
		controller.addSample(step.coreCount, step.duration)
		require.Equal(t, step.expectedCount, controller.threadCount, "step_index=%d", index)
	}
}
