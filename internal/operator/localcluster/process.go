package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"rangefill/internal/cluster/node"
	"rangefill/internal/platform/concurrency"
)

const (
	pollInterval = 10 * time.Millisecond
	// nodeStopTimeout leaves a single node time to hand over its work.
	nodeStopTimeout = 30 * time.Second
	// clusterStopTimeout is short, because no node is left to take over.
	clusterStopTimeout = 2 * time.Second
	killTimeout        = time.Minute
	// pauseTimeout ends the wait for a node that something else resumes meanwhile.
	pauseTimeout = 5 * time.Second
)

// ErrNotRunning means that a node has no process.
var ErrNotRunning = errors.New("the node is not running")

func (cluster *Cluster) getPIDPath(name string) string {
	return filepath.Join(cluster.Directory, "run", name+".pid")
}

// readPIDFile returns the recorded pid, and whether its process still holds the file's lock.
func (cluster *Cluster) readPIDFile(name string) (pid int, isRunning bool) {
	file, err := os.Open(cluster.getPIDPath(name))
	if err != nil {
		return 0, false
	}
	defer file.Close()
	lockError := syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB)
	contents, _ := io.ReadAll(file)
	pid, _ = strconv.Atoi(strings.TrimSpace(string(contents)))
	return pid, pid > 0 && errors.Is(lockError, syscall.EWOULDBLOCK)
}

// GetPID returns the pid of a running or paused node, and otherwise 0.
func (cluster *Cluster) GetPID(name string) int {
	if pid, isRunning := cluster.readPIDFile(name); isRunning {
		return pid
	}
	return 0
}

// GetLatestPID returns the pid of a node's latest process, for display. It may have been reused.
func (cluster *Cluster) GetLatestPID(name string) int {
	pid, _ := cluster.readPIDFile(name)
	return pid
}

// ProcessState is the state of a node's process.
type ProcessState int

// The process states. Where /proc is absent, a paused process is reported as Running.
const (
	Exited ProcessState = iota
	Paused
	Running
)

// GetProcessState returns the state of a node's process without contacting it.
func (cluster *Cluster) GetProcessState(name string) ProcessState {
	pid := cluster.GetPID(name)
	if pid == 0 {
		return Exited
	}
	if process, err := procfs.NewProc(pid); err == nil {
		if statistics, err := process.Stat(); err == nil && statistics.State == "T" {
			return Paused
		}
	}
	return Running
}

// LaunchNode starts a node's process unless it is running, and does not wait until it is ready.
// extraEnvironment holds NAME=VALUE entries for this process only.
func (cluster *Cluster) LaunchNode(ctx context.Context, name string, extraEnvironment ...string) error {
	member, err := cluster.GetNode(name)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, killTimeout)
	defer cancel()
	for cluster.GetPID(name) == 0 {
		pidFile, err := node.LockFile(cluster.getPIDPath(name))
		if err == nil {
			defer pidFile.Close()
			return cluster.startProcess(member, pidFile, extraEnvironment)
		}
		if !errors.Is(err, node.ErrLocked) {
			return err
		}
		// Another process is reading the pid file or starting the node.
		if err := concurrency.Sleep(ctx, concurrency.System, time.Millisecond); err != nil {
			return fmt.Errorf("wait for the lock on %s: %w", cluster.getPIDPath(name), err)
		}
	}
	return nil
}

func (cluster *Cluster) startProcess(member Node, pidFile *os.File, extraEnvironment []string) error {
	if err := pidFile.Truncate(0); err != nil {
		return err
	}
	logFile, err := os.OpenFile(member.LogPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(cluster.binaryPath, cluster.makeArguments(member)...)
	// Later entries win, so the user's environment overrides the sizing.
	command.Env = slices.Concat(cluster.getManifest().makeSizingEnvironment(member.Role), os.Environ(), cluster.environment, extraEnvironment)
	command.Stdout, command.Stderr = logFile, logFile
	command.ExtraFiles = []*os.File{pidFile}
	command.SysProcAttr = makeProcessAttributes(cluster.isAttached)
	result := make(chan error)
	getLauncher() <- func() {
		result <- startWithAffinity(command, func(allowedCores []int) []int { return cluster.getManifest().selectCores(member, allowedCores) })
	}
	if err := <-result; err != nil {
		return fmt.Errorf("start %s: %w", member.Name, err)
	}
	go func() { _ = command.Wait() }()
	if _, err := fmt.Fprintln(pidFile, command.Process.Pid); err != nil {
		return errors.Join(err, command.Process.Kill())
	}
	return nil
}

// getLauncher returns the queue of a thread that never exits. Linux sends the parent-death signal
// when the thread that started a process exits.
var getLauncher = sync.OnceValue(func() chan<- func() {
	tasks := make(chan func())
	go func() {
		runtime.LockOSThread()
		for task := range tasks {
			task()
		}
	}()
	return tasks
})

func (cluster *Cluster) makeArguments(member Node) []string {
	manifest := cluster.getManifest()
	arguments := []string{
		string(member.Role), "--name=" + member.Name, "--zone=" + member.Zone, "--data-dir=" + member.DataDirectory,
		"--listen=" + member.Address, "--advertise=" + member.Address, "--http-listen=" + member.HTTPAddress,
		"--join=" + strings.Join(cluster.GetAddresses(node.RoleMeta), ","), "--certs-dir=" + cluster.CertsDirectory,
		"--lease-ttl=" + manifest.LeaseTTL.String(),
	}
	return append(arguments, manifest.Flags[member.Role]...)
}

func (cluster *Cluster) sendSignal(name string, signal syscall.Signal) error {
	pid := cluster.GetPID(name)
	if pid == 0 {
		return fmt.Errorf("signal %s: %w", name, ErrNotRunning)
	}
	if err := syscall.Kill(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("signal %s (pid %d): %w", name, pid, err)
	}
	return nil
}

// PauseNode sends SIGSTOP and waits until it has taken effect. On a busy host, threads keep running after the signal is sent.
func (cluster *Cluster) PauseNode(name string) error {
	err := cluster.sendSignal(name, syscall.SIGSTOP)
	for deadline := time.Now().Add(pauseTimeout); err == nil && hasUnstoppedThread(cluster.GetPID(name)) && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	return err
}

// hasUnstoppedThread ignores a thread in uninterruptible I/O, which stops when that ends.
func hasUnstoppedThread(pid int) bool {
	threads, _ := procfs.AllThreads(pid) // Empty without /proc or after an exit.
	return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		statistics, err := thread.Stat()
		return err == nil && (statistics.State == "R" || statistics.State == "S")
	})
}

// ResumeNode sends SIGCONT.
func (cluster *Cluster) ResumeNode(name string) error {
	return cluster.sendSignal(name, syscall.SIGCONT)
}

// KillNode sends SIGKILL, if the node is running, and waits until it has exited.
func (cluster *Cluster) KillNode(name string) error {
	member, err := cluster.GetNode(name)
	if err != nil {
		return err
	}
	return cluster.killNodes([]Node{member})
}

// KillAll sends SIGKILL to all nodes at once and waits until they have exited.
func (cluster *Cluster) KillAll() error {
	return cluster.killNodes(cluster.GetNodes())
}

// StopNode stops a node gracefully, and kills it if that takes too long or ctx ends.
func (cluster *Cluster) StopNode(ctx context.Context, name string) error {
	member, err := cluster.GetNode(name)
	if err != nil {
		return err
	}
	return cluster.stopNodes(ctx, []Node{member}, nodeStopTimeout)
}

// Stop ends all processes and keeps the data.
func (cluster *Cluster) Stop(ctx context.Context) error {
	// Workers and gateways go first, so that they can release their leases.
	return errors.Join(
		cluster.stopNodes(ctx, cluster.GetNodes(node.RoleWorker, node.RoleGateway), clusterStopTimeout),
		cluster.stopNodes(ctx, cluster.GetNodes(), clusterStopTimeout))
}

func (cluster *Cluster) stopNodes(ctx context.Context, members []Node, timeout time.Duration) error {
	if cluster.signalAndWait(ctx, members, timeout, syscall.SIGTERM, syscall.SIGCONT) == nil {
		return nil
	}
	return cluster.killNodes(members)
}

func (cluster *Cluster) killNodes(members []Node) error {
	return cluster.signalAndWait(context.Background(), members, killTimeout, syscall.SIGKILL)
}

func (cluster *Cluster) signalAndWait(ctx context.Context, members []Node, timeout time.Duration, signals ...syscall.Signal) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var failures []error
	for _, member := range members {
		for _, signal := range signals {
			if err := cluster.sendSignal(member.Name, signal); err != nil && !errors.Is(err, ErrNotRunning) {
				failures = append(failures, err)
			}
		}
	}
	if len(failures) > 0 {
		return errors.Join(failures...)
	}
	for _, member := range members {
		for cluster.GetPID(member.Name) != 0 {
			if err := concurrency.Sleep(ctx, concurrency.System, pollInterval/5); err != nil {
				return fmt.Errorf("wait for %s to exit after signal %q: %w", member.Name, signals[0], err)
			}
		}
	}
	return nil
}
