package localcluster

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"
)

// Ports lie below the ephemeral ranges of Linux (32768) and macOS (49152), so that no outgoing
// connection takes the port of a stopped node.
const (
	minPort       = 11000
	endPort       = 32000
	portBlockSize = 2
)

func formatAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// reservePortBlocks returns the first ports of count free blocks. A reservation is a symbolic link to
// ownerPath in a directory that all of the user's clusters share, so it covers stopped nodes too and
// ends when the cluster's directory is deleted.
func reservePortBlocks(ownerPath string, count int) ([]int, error) {
	directory := filepath.Join(os.TempDir(), fmt.Sprintf("rangefill-ports-%d", os.Getuid()))
	if err := os.MkdirAll(directory, 0o700); err != nil {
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
	for _, blockIndex := range rand.Perm((endPort - minPort) / portBlockSize) {
		firstPort := minPort + blockIndex*portBlockSize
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
