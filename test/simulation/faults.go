package simulation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"rangefill/internal/jobs/queue"
)

// maxFaultDuration exceeds the time after which a dead store is fenced, or presumed lost.
const maxFaultDuration = 3 * leaseTTL

// drawFault is drawChance until the faults end.
func (world *world) drawFault(probability float64) bool {
	return world.areFaultsActive && world.drawChance(probability)
}

// drawScaledDuration makes each of the two orders of magnitude below limit equally likely.
func (world *world) drawScaledDuration(limit time.Duration) time.Duration {
	return world.drawDuration(0, limit>>world.random.IntN(7))
}

func (world *world) startFaults() {
	world.areFaultsActive, world.preemptionProbability = true, world.config.PreemptionProbability
	world.mayLoseRuns = world.config.LossProbability+world.config.LongDelayProbability > 0 || world.config.ConfirmsDisks
	if world.config.ConfirmsDisks {
		world.healAfter(time.Hour, "unconfirmed disks", "stores", func() {
			for _, target := range world.stores {
				target.crashProcess(false)
				target.startIfAllowed()
			}
		})
	}
	if world.config.HasDeadStore {
		world.injectAfter(world.drawDuration(0, world.config.FaultDuration), func() {
			dead := world.stores[len(world.stores)-1]
			world.logger.Debug("fault", "kind", "death", "target", dead.name)
			dead.holdDown()
			world.crashStoreFor(dead, true, maxFaultDuration)
		})
	}
	world.repeatFault(world.config.FaultInterval, func() { world.injectFault(drawElement(world.scheduler, world.workers)) })
	world.repeatFault(world.config.ChurnInterval, func() { world.client.Go(func() { world.changeRandomRange(world.client.context) }) })
}

func (world *world) endFaults() {
	world.logger.Debug("the faults end")
	world.areFaultsActive, world.preemptionProbability = false, 0
	for _, pending := range world.faultEndTimers {
		if pending.fire != nil {
			pending.fire()
		}
	}
}

// repeatFault calls inject at random intervals with the given mean, until the faults end.
func (world *world) repeatFault(meanInterval time.Duration, inject func()) {
	if meanInterval > 0 {
		world.injectAfter(world.drawDuration(0, 2*meanInterval), func() {
			inject()
			world.repeatFault(meanInterval, inject)
		})
	}
}

// injectAfter calls inject after delay, unless the faults have ended by then.
func (world *world) injectAfter(delay time.Duration, inject func()) {
	world.callAfter(delay, func() {
		if world.areFaultsActive {
			inject()
		}
	})
}

// healAfter calls heal after duration, or when the faults end if that is sooner.
func (world *world) healAfter(duration time.Duration, kind, target string, heal func()) {
	world.logger.Debug("fault", "kind", kind, "target", target, "duration", duration)
	var pending *timer
	pending = world.callAfter(duration, func() {
		pending.fire = nil
		heal()
	})
	world.faultEndTimers = append(world.faultEndTimers, pending)
}

func (world *world) drawFaultDuration() time.Duration {
	if world.drawChance(0.3) {
		return world.drawDuration(0, maxFaultDuration)
	}
	return world.drawScaledDuration(maxFaultDuration)
}

func (world *world) healLater(kind, target string, heal func()) {
	world.healAfter(world.drawFaultDuration(), kind, target, heal)
}

// injectFault applies one fault, chosen by the configured weights. A worker fault hits worker.
func (world *world) injectFault(worker *machine) {
	config := world.config
	var chosen func()
	totalWeight := 0
	for _, kind := range []struct {
		weight int
		inject func()
	}{
		{config.WorkerWeight, func() { world.injectWorkerFault(worker) }},
		{config.WorkerCutWeight, func() {
			world.mayLoseRuns = true
			world.healAfter(world.drawDuration(0, time.Minute), "cut from stores", worker.name, world.blockLinks([]string{worker.name}, world.listStoreNames(), true))
		}},
		{config.GatewayWeight, func() { world.injectProcessFault(drawElement(world.scheduler, world.gateways)) }},
		{config.MetaWeight, world.injectMetaFault},
		{config.IssuerWeight, world.injectIssuerFault},
		{config.StoreWeight, world.injectStoreFault},
		{config.DiskLossWeight, func() { world.runSequence((*faultSequence).loseAcknowledgedWrites) }},
		{config.DivergentLogWeight, func() { world.runSequence((*faultSequence).restoreDivergentLog) }},
		{config.StalledSyncWeight, func() { world.runSequence((*faultSequence).crashDuringStalledSync) }},
		{config.DeposedLeaderWeight, func() { world.runSequence((*faultSequence).resumeDeposedLeader) }},
		{config.FileDamageWeight, world.damageFile},
		{config.PartitionWeight, world.injectPartition},
		{config.ControlWeight, func() { world.startClient(world.controlJob) }},
	} {
		if totalWeight += kind.weight; kind.weight > 0 && world.random.IntN(totalWeight) < kind.weight {
			chosen = kind.inject
		}
	}
	if chosen != nil {
		world.statistics.FaultCount++
		chosen()
	}
}

// injectProcessFault kills, stops or pauses a process, or makes its wall clock jump.
func (world *world) injectProcessFault(target *machine) {
	switch choice := world.random.IntN(7); {
	case target.current == nil:
	case choice < 2:
		world.statistics.RestartCount++
		world.healLater("kill", target.name, target.holdDown())
		target.killProcess()
	case choice < 3:
		world.stopProcess(target)
	case choice < 6:
		world.healLater("pause", target.name, target.current.pauseTasks())
	default:
		target.current.clockOffset += world.drawDuration(-time.Hour, time.Hour)
		world.logger.Debug("fault", "kind", "clock jump", "target", target.name, "offset", target.current.clockOffset)
	}
}

func (world *world) stopProcess(target *machine) {
	world.statistics.RestartCount++
	world.healLater("stop", target.name, target.holdDown())
	target.current.stop()
}

func (world *world) injectWorkerFault(worker *machine) {
	if !world.drawChance(0.3) {
		world.injectProcessFault(worker)
		return
	}
	// The lease expires unnoticed, at once, and the process continues as a zombie.
	world.logger.Debug("fault", "kind", "lease expiry", "target", worker.name)
	_ = world.metadata.RevokeLease(context.Background(), world.getEntry(queue.MakeWorkerKey(worker.name)).Lease)
}

func (world *world) injectMetaFault() {
	world.injectProcessFault(drawElement(world.scheduler, world.metas))
	if world.drawChance(0.5) {
		world.logger.Debug("fault", "kind", "etcd election")
		world.metaLeader = nil
		world.metadata.Compact()
	}
}

// blockLinks drops all messages from senders to receivers, and with isSymmetric also the reverse.
func (world *world) blockLinks(senders, receivers []string, isSymmetric bool) (heal func()) {
	changeCounts := func(change int) {
		for _, sender := range senders {
			for _, receiver := range receivers {
				if world.blockedLinks[link{sender, receiver}] += change; isSymmetric {
					world.blockedLinks[link{receiver, sender}] += change
				}
			}
		}
	}
	changeCounts(1)
	return func() { changeCounts(-1) }
}

func listNames(machines []*machine) (names []string) {
	for _, listed := range machines {
		names = append(names, listed.name)
	}
	return names
}

func (world *world) listStoreNames() (names []string) {
	for _, store := range world.stores {
		names = append(names, store.name)
	}
	return names
}

// injectPartition cuts one node from all others, from one role, or from a random half.
func (world *world) injectPartition() {
	names, storeNames := append(listNames(world.machines), world.etcd.name), world.listStoreNames()
	isolated := []string{drawElement(world.scheduler, slices.Concat(listNames(world.machines), storeNames, storeNames))}
	half := slices.DeleteFunc(slices.Clone(names), func(string) bool { return world.drawChance(0.5) })
	others := drawElement(world.scheduler, [][]string{names, half, storeNames, listNames(world.gateways), append(listNames(world.metas), world.etcd.name)})
	if world.drawChance(0.5) {
		isolated, others = others, isolated
	}
	isSymmetric := world.drawChance(0.7)
	world.mayLoseRuns = true
	world.healLater("partition", fmt.Sprint(isolated, others, isSymmetric), world.blockLinks(isolated, others, isSymmetric))
}
