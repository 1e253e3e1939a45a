// Package jobs is the worker role: it runs a worker and an owner candidate under one lease.
//
// The engine is the packages queue, owner, worker and takeover. Each kind of job is a package that MakeKinds
// lists. Kinds that fill keyspaces share package pipeline.
package jobs

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"runtime"
	"runtime/debug"
	"slices"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/node"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/jobs/indexverify"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

const (
	minMemoryBytes        = 64 << 20
	maxDefaultMemoryBytes = 1 << 30
	// The program's code and the idle process take about this much of the budget.
	codeBytes, idleHeapBytes = 40 << 20, 24 << 20
	// A subtask waits for stores and etcd about half of the time, so a core needs several.
	slotsPerCore        = 3
	minDefaultSlotCount = 4
	minDefaultSlotBytes = 32 << 20
	maxSlotBytes        = 256 << 20
	// maxStripeCount bounds the record of a run, which every worker watches.
	maxStripeCount = 64
	// The heap is mostly reused buffers without pointers, so a collection costs less than the page
	// faults of letting the heap double.
	garbageCollectionPercent = 50
	// A heap reserve of this part of the budget avoids the many collections of a small
	// heap at the start of a build, each of which also empties the pools of buffers.
	heapReserveDivisor = 6
	// This part of the budget may hold parsed JSON documents. Rows that large leave the sort buffers nearly empty.
	documentBudgetDivisor = 2
)

// Options are the settings of the worker role. The zero value selects the defaults. The sizes of a
// build come from the owner that plans it.
type Options struct {
	// MemoryBytes is the memory budget of the process. 0 = 1 GiB, or three quarters of the available memory if that is less.
	MemoryBytes uint64
	// SlotCount is the number of subtasks that run at once. 0 = derived from cores, memory and the row limit.
	SlotCount int
	// CheckpointRowLimit bounds the uncommitted rows of a subtask. 0 = 4 million, or more if that saves a level of the shuffle.
	CheckpointRowLimit uint64
	// SubtaskRowCount is the approximate number of rows per subtask. 0 = derived from the table and the slots.
	SubtaskRowCount uint64
	// MaxMergeWidth is the number of runs above which runs are combined. 0 = derived from memory.
	MaxMergeWidth int
	// RunCopyCount is 2 or 0 for two copies of each run. 1 keeps one unsynced copy, which builds 3% faster
	// and needs less space, but a store's death then repeats its share of the scan (journal/run-copies.md).
	RunCopyCount int
	// StripeCount is the number of stripes per run. 0 = derived from the stores and the runs' size.
	StripeCount int
	// AvoidsLocalScans divides a scan by keys even if workers run on the stores' hosts (journal/workers-beside-stores.md).
	AvoidsLocalScans bool
	// ForwardingMode is a worker.ForwardingMode, or empty for worker.ForwardAuto.
	ForwardingMode string
}

// makeRegistration divides four fifths of the free memory among the slots. The rest is for network
// buffers and garbage.
func (options Options) makeRegistration(name string) (*pb.WorkerRegistration, error) {
	if options.MemoryBytes < minMemoryBytes || options.SlotCount < 0 {
		return nil, fmt.Errorf("memory_bytes=%d (expected at least %d), slots=%d (expected at least 0)", options.MemoryBytes, minMemoryBytes, options.SlotCount)
	}
	if options.RunCopyCount < 0 || options.RunCopyCount > 2 {
		return nil, fmt.Errorf("run_copies=%d (expected 0, 1 or 2)", options.RunCopyCount)
	}
	if options.StripeCount < 0 || options.StripeCount > maxStripeCount {
		return nil, fmt.Errorf("run_stripes=%d (expected 0 to %d)", options.StripeCount, maxStripeCount)
	}
	if !slices.Contains([]worker.ForwardingMode{"", worker.ForwardAuto, worker.ForwardAlways, worker.ForwardNever}, worker.ForwardingMode(options.ForwardingMode)) {
		return nil, fmt.Errorf("forward_uploads=%q (expected auto, always or never)", options.ForwardingMode)
	}
	bufferBytes := max((options.MemoryBytes-codeBytes-idleHeapBytes)/5*4, options.MemoryBytes/8)
	slotCount := uint64(options.SlotCount)
	if slotCount == 0 {
		slotCount = max(min(uint64(slotsPerCore*runtime.GOMAXPROCS(0)), bufferBytes/minDefaultSlotBytes), minDefaultSlotCount)
	}
	return &pb.WorkerRegistration{
		Name: name, SlotCount: uint32(slotCount), IsSlotCountFixed: options.SlotCount > 0,
		SlotBytes:    min(bufferBytes/slotCount, maxSlotBytes),
		RunCopyCount: uint32(options.RunCopyCount), CheckpointRowLimit: options.CheckpointRowLimit, SubtaskRowCount: options.SubtaskRowCount,
		MaxMergeWidth: uint32(options.MaxMergeWidth),
	}, nil
}

// Run serves the worker role until ctx ends.
func Run(ctx context.Context, environment *node.Environment, options Options) error {
	options.MemoryBytes = cmp.Or(options.MemoryBytes, uint64(min(max(node.GetAvailableMemoryBytes()/4*3, minMemoryBytes), maxDefaultMemoryBytes)))
	registration, err := options.makeRegistration(environment.Config.Name)
	if err != nil {
		return err
	}
	registration.Host, _, _ = net.SplitHostPort(environment.Config.AdvertiseAddress)
	rowcodec.SetDocumentBudget(int64(options.MemoryBytes / documentBudgetDivisor))
	reserveBytes := int64(options.MemoryBytes / heapReserveDivisor)
	defer node.ReserveHeap(reserveBytes)()
	debug.SetMemoryLimit(int64(options.MemoryBytes-codeBytes) + reserveBytes)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(garbageCollectionPercent)
	}
	cpu := &cpuLimiter{limits: environment.StartBulkLimits(ctx)}
	if err := cpu.priority.lowerPriority(); err != nil {
		environment.Logger.Warn("the worker runs at normal CPU priority", "error", err)
	}
	go cpu.followTraffic(ctx)
	listener, err := net.Listen("tcp", environment.Config.ListenAddress)
	if err != nil {
		return fmt.Errorf("--listen=%q: %w", environment.Config.ListenAddress, err)
	}
	client := kvclient.Connect(environment.Meta)
	server := rpc.NewServer(environment.Credentials)
	defer server.Stop()
	go func() {
		if err := server.Serve(listener); err != nil && ctx.Err() == nil {
			environment.Logger.Error("the worker's gRPC server has stopped", "error", err)
		}
	}()
	go indexverify.RunPendingVerifications(ctx, environment.Meta, environment.Config.Name, environment.Logger)
	RunNode(ctx, NodeConfig{
		Runtime: concurrency.System, Metadata: environment.Meta.KV, KV: client, Cluster: newCluster(environment.Meta),
		Stores: &storeCache{fetchStores: environment.Meta.ListStoresBriefly},
		Logger: environment.Logger, Registration: registration, LeaseTTL: environment.Config.LeaseTTL, OnReady: environment.MarkReady,
		BulkLimits: cpu.limits, ForwardingMode: worker.ForwardingMode(options.ForwardingMode),
		Kinds: MakeKinds(sizing.Options{
			CheckpointRowLimit: options.CheckpointRowLimit, SubtaskRowCount: options.SubtaskRowCount, MaxMergeWidth: options.MaxMergeWidth, RunCopyCount: options.RunCopyCount,
			StripeCount: options.StripeCount, AvoidsScanGroups: options.AvoidsLocalScans,
		}),
	})
	return nil
}

// EstimateBuild predicts the duration and the space of building the indexes on table.
func EstimateBuild(ctx context.Context, meta *metaclient.Client, table *pb.Table, indexes []*pb.Index) (*sizing.Estimate, error) {
	jobs := queue.NewClient(concurrency.System, meta.KV)
	var resources sizing.Resources
	var err error
	if resources.Workers, err = jobs.ListWorkers(ctx); err != nil {
		return nil, err
	}
	if resources.RowLimit, err = jobs.GetRowLimit(ctx); err != nil {
		return nil, err
	}
	if resources.PendingSpace, err = jobs.GetPendingSpace(ctx); err != nil {
		return nil, err
	}
	if resources.Stores, err = newCluster(meta).ListStores(ctx); err != nil {
		return nil, err
	}
	return sizing.EstimateBuild(ctx, kvclient.Connect(meta), table, indexes, resources)
}
