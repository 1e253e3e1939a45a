package node

import (
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// assumedMemoryBytes is the memory of a host without /proc.
const assumedMemoryBytes = 8 << 30

// GetAvailableMemoryBytes returns the memory that this process may use: the minimum of the host's
// memory and the limits of the process's cgroup and its ancestors, under cgroup v1 or v2.
func GetAvailableMemoryBytes() int64 {
	hostBytes := int64(assumedMemoryBytes)
	if fileSystem, err := procfs.NewDefaultFS(); err == nil {
		if info, err := fileSystem.Meminfo(); err == nil && info.MemTotalBytes != nil {
			hostBytes = int64(*info.MemTotalBytes)
		}
	}
	return applyCgroupLimits(os.DirFS("/"), hostBytes)
}

func applyCgroupLimits(root fs.FS, memoryBytes int64) int64 {
	memberships, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(memberships)) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) != 3 {
			continue
		}
		mountPoint, fileName := "sys/fs/cgroup", "memory.max"
		if slices.Contains(strings.Split(fields[1], ","), "memory") {
			mountPoint, fileName = "sys/fs/cgroup/memory", "memory.limit_in_bytes"
		} else if fields[1] != "" {
			continue
		}
		// A container may mount its own cgroup as the root, so that only the last file exists.
		for group := path.Join("/", fields[2]); ; group = path.Dir(group) {
			contents, _ := fs.ReadFile(root, path.Join(mountPoint, group, fileName))
			if limitBytes, err := strconv.ParseInt(strings.TrimSpace(string(contents)), 10, 64); err == nil {
				memoryBytes = min(memoryBytes, limitBytes)
			}
			if group == "/" {
				break
			}
		}
	}
	return memoryBytes
}
