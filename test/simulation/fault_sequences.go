package simulation

import (
	"fmt"
	"time"
)

// The loss of synced data matters only in rare states, which independent faults would seldom reach.
// A sequence leads up to one, with random roles, durations and optional steps. Other faults continue meanwhile.

// faultSequence schedules steps one after another. Its target is the store that forgets.
type faultSequence struct {
	*world
	target, holder, laggard *storeMachine
	// delay is the start of the next step.
	delay time.Duration
}

// runSequence does nothing while another sequence runs.
func (world *world) runSequence(addSteps func(*faultSequence)) {
	if world.isSequenceActive || world.config.HasDeadStore {
		return
	}
	world.isSequenceActive, world.mayLoseRuns = true, true
	others := world.random.Perm(len(world.stores) - 1)
	sequence := &faultSequence{world: world, target: world.stores[0], holder: world.stores[1+others[0]], laggard: world.stores[1+others[1]]}
	addSteps(sequence)
	world.injectAfter(sequence.delay, func() { world.isSequenceActive, world.isReadOnly = false, false })
}

// addStep runs inject with a random duration, and the next step after that duration.
func (sequence *faultSequence) addStep(minDuration, maxDuration time.Duration, inject func(duration time.Duration)) {
	duration := sequence.drawDuration(minDuration, maxDuration)
	sequence.injectAfter(sequence.delay, func() { inject(duration) })
	sequence.delay += duration
}

func (sequence *faultSequence) addPause(minDuration, maxDuration time.Duration) {
	sequence.delay += sequence.drawDuration(minDuration, maxDuration)
}

func (sequence *faultSequence) addPartition(minDuration, maxDuration time.Duration, sender string, receivers []string, isSymmetric bool) {
	sequence.addStep(minDuration, maxDuration, func(duration time.Duration) {
		sequence.healAfter(duration, "partition", fmt.Sprint(sender, receivers, isSymmetric), sequence.blockLinks([]string{sender}, receivers, isSymmetric))
	})
}

// addForgottenSteps copies the target's disk before the steps, and crashes the target after them to
// call changeDisk. With isHiddenFromMeta, meta cannot tell the copy from the current disk.
func (sequence *faultSequence) addForgottenSteps(isHiddenFromMeta bool, addSteps func(), maxOutage time.Duration, changeDisk func(*storeMachine)) {
	target, copyDelay := sequence.target, sequence.delay
	addSteps()
	forgottenDuration := sequence.delay - copyDelay
	sequence.injectAfter(copyDelay, func() {
		sequence.logger.Debug("copy the disk", "target", target.name)
		if target.diskCopy = target.disk.copyFiles(); isHiddenFromMeta {
			sequence.healAfter(forgottenDuration, "cut from meta", target.name, sequence.blockLinks([]string{target.name}, listNames(sequence.metas), true))
		}
	})
	sequence.addStep(0, sequence.drawScaledDuration(maxOutage), func(duration time.Duration) {
		sequence.crashStoreFor(target, sequence.drawChance(0.25), duration)
		changeDisk(target)
	})
}

// loseAcknowledgedWrites has only the target and the holder acknowledge writes. The target then loses
// them, and meets the laggard while the holder is down.
func (sequence *faultSequence) loseAcknowledgedWrites() {
	if sequence.drawChance(0.25) {
		// The target fences the holder.
		sequence.addStep(4*time.Second, 5*time.Second, func(duration time.Duration) { sequence.crashStoreFor(sequence.holder, false, duration) })
	}
	outage := sequence.drawDuration(0, 4*time.Second)
	sequence.addForgottenSteps(sequence.drawChance(0.6), func() {
		sequence.addPause(0, time.Second)
		sequence.addPartition(0, 3*time.Second, sequence.laggard.name, sequence.listStoreNames(), true)
		sequence.addStep(0, 0, func(time.Duration) { sequence.crashStoreFor(sequence.holder, sequence.drawChance(0.25), outage) })
	}, maxFaultDuration, sequence.damageDisk)
	if sequence.drawChance(0.3) {
		// A proof must not end the recovery that the last start has left unfinished.
		sequence.addPause(0, time.Second)
		sequence.addStep(0, 0, func(time.Duration) { sequence.crashStoreFor(sequence.target, false, 0) })
	}
	sequence.addPause(outage, outage+2*time.Second)
}

// restoreDivergentLog returns the target to a log with entries that a later leader has replaced. Its
// recovery is slow, and its peers restart meanwhile.
func (sequence *faultSequence) restoreDivergentLog() {
	if sequence.drawChance(0.8) {
		// Without retries and further writes, the later leader's log stays shorter than the target's.
		sequence.injectAfter(sequence.delay+sequence.drawDuration(500*time.Millisecond, 1500*time.Millisecond), sequence.interruptWrites)
	}
	sequence.addPartition(2*time.Second, 3*time.Second, sequence.target.name, sequence.listStoreNames(), true)
	sequence.addForgottenSteps(true, func() { sequence.addPause(300*time.Millisecond, 1500*time.Millisecond) }, 0, sequence.restoreDiskCopy)
	unreachablePeers := drawElement(sequence.scheduler, [][]string{{sequence.holder.name}, sequence.listStoreNames(), sequence.listStoreNames()})
	sequence.addPartition(0, time.Second, sequence.target.name, unreachablePeers, false)
	sequence.addStep(0, 0, func(time.Duration) {
		for _, peer := range []*storeMachine{sequence.holder, sequence.laggard} {
			if sequence.drawChance(0.85) {
				sequence.crashStoreFor(peer, false, sequence.drawScaledDuration(time.Second))
			}
		}
		if sequence.drawChance(0.8) {
			// Without requests, the recovery ends before the next election.
			sequence.healAfter(time.Second, "partition", "gateways", sequence.blockLinks(listNames(sequence.gateways), sequence.listStoreNames(), true))
		}
	})
	sequence.addPause(time.Second, 2*time.Second)
}

// crashDuringStalledSync lets a store act on state that it never syncs. It then restarts with a proof,
// and meets only some of the peers that have seen that state.
func (sequence *faultSequence) crashDuringStalledSync() {
	order := sequence.random.Perm(len(sequence.stores))
	target, peer := sequence.stores[order[0]], sequence.stores[order[1]]
	sequence.addStep(0, sequence.drawScaledDuration(2*time.Second), func(duration time.Duration) {
		target.stallCount++
		sequence.healAfter(duration, "stalled disk", target.name, func() { target.stallCount-- })
	})
	sequence.addStep(0, 0, func(time.Duration) { sequence.crashStoreFor(target, sequence.drawChance(0.25), 0) })
	sequence.addPartition(0, sequence.drawScaledDuration(3*time.Second), peer.name, sequence.listStoreNames(), true)
}

// resumeDeposedLeader pauses a store and a gateway while the store's leaders are replaced. When the two resume,
// neither knows that, and the store cannot learn it from its peers.
func (sequence *faultSequence) resumeDeposedLeader() {
	target := drawElement(sequence.scheduler, sequence.stores)
	sequence.addStep(2*time.Second, 5*time.Second, func(duration time.Duration) {
		sequence.healAfter(duration+time.Second, "partition", target.name, sequence.blockLinks([]string{target.name}, sequence.listStoreNames(), true))
		for _, paused := range []*machine{target.machine, sequence.gateways[0]} {
			if paused.current != nil {
				sequence.healAfter(duration, "pause", paused.name, paused.current.pauseTasks())
			}
		}
	})
	sequence.addPause(time.Second, 2*time.Second)
}

// interruptWrites restarts the gateways, whose sessions then only read.
func (world *world) interruptWrites() {
	world.isReadOnly = true
	for _, gateway := range world.gateways {
		if gateway.current != nil {
			gateway.killProcess()
			gateway.startIfAllowed()
		}
	}
}
