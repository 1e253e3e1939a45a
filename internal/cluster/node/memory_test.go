package node

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestApplyCgroupLimits(t *testing.T) {
	const hostBytes = 1000
	for name, test := range map[string]struct {
		memberships   string
		limits        map[string]string
		expectedBytes int64
	}{
		"no cgroup":            {"", nil, hostBytes},
		"v2 without limit":     {"0::/\n", map[string]string{"memory.max": "max\n"}, hostBytes},
		"v2 container":         {"0::/\n", map[string]string{"memory.max": "500\n"}, 500},
		"v2 limit of ancestor": {"0::/a/b\n", map[string]string{"a/b/memory.max": "700\n", "a/memory.max": "300\n"}, 300},
		"v1 container":         {"4:memory:/docker/a\n0::/\n", map[string]string{"memory/memory.limit_in_bytes": "200\n"}, 200},
		"v1 without limit":     {"4:memory:/\n", map[string]string{"memory/memory.limit_in_bytes": "9223372036854771712\n"}, hostBytes},
	} {
		root := fstest.MapFS{"proc/self/cgroup": {Data: []byte(test.memberships)}}
		for fileName, contents := range test.limits {
			root["sys/fs/cgroup/"+fileName] = &fstest.MapFile{Data: []byte(contents)}
		}
		require.Equal(t, test.expectedBytes, applyCgroupLimits(root, hostBytes), name)
	}
}
