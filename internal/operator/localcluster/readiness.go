package localcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"rangefill/internal/cluster/node"
	"rangefill/internal/platform/concurrency"
)

const (
	startTimeout  = 3 * time.Minute
	healthTimeout = 2500 * time.Millisecond
	// unresponsiveTimeout is how long StartAll waits for a node that was already running: it may be
	// paused, or about to exit after a signal.
	unresponsiveTimeout = 3 * time.Second
	// problemTimeout outlasts the problems that end once the other nodes have started.
	problemTimeout = 15 * time.Second
	// In a cluster of minHeadStartNodeCount nodes, the others start once a meta node is ready, or after metaHeadStart.
	minHeadStartNodeCount = 32
	metaHeadStart         = 5 * time.Second
)

// ErrNeedsOperator means that a node waits for another node or for an operator's command.
var ErrNeedsOperator = errors.New("is running, but cannot serve")

// healthClient uses no proxy and keeps no connections.
var healthClient = &http.Client{Timeout: healthTimeout, Transport: &http.Transport{DisableKeepAlives: true}}

// GetHealth returns the answer of the node's process to a health check, or the zero value. It waits at most 2.5 s.
func (cluster *Cluster) GetHealth(ctx context.Context, member Node) (health node.Health) {
	pid := cluster.GetPID(member.Name)
	if pid == 0 {
		return health
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+member.HTTPAddress+node.HealthPath, nil)
	if err != nil {
		return health
	}
	response, err := healthClient.Do(request)
	if err != nil {
		return health
	}
	defer response.Body.Close()
	if json.NewDecoder(response.Body).Decode(&health) != nil || health.PID != pid {
		return node.Health{}
	}
	return health
}

// WaitUntilReady waits until a node passes its health check. It fails at once if the process exits,
// and with ErrNeedsOperator if the node reports a problem for problemTimeout.
func (cluster *Cluster) WaitUntilReady(ctx context.Context, name string) error {
	member, err := cluster.GetNode(name)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	backoff := concurrency.Backoff{Limit: 5*pollInterval + time.Duration(len(cluster.getManifest().Nodes))*time.Millisecond}
	for problemStartTime := time.Now(); ; {
		switch health := cluster.GetHealth(ctx, member); {
		case health.IsReady:
			return nil
		case health.Problem == "":
			problemStartTime = time.Now()
		case time.Since(problemStartTime) > problemTimeout:
			return fmt.Errorf("%s %w: %s", name, ErrNeedsOperator, health.Problem)
		}
		if cluster.GetPID(name) == 0 {
			if node.HasExitedAsRemoved(filepath.Join(cluster.Directory, "data", name)) {
				return fmt.Errorf("%s exited: %w", name, node.ErrRemoved)
			}
			return fmt.Errorf("%s exited; %s ends with:\n%s", name, member.LogPath, member.ReadLogTail(10))
		}
		if err := backoff.Wait(ctx, concurrency.System); err != nil {
			return fmt.Errorf("%s is not ready: %w; %s ends with:\n%s", name, err, member.LogPath, member.ReadLogTail(10))
		}
	}
}

// StartNode starts a node from whatever its data directory holds, unless it is running, and waits
// until it is ready.
func (cluster *Cluster) StartNode(ctx context.Context, name string) error {
	if err := cluster.waitForResponseOrExit(ctx, name); err != nil {
		return err
	}
	if err := cluster.LaunchNode(ctx, name); err != nil {
		return err
	}
	return cluster.WaitUntilReady(ctx, name)
}

// waitForResponseOrExit gives a node that has a process time to either answer or exit.
func (cluster *Cluster) waitForResponseOrExit(ctx context.Context, name string) error {
	waitContext, cancel := context.WithTimeout(ctx, unresponsiveTimeout)
	defer cancel()
	_ = cluster.WaitUntilReady(waitContext, name) // The caller looks at the pid.
	return ctx.Err()
}

// StartAll starts the nodes that are not running and waits until they are ready and SQL is served.
// It fails with ErrNeedsOperator also for a node that was already running. A node that finds itself removed leaves the manifest.
func (cluster *Cluster) StartAll(ctx context.Context) error {
	group, groupContext := errgroup.WithContext(ctx)
	// Until meta serves, the retries of hundreds of nodes would take the host's cores from it.
	headStart, endHeadStart := context.WithTimeout(groupContext, metaHeadStart)
	defer endHeadStart()
	for _, member := range cluster.GetNodes() {
		group.Go(func() error {
			if member.Role == node.RoleMeta {
				defer endHeadStart()
			} else if len(cluster.GetNodes()) >= minHeadStartNodeCount {
				<-headStart.Done()
			}
			if err := cluster.waitForResponseOrExit(groupContext, member.Name); err != nil {
				return err
			}
			if cluster.GetPID(member.Name) != 0 && cluster.GetHealth(groupContext, member).Problem == "" {
				return nil
			}
			err := cluster.StartNode(groupContext, member.Name)
			if errors.Is(err, node.ErrRemoved) {
				return cluster.RemoveNode(groupContext, member.Name)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return cluster.waitForSQL(ctx)
}

func (cluster *Cluster) waitForSQL(ctx context.Context) error {
	const sqlProbeTimeout = 5 * time.Second
	if len(cluster.GetNodes(node.RoleGateway)) == 0 {
		return nil
	}
	database, err := cluster.OpenDatabase()
	if err != nil {
		return err
	}
	defer database.Close()
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	var backoff concurrency.Backoff
	for {
		// Unlike a ping, this needs meta nodes whose history the stores have confirmed.
		attemptContext, cancelAttempt := context.WithTimeout(ctx, sqlProbeTimeout)
		_, err := database.ExecContext(attemptContext, "SHOW DATABASES")
		if cancelAttempt(); err == nil {
			return nil
		}
		for _, member := range cluster.GetNodes(node.RoleStore) {
			if cluster.GetHealth(ctx, member).Problem == "" {
				continue
			}
			if err := cluster.WaitUntilReady(ctx, member.Name); errors.Is(err, ErrNeedsOperator) {
				return err
			}
		}
		if backoff.Wait(ctx, concurrency.System) != nil {
			return fmt.Errorf("no gateway serves SQL: %w", err)
		}
	}
}

// ReadLogTail returns up to lineCount lines from the end of the node's log.
func (member Node) ReadLogTail(lineCount int) string {
	const maxTailBytes = 64 << 10
	file, err := os.Open(member.LogPath)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-maxTailBytes, io.SeekEnd) // Fails for a shorter file, which is then read whole.
	contents, _ := io.ReadAll(file)
	lines := strings.Split(strings.TrimSpace(string(contents)), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}

// RestartNode stops a node gracefully, if it is running, and starts it again.
func (cluster *Cluster) RestartNode(ctx context.Context, name string) error {
	if err := cluster.StopNode(ctx, name); err != nil {
		return err
	}
	return cluster.StartNode(ctx, name)
}
