package chaos

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/test/history"
)

var (
	isFullRun       = flag.Bool("full", false, "run every test, not only the short form")
	binaryPath      = flag.String("binary", os.Getenv("RANGEFILL_FAULT_BINARY"), "rangefill binary built with the tag faultinject; empty = build it")
	outputDirectory = flag.String("output-dir", filepath.Join(os.TempDir(), "rangefill-chaos"), "directory for the logs of failed tests")
)

const (
	// progressTimeout bounds each step of a cluster without active faults. Exceeding it means stuck.
	progressTimeout = 2 * time.Minute
	pollInterval    = 25 * time.Millisecond
	defaultLeaseTTL = 3 * time.Second
)

// requireFullRun skips the test in the short form.
func requireFullRun(t *testing.T) {
	if !*isFullRun {
		t.Skip("runs with -full (make chaos)")
	}
}

func getBinaryPath(t *testing.T) string {
	if *binaryPath == "" {
		return clustertest.BuildBinary(t, "faultinject")
	}
	path, err := filepath.Abs(*binaryPath)
	require.NoError(t, err)
	return path
}

// clusterOptions describes a cluster. Zero fields select 3 stores, 2 workers, 2 gateways and
// 100,000 rows in 20 ranges.
type clusterOptions struct {
	storeCount, workerCount, zoneCount int
	gatewayCount, hostCount            int
	rowCount, rangeCount, rowBytes     int
	seed                               uint64
	leaseTTL                           time.Duration
	metaFlags, storeFlags, workerFlags []string
	environment                        []string
}

// testCluster is a loaded cluster whose nodes are restarted when they exit.
type testCluster struct {
	*localcluster.Cluster
	t        *testing.T
	ctx      context.Context
	options  clusterOptions
	client   *history.Cluster
	gateways history.Gateways
	recorder *history.Recorder
	// background holds the goroutines that end with ctx.
	background  sync.WaitGroup
	controllers map[string]*nodeController
	powerMutex  sync.Mutex

	timelineMutex sync.Mutex
	timeline      bytes.Buffer
}

func startCluster(t *testing.T, options clusterOptions) *testCluster {
	options.rowCount, options.rangeCount = cmp.Or(options.rowCount, 100_000), cmp.Or(options.rangeCount, 20)
	options.seed = cmp.Or(options.seed, 1)
	ctx, cancel := context.WithCancel(context.Background())
	t.Cleanup(cancel)
	local, err := localcluster.Start(ctx, localcluster.Config{
		Directory: t.TempDir(), BinaryPath: getBinaryPath(t), CoreCount: 4, IsAttached: true,
		StoreCount: cmp.Or(options.storeCount, 3), WorkerCount: cmp.Or(options.workerCount, 2), GatewayCount: cmp.Or(options.gatewayCount, 2), ZoneCount: options.zoneCount,
		HostCount: options.hostCount, LeaseTTL: cmp.Or(options.leaseTTL, defaultLeaseTTL), Environment: options.environment,
		Flags: map[node.Role][]string{node.RoleMeta: options.metaFlags, node.RoleStore: options.storeFlags, node.RoleWorker: options.workerFlags},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, local.KillAll()) })
	password, err := node.ReadRootPassword(local.CertsDirectory)
	require.NoError(t, err)
	cluster := &testCluster{
		Cluster: local, t: t, ctx: ctx, options: options, controllers: map[string]*nodeController{},
		client:   history.NewCluster(clustertest.ConnectMeta(t, local)),
		gateways: history.Gateways{Addresses: local.GetAddresses(node.RoleGateway), Password: password},
	}
	for _, member := range local.GetNodes() {
		controller := &nodeController{Node: member, cluster: cluster}
		cluster.controllers[member.Name] = controller
		cluster.background.Go(controller.superviseProcess)
	}
	t.Cleanup(func() {
		if t.Failed() {
			cluster.saveDiagnostics()
		}
		cancel()
		cluster.background.Wait()
		if t.Failed() {
			cluster.saveLogs()
		} else if cluster.recorder != nil {
			cluster.recorder.Stop()
		}
	})
	arguments := []string{"workload", "init", "--rows", strconv.Itoa(options.rowCount), "--ranges", strconv.Itoa(options.rangeCount), "--seed", fmt.Sprint(options.seed)}
	if options.rowBytes > 0 {
		arguments = append(arguments, "--row-bytes", strconv.Itoa(options.rowBytes))
	}
	cluster.runCommand(arguments...)
	cluster.recordEvent("loaded %d rows in %d ranges", options.rowCount, options.rangeCount)
	return cluster
}

// recordEvent appends to the timeline, which is saved beside the node logs if the test fails.
func (cluster *testCluster) recordEvent(format string, arguments ...any) {
	cluster.timelineMutex.Lock()
	defer cluster.timelineMutex.Unlock()
	fmt.Fprintf(&cluster.timeline, "%s %s\n", time.Now().Format("15:04:05.000"), fmt.Sprintf(format, arguments...))
}

func (cluster *testCluster) makeCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, getBinaryPath(cluster.t), append(arguments, "--dir", cluster.Directory)...)
	command.Env = append(os.Environ(), "GOMAXPROCS=2")
	return command
}

// runCommand runs a client command that must succeed, and returns its output.
func (cluster *testCluster) runCommand(arguments ...string) string {
	cluster.t.Helper()
	output, err := cluster.makeCommand(cluster.makeStepContext(), arguments...).CombinedOutput()
	require.NoError(cluster.t, err, "rangefill %s: %s", strings.Join(arguments, " "), output)
	return string(output)
}

// makeStepContext returns a context that ends after progressTimeout.
func (cluster *testCluster) makeStepContext() context.Context {
	ctx, cancel := context.WithTimeout(cluster.ctx, progressTimeout)
	cluster.t.Cleanup(cancel)
	return ctx
}

// sleep returns false if the test has ended.
func (cluster *testCluster) sleep(duration time.Duration) bool {
	select {
	case <-cluster.ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// waitUntil polls check until it returns nil, and fails the test after progressTimeout.
func (cluster *testCluster) waitUntil(description string, check func(ctx context.Context) error) {
	cluster.t.Helper()
	for deadline := time.Now().Add(progressTimeout); ; cluster.sleep(pollInterval) {
		ctx, cancel := context.WithTimeout(cluster.ctx, 10*time.Second)
		err := check(ctx)
		cancel()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			cluster.t.Fatalf("no progress: waited %s until %s: %v", progressTimeout, description, err)
		}
	}
}

func (cluster *testCluster) getControllers(roles ...node.Role) []*nodeController {
	var controllers []*nodeController
	for _, member := range cluster.GetNodes(roles...) {
		controllers = append(controllers, cluster.controllers[member.Name])
	}
	return controllers
}

// findOwner returns the elected worker, or nil.
func (cluster *testCluster) findOwner(ctx context.Context) *nodeController {
	entry, _ := cluster.client.Meta.KV.Get(ctx, metakv.OwnerKey)
	return cluster.controllers[string(entry.Value)]
}

// findMetaLeader returns the leader of etcd, or nil.
func (cluster *testCluster) findMetaLeader(ctx context.Context) *nodeController {
	members, _ := cluster.client.Meta.ListMembers(ctx)
	for _, member := range members {
		for _, controller := range cluster.getControllers(node.RoleMeta) {
			if member.IsLeader && controller.Address == member.Address {
				return controller
			}
		}
	}
	return nil
}

func (cluster *testCluster) waitForNode(description string, find func(context.Context) *nodeController) (found *nodeController) {
	cluster.t.Helper()
	cluster.waitUntil(description, func(ctx context.Context) error {
		found = find(ctx)
		return expectTrue(found != nil, "there is none")
	})
	return found
}

func (cluster *testCluster) waitForOwner() *nodeController {
	return cluster.waitForNode("an owner is elected", cluster.findOwner)
}

// getOtherWorkers returns every worker except one.
func (cluster *testCluster) getOtherWorkers(excluded *nodeController) []*nodeController {
	return slices.DeleteFunc(cluster.getControllers(node.RoleWorker), func(worker *nodeController) bool { return worker == excluded })
}

// expectTrue returns nil if condition holds, and the formatted error otherwise.
func expectTrue(condition bool, format string, arguments ...any) error {
	if condition {
		return nil
	}
	return fmt.Errorf(format, arguments...)
}

func (cluster *testCluster) getOutputPath(name string) string {
	directory := filepath.Join(*outputDirectory, strings.ReplaceAll(cluster.t.Name(), "/", "-"))
	_ = os.MkdirAll(directory, 0o700)
	return filepath.Join(directory, name)
}

// saveDiagnostics saves what needs running nodes.
func (cluster *testCluster) saveDiagnostics() {
	ctx, cancel := context.WithTimeout(cluster.ctx, 10*time.Second)
	defer cancel()
	var group sync.WaitGroup
	for name, arguments := range map[string][]string{"jobs": {"job", "list"}, "status": {"cluster", "status"}, "ranges": {"range", "list"}} {
		group.Go(func() {
			output, _ := cluster.makeCommand(ctx, append(arguments, "--json")...).CombinedOutput()
			_ = os.WriteFile(cluster.getOutputPath(name+".json"), output, 0o600)
		})
	}
	for name, controller := range cluster.controllers {
		for extension, path := range map[string]string{".goroutines": "/debug/pprof/goroutine?debug=1", ".metrics": "/metrics"} {
			group.Go(func() {
				body, _ := controller.sendRequest(ctx, "GET", path, nil)
				_ = os.WriteFile(cluster.getOutputPath(name+extension), body, 0o600)
			})
		}
	}
	group.Wait()
}

func (cluster *testCluster) saveLogs() {
	for _, member := range cluster.GetNodes() {
		contents, _ := os.ReadFile(member.LogPath)
		_ = os.WriteFile(cluster.getOutputPath(member.Name+".log"), contents, 0o600)
	}
	if cluster.recorder != nil {
		_ = cluster.recorder.Stop().WriteFile(cluster.getOutputPath("history.json"))
	}
	_ = os.WriteFile(cluster.getOutputPath("timeline.log"), cluster.timeline.Bytes(), 0o600)
	cluster.t.Logf("logs: %s", cluster.getOutputPath(""))
}
