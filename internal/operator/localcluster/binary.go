package localcluster

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
)

// SelectBinary returns a Cluster for the same directory that starts nodes with binaryPath. It fails unless that
// binary can query the running cluster, which excludes other programs and a release older than the cluster version.
func (cluster *Cluster) SelectBinary(ctx context.Context, binaryPath string) (*Cluster, error) {
	binaryPath, err := filepath.Abs(binaryPath)
	if err != nil {
		return nil, err
	}
	var errorOutput strings.Builder
	command := exec.CommandContext(ctx, binaryPath, "job", "list", "--json", "--connect-timeout", "5s", "--dir", cluster.Directory)
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s cannot query the cluster (%w) %s", binaryPath, err, strings.TrimSpace(errorOutput.String()))
	}
	if !json.Valid(output) {
		return nil, fmt.Errorf("%s is not a rangefill binary: `job list --json` printed no JSON", binaryPath)
	}
	selected, err := newCluster(Config{Directory: cluster.Directory, BinaryPath: binaryPath, Environment: cluster.environment, IsAttached: cluster.isAttached})
	if err != nil {
		return nil, err
	}
	selected.manifest = cluster.getManifest()
	return selected, nil
}
