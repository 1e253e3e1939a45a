package workload

import (
	"bufio"
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSampleFileRoundTrip(t *testing.T) {
	expected := []Sample{
		{ScheduledAt: time.UnixMilli(1_800_000_000_123), Latency: 1234 * time.Microsecond, IsWrite: true},
		{ScheduledAt: time.UnixMilli(1_800_000_000_124), Latency: operationTimeout, Err: errRecordedFailure},
	}
	var file bytes.Buffer
	output := bufio.NewWriter(&file)
	for _, sample := range expected {
		WriteSample(output, sample)
	}
	require.NoError(t, output.Flush())
	var actual []Sample
	require.NoError(t, ReadSamples(&file, func(sample Sample) { actual = append(actual, sample) }))
	require.Equal(t, expected, actual)
	require.ErrorContains(t, ReadSamples(strings.NewReader("1800000000123 12"), func(Sample) {}), `"1800000000123 12"`)
}
