package histogram

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBucketsCoverLatenciesInOrder(t *testing.T) {
	for latency := time.Microsecond; latency < 10*time.Second; latency += latency/20 + time.Microsecond {
		bucket := findBucket(latency)
		require.Less(t, latency, getBucketEnd(bucket))
		require.GreaterOrEqual(t, latency, getBucketEnd(bucket-1))
	}
}
