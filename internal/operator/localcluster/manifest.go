package localcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"rangefill/internal/cluster/node"
	"rangefill/internal/platform/concurrency"
)

const (
	manifestFileName = "cluster.json"
	lockFileName     = "cluster.lock"
)

// manifest is the content of cluster.json. A published manifest is never modified.
type manifest struct {
	LeaseTTL  time.Duration          `json:"lease_ttl_ns"`
	ZoneCount int                    `json:"zone_count"`
	HostCount int                    `json:"host_count,omitempty"`
	CoreCount int                    `json:"core_count"`
	Flags     map[node.Role][]string `json:"flags"`
	// LastNumbers holds the highest node number per role, so that names are never reused.
	LastNumbers  map[node.Role]int `json:"last_numbers"`
	Nodes        []Node            `json:"nodes"`
	RemovedNodes []Node            `json:"removed_nodes,omitempty"`
}

func (manifest manifest) getNodes(roles ...node.Role) []Node {
	return slices.DeleteFunc(slices.Clone(manifest.Nodes), func(member Node) bool {
		return len(roles) > 0 && !slices.Contains(roles, member.Role)
	})
}

func (cluster *Cluster) readManifest() (manifest, error) {
	result := manifest{LastNumbers: map[node.Role]int{}}
	path := filepath.Join(cluster.Directory, manifestFileName)
	contents, err := os.ReadFile(path)
	if err != nil {
		return result, err
	}
	if err := json.Unmarshal(contents, &result); err != nil {
		return result, fmt.Errorf("decode %s: %w", path, err)
	}
	for _, members := range [][]Node{result.Nodes, result.RemovedNodes} {
		for index := range members {
			cluster.setPaths(&members[index])
		}
	}
	return result, nil
}

func (cluster *Cluster) setPaths(member *Node) {
	member.DataDirectory = filepath.Join(cluster.Directory, "data", member.Name)
	member.LogPath = filepath.Join(cluster.Directory, "logs", member.Name+".log")
}

// updateManifest applies change to the current manifest, or to an empty one, and saves the result.
func (cluster *Cluster) updateManifest(ctx context.Context, change func(*manifest) error) error {
	lock, err := waitForLock(ctx, filepath.Join(cluster.Directory, lockFileName))
	if err != nil {
		return err
	}
	defer lock.Close()
	manifest, err := cluster.readManifest()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := change(&manifest); err != nil {
		return err
	}
	contents, err := json.MarshalIndent(manifest, "", "  ")
	if err != nil {
		return err
	}
	if err := node.WriteFileAtomically(filepath.Join(cluster.Directory, manifestFileName), append(contents, '\n')); err != nil {
		return err
	}
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	cluster.manifest = manifest
	return nil
}

// appendNodes adds count nodes to manifest, if count is positive, and returns them.
func (cluster *Cluster) appendNodes(manifest *manifest, role node.Role, zone string, count int) ([]Node, error) {
	if count <= 0 {
		return nil, nil
	}
	if len(manifest.Nodes)+count > MaxNodeCount {
		return nil, fmt.Errorf("a local cluster has at most %d nodes; cannot add %d to %d", MaxNodeCount, count, len(manifest.Nodes))
	}
	firstPorts, err := reservePortBlocks(filepath.Join(cluster.Directory, lockFileName), count)
	if err != nil {
		return nil, err
	}
	for _, firstPort := range firstPorts {
		manifest.LastNumbers[role]++
		number := manifest.LastNumbers[role]
		member := Node{
			Name: fmt.Sprintf("%s-%d", role, number), Role: role, Zone: zone,
			Address: formatAddress(firstPort), HTTPAddress: formatAddress(firstPort + 1),
		}
		if manifest.HostCount > 1 && (role == node.RoleStore || role == node.RoleWorker) {
			member.Address = fmt.Sprintf("127.0.0.%d:%d", 1+(number-1)%manifest.HostCount, firstPort)
		}
		if zone == "" && manifest.ZoneCount > 0 {
			member.Zone = manifest.findEmptiestZone(role)
		}
		cluster.setPaths(&member)
		manifest.Nodes = append(manifest.Nodes, member)
	}
	return manifest.Nodes[len(manifest.Nodes)-count:], nil
}

// findEmptiestZone returns the first zone with the fewest nodes of role.
func (manifest *manifest) findEmptiestZone(role node.Role) (zone string) {
	nodeCounts := map[string]int{}
	for _, member := range manifest.Nodes {
		if member.Role == role {
			nodeCounts[member.Zone]++
		}
	}
	for index := range manifest.ZoneCount {
		if candidate := fmt.Sprintf("zone-%d", index+1); zone == "" || nodeCounts[candidate] < nodeCounts[zone] {
			zone = candidate
		}
	}
	return zone
}

func waitForLock(ctx context.Context, path string) (*os.File, error) {
	for {
		lock, err := node.LockFile(path)
		if !errors.Is(err, node.ErrLocked) {
			return lock, err
		}
		if err := concurrency.Sleep(ctx, concurrency.System, pollInterval); err != nil {
			return nil, fmt.Errorf("wait for the lock on %s: %w", path, err)
		}
	}
}
