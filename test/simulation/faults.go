package simulation

import (
	"bytes"
	"context"
	"slices"
	"time"

	"rangefill/internal/backfill"
	"rangefill/internal/backfill/queue"
	"rangefill/internal/kvclient"
	"rangefill/internal/rpc/pb"
)

// workerNode is one run of a worker process.
type workerNode struct {
	*process
	stop context.CancelFunc
}

// drawFault is drawChance until the faults end.
func (world *world) drawFault(probability float64) bool {
	return world.areFaultsActive && world.drawChance(probability)
}

// startWorker runs the production worker role in a new process.
func (world *world) startWorker(position int, name string) {
	ctx, stop := context.WithCancel(world.context)
	node := &workerNode{process: &process{scheduler: world.scheduler, name: name}, stop: stop}
	world.workers[position] = node
	cluster := &clusterClient{world: world, process: node.process}
	metadata := &metadataClient{world: world, process: node.process, onCommit: func(ctx context.Context) {
		if world.hasActiveJob && world.drawFault(world.config.CommitFaultProbability) {
			world.injectFault(position)
			// A pause takes effect only where the process blocks.
			_ = node.sleep(ctx, 0)
		}
	}}
	node.Go(func() {
		backfill.RunNode(ctx, backfill.NodeConfig{
			Runtime: node.process, Metadata: metadata, KV: kvclient.New(node.process, cluster), Cluster: cluster,
			Logger: world.logger.With("worker", name), Sizing: world.config.Sizing, LeaseTTL: leaseTTL, LimitCPU: func(float64) int { return 1 },
			Registration: &pb.WorkerRegistration{Name: name, SlotCount: world.config.SlotCount, SlotBytes: world.config.SlotBytes},
		})
	})
}

// holdFault applies a fault now and removes it after a random time of up to maxDuration.
func (world *world) holdFault(isActive *bool, maxDuration time.Duration) {
	if !*isActive {
		*isActive = true
		world.callAfter(world.drawDuration(0, maxDuration), func() { *isActive = false })
	}
}

// injectFault applies one fault, chosen by the configured weights. A process fault hits the worker
// at position.
func (world *world) injectFault(position int) {
	config := world.config
	world.statistics.FaultCount++
	switch choice := world.random.IntN(config.WorkerFaultWeight + config.StoreFaultWeight + config.ControlWeight + 1); {
	case choice < config.WorkerFaultWeight:
		world.injectWorkerFault(position)
	case choice < config.WorkerFaultWeight+config.StoreFaultWeight:
		world.injectStoreFault()
	case choice < config.WorkerFaultWeight+config.StoreFaultWeight+config.ControlWeight:
		world.client.Go(func() { world.controlJob(world.context) })
	default:
		world.holdFault(&drawElement(world.scheduler, world.gateways).isPaused, 2*leaseTTL)
		world.metadata.Compact()
	}
}

func (world *world) injectWorkerFault(position int) {
	node := world.workers[position]
	if node.stop == nil {
		return
	}
	switch choice := world.random.IntN(11); {
	case choice < 3:
		// A crash, or a graceful stop.
		node.isCrashed = choice > 0
		node.stop()
		node.stop = nil
		world.statistics.RestartCount++
		world.callAfter(world.drawDuration(0, 2*leaseTTL), func() { world.startWorker(position, node.name) })
	case choice < 5:
		world.holdFault(&node.isPaused, 3*leaseTTL)
	case choice < 8:
		// The lease expires unnoticed, at once, and the process continues as a zombie.
		_ = world.metadata.RevokeLease(context.Background(), world.getEntry(queue.MakeWorkerKey(node.name)).Lease)
	case choice < 9:
		world.holdFault(&node.isPartitioned, 2*leaseTTL)
	case choice < 10:
		if world.config.MaxStoreCutDuration > 0 {
			world.holdFault(&node.isCutOffFromStores, world.config.MaxStoreCutDuration)
		}
	default:
		node.clockOffset += world.drawDuration(-time.Hour, time.Hour)
	}
}

func (world *world) injectStoreFault() {
	target := drawElement(world.scheduler, slices.DeleteFunc(slices.Clone(world.stores), func(candidate *store) bool { return candidate.isLost }))
	switch choice := world.random.IntN(10); {
	case choice < 3:
		world.holdFault(&target.isDown, 5*leaseTTL)
	case choice < 5:
		world.holdFault(&target.isFull, 2*leaseTTL)
	case choice < 7 && !target.isDown:
		world.destroyStore(target)
	case len(world.runNames) > 0:
		// A run loses one or both copies, silently or not.
		name := drawElement(world.scheduler, world.runNames)
		for _, holder := range world.stores {
			if data := bytes.Clone(holder.files[name]); data != nil && world.drawChance(0.7) {
				data[world.random.IntN(len(data))] ^= 1 << world.random.IntN(8)
				if holder.files[name] = data; world.drawChance(0.5) {
					delete(holder.files, name)
				}
			}
		}
	}
}

// destroyStore loses a store with its disk, and repairs its ranges on the others.
func (world *world) destroyStore(target *store) {
	target.isDown, target.isLost, target.files = true, true, nil
	world.addStore()
	for _, space := range world.keyspaces {
		for _, current := range space.ranges {
			if current.state.Range.FindReplica(target.id) != nil {
				world.moveRange(current)
			}
		}
	}
}

// controlJob acts as an operator: it pauses and resumes, limits, or cancels.
func (world *world) controlJob(ctx context.Context) {
	if len(world.jobIDs) == 0 {
		return
	}
	world.activeClientCount++
	defer func() { world.activeClientCount-- }()
	jobID := world.jobIDs[len(world.jobIDs)-1-world.random.IntN(min(len(world.jobIDs), 2))]
	switch choice := world.random.IntN(20); {
	case choice < 10:
		if world.jobs.Pause(ctx, jobID) == nil {
			world.statistics.PauseCount++
			_ = world.client.sleep(ctx, world.drawDuration(0, leaseTTL))
			_ = world.jobs.Resume(ctx, jobID)
		}
	case choice < 15:
		_ = world.jobs.SetRowLimit(ctx, 1+world.random.Uint64N(50))
		_ = world.client.sleep(ctx, world.drawDuration(0, 2*leaseTTL))
		_ = world.jobs.SetRowLimit(ctx, 0)
	case choice < 19 || !world.drawChance(0.3):
		_ = world.jobs.Cancel(ctx, jobID)
	default:
		world.isTableDropped = true
		_ = world.tables.DropTable(ctx, databaseName, tableName)
	}
}

// repeatFault calls inject at random intervals with the given mean, until the faults end.
func (world *world) repeatFault(meanInterval time.Duration, inject func()) {
	if meanInterval == 0 {
		return
	}
	world.callAfter(world.drawDuration(0, 2*meanInterval), func() {
		if world.areFaultsActive {
			inject()
			world.repeatFault(meanInterval, inject)
		}
	})
}
