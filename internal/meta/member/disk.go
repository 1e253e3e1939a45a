package member

// etcd ends its process at a failed write, and offers no way to reopen its files. After a full disk
// the process therefore replaces itself, under the same pid, and waits for space before it starts etcd.

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.uber.org/zap/zapcore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/cluster/node"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
)

const (
	spaceProbeFileName = "space-probe"
	spaceProbeBytes    = 1 << 20
	spaceProbeInterval = time.Second
	stallDuration      = 3 * time.Second
)

// isDiskFull reads the text, because etcd and bbolt do not wrap every error.
func isDiskFull(message string) bool {
	return slices.ContainsFunc([]error{syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG}, func(err error) bool { return strings.Contains(message, err.Error()) })
}

// describeWriteFailure returns "" for nil.
func describeWriteFailure(err error) string {
	switch {
	case err == nil:
		return ""
	case isDiskFull(err.Error()):
		return "the disk is full; free some space, and the node recovers by itself"
	default:
		return err.Error()
	}
}

// restartIfDiskFull returns only if message names another failure, or the process cannot be replaced.
func restartIfDiskFull(message string) {
	if isDiskFull(message) {
		// etcd may need more space than the probe.
		time.Sleep(spaceProbeInterval - time.Since(processStartTime))
		_ = node.RestartProcess()
	}
}

var processStartTime = time.Now()

// restartHook receives etcd's fatal errors and panics.
type restartHook struct{ otherwise zapcore.CheckWriteAction }

func (hook restartHook) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	for _, field := range fields {
		if err, isError := field.Interface.(error); isError {
			restartIfDiskFull(err.Error())
		}
	}
	restartIfDiskFull(entry.Message)
	hook.otherwise.OnWrite(entry, fields)
}

// waitForDiskSpace leaves any other failure to the next write.
func (member *Member) waitForDiskSpace(ctx context.Context) {
	path := filepath.Join(member.config.Directory, spaceProbeFileName)
	defer member.config.ReportProblem("")
	for ctx.Err() == nil {
		err := os.WriteFile(path, make([]byte, spaceProbeBytes), 0o600)
		_ = os.Remove(path)
		if err == nil || !isDiskFull(err.Error()) {
			return
		}
		member.config.ReportProblem(describeWriteFailure(err))
		_ = concurrency.Sleep(ctx, concurrency.System, spaceProbeInterval)
	}
}

// waitForDatabaseCommit blocks while etcd writes its database.
func waitForDatabaseCommit(ctx context.Context, server *etcdserver.EtcdServer) {
	transaction := server.Backend().BatchTx()
	transaction.LockOutsideApply()
	defer transaction.Unlock()
	_ = faults.Reach(ctx, "meta.database_locked")
}

type diskMonitor struct {
	// writeStartTime is nil unless the member is waiting for its disk.
	writeStartTime atomic.Pointer[time.Time]
	// streams holds a *context.CancelFunc for each open stream.
	streams sync.Map
}

func (disk *diskMonitor) isStalled() bool {
	startTime := disk.writeStartTime.Load()
	return startTime != nil && time.Since(*startTime) > stallDuration
}

// monitorDisk moves the leadership and the watches away while the disk is stalled. etcd's
// heartbeats continue while only its database waits, so neither peers nor clients would leave.
func (member *Member) monitorDisk(ctx context.Context, server *etcdserver.EtcdServer) {
	for concurrency.SleepUntilTick(ctx, concurrency.System, sequenceInterval) == nil {
		if member.disk.isStalled() {
			member.transferLeadership(server)
			for cancel := range member.disk.streams.Range {
				(*cancel.(*context.CancelFunc))()
			}
		}
	}
}

type cancellableStream struct {
	grpc.ServerStream
	ctx context.Context //nolint:containedctx // gRPC reads a stream's context from the stream.
}

func (stream cancellableStream) Context() context.Context { return stream.ctx }

func (disk *diskMonitor) endStreamOnStall(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	if disk.isStalled() {
		return status.Error(codes.Unavailable, "the disk is stalled")
	}
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	disk.streams.Store(&cancel, nil)
	defer disk.streams.Delete(&cancel)
	// etcd's handler needs a lock to end a watch, which a stalled write may hold.
	result := make(chan error, 1)
	go func() { result <- handle(service, cancellableStream{stream, ctx}) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
}
