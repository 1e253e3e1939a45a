package localcluster

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"
)

const (
	minPort       = 10000
	endPort       = 65536
	portBlockSize = 2
)

// getEphemeralPortRange returns the first and the last port of outgoing connections.
func getEphemeralPortRange() (firstPort, lastPort int) {
	contents, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // Absent except on Linux.
	if _, err := fmt.Sscan(string(contents), &firstPort, &lastPort); err != nil {
		return 32768, endPort - 1
	}
	return firstPort, lastPort
}

// listPortBlocks returns the first ports of all blocks in random order, with the ephemeral ones
// last: an outgoing connection could take one of those while its node is stopped.
func listPortBlocks(firstEphemeralPort, lastEphemeralPort int) []int {
	var preferred, ephemeral []int
	for _, blockIndex := range rand.Perm((endPort - minPort) / portBlockSize) {
		firstPort := minPort + blockIndex*portBlockSize
		if firstPort+portBlockSize <= firstEphemeralPort || firstPort > lastEphemeralPort {
			preferred = append(preferred, firstPort)
		} else {
			ephemeral = append(ephemeral, firstPort)
		}
	}
	return append(preferred, ephemeral...)
}

func formatAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// createReservationDirectory uses TMPDIR only if /tmp is not writable, because processes with
// different values of TMPDIR still share the host's ports.
func createReservationDirectory() (directory string, err error) {
	for _, parentDirectory := range []string{"/tmp", os.TempDir()} {
		directory = filepath.Join(parentDirectory, fmt.Sprintf("rangefill-ports-%d", os.Getuid()))
		// Chmod fails for an existing directory of another user or of a read-only file system.
		if err = cmp.Or(os.MkdirAll(directory, 0o700), os.Chmod(directory, 0o700)); err == nil {
			break
		}
	}
	return directory, err
}

// reservePortBlocks returns the first ports of count free blocks. A reservation is a symbolic link to
// ownerPath in a directory that all of the user's clusters share, so it covers stopped nodes too and
// ends when the cluster's directory is deleted.
func reservePortBlocks(ownerPath string, count int) ([]int, error) {
	directory, err := createReservationDirectory()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	lock, err := waitForLock(ctx, filepath.Join(directory, "lock"))
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	var firstPorts []int
	for _, firstPort := range listPortBlocks(getEphemeralPortRange()) {
		path := filepath.Join(directory, strconv.Itoa(firstPort))
		if _, err := os.Stat(path); err == nil || !isPortBlockFree(firstPort) {
			continue
		}
		_ = os.Remove(path) // A dangling link of a deleted cluster, if any.
		if err := os.Symlink(ownerPath, path); err != nil {
			return nil, err
		}
		if firstPorts = append(firstPorts, firstPort); len(firstPorts) == count {
			return firstPorts, nil
		}
	}
	return nil, fmt.Errorf("ports %d-%d are free for only %d of %d nodes; delete unused cluster directories", minPort, endPort-1, len(firstPorts), count)
}

func isPortBlockFree(firstPort int) bool {
	for port := firstPort; port < firstPort+portBlockSize; port++ {
		listener, err := net.Listen("tcp", formatAddress(port))
		if err != nil {
			return false
		}
		listener.Close()
	}
	return true
}
