package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"strconv"
	"strings"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/tools/workload"
)

const (
	zoneCount           = 3
	maintainedIndexName = "idx_customer"
)

// cluster is controlled through SQL and the measured binary's commands, so its protocol may differ from this program's.
type cluster struct {
	*localcluster.Cluster
	dataset workload.Dataset
}

func startCluster(ctx context.Context, directory string) (*cluster, error) {
	started, err := localcluster.Start(ctx, localcluster.Config{
		Directory: directory, BinaryPath: *binaryPath, StoreCount: *storeCount, WorkerCount: zoneCount, GatewayCount: zoneCount, ZoneCount: zoneCount, IsAttached: true,
		LeaseTTL: *leaseTTL,
	})
	return &cluster{started, workload.Dataset{RowCount: *rowCount, Keys: workload.IntegerKeys, Seed: uint64(rand.Uint32())}}, err
}

// runCommand decodes the command's report into result, unless that is nil.
func (cluster *cluster) runCommand(ctx context.Context, result any, arguments ...string) error {
	command := exec.CommandContext(ctx, *binaryPath, append(arguments, "--dir", cluster.Directory, "--json")...)
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		return fmt.Errorf("%s: %w: %s%s", command, err, output, errorOutput.String())
	}
	if result == nil {
		return nil
	}
	return json.Unmarshal(output, result)
}

func (cluster *cluster) loadTable(ctx context.Context) error {
	if err := cluster.runCommand(ctx, nil, "workload", "init", fmt.Sprint("--rows=", *rowCount), fmt.Sprint("--ranges=", *rangeCount), fmt.Sprint("--seed=", cluster.dataset.Seed)); err != nil {
		return err
	}
	return cluster.runCommand(ctx, nil, "sql", "-e", fmt.Sprintf("CREATE INDEX %s ON %s (customer_id, created_at)", maintainedIndexName, workload.QualifiedTableName))
}

func (cluster *cluster) verifyIndex(ctx context.Context, indexName string) error {
	return cluster.runCommand(ctx, nil, "index", "verify", workload.QualifiedTableName, indexName)
}

func (cluster *cluster) getLastJobSeconds(ctx context.Context) (float64, error) {
	var jobs []struct {
		ElapsedSeconds float64 `json:"elapsed_seconds"`
	}
	if err := cluster.runCommand(ctx, &jobs, "job", "list"); err != nil {
		return 0, err
	}
	return jobs[len(jobs)-1].ElapsedSeconds, nil
}

// sumCounter adds a metric without labels over nodes.
func (cluster *cluster) sumCounter(ctx context.Context, nodes []localcluster.Node, metricName string) (sum float64, err error) {
	password, err := node.ReadRootPassword(cluster.CertsDirectory)
	if err != nil {
		return 0, err
	}
	for _, member := range nodes {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+member.HTTPAddress+"/metrics", nil)
		request.SetBasicAuth(node.RootUser, password)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return 0, err
		}
		body, err := io.ReadAll(response.Body)
		if err := errors.Join(err, response.Body.Close()); err != nil || response.StatusCode != http.StatusOK {
			return 0, errors.Join(fmt.Errorf("read the metrics of %s: status=%d", member.Name, response.StatusCode), err)
		}
		for line := range strings.Lines(string(body)) {
			if text, isFound := strings.CutPrefix(line, metricName+" "); isFound {
				value, _ := strconv.ParseFloat(strings.TrimSpace(text), 64)
				sum += value
			}
		}
	}
	return sum, nil
}
