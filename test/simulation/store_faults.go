package simulation

import (
	"time"
)

func (world *world) injectStoreFault() {
	target := drawElement(world.scheduler, world.stores)
	world.mayLoseRuns = true
	switch choice := world.random.IntN(20); {
	case target.current == nil:
	case choice < 5:
		world.crashStore(target, false)
	case choice < 10:
		world.crashStore(target, true)
	case choice < 11:
		world.cutPowerOfAllStores()
	case choice < 14:
		world.stopProcess(target.machine)
	case choice < 17:
		world.healLater("pause", target.name, target.current.pauseTasks())
	case choice < 19:
		target.stallCount++
		world.healLater("stalled disk", target.name, func() { target.stallCount-- })
	default:
		changeFullCount := func(change int) {
			target.fullCount += change
			target.disk.isFull.Store(target.fullCount > 0)
		}
		changeFullCount(1)
		world.wasDiskFull = true
		world.healLater("full disk", target.name, func() { changeFullCount(-1) })
	}
}

func (world *world) crashStore(target *storeMachine, isPowerLoss bool) {
	world.crashStoreFor(target, isPowerLoss && (!world.config.HasDeadStore || world.config.ConfirmsDisks || world.config.SyncRecordDirectory != ""), world.drawFaultDuration())
}

func (world *world) crashStoreFor(target *storeMachine, isPowerLoss bool, duration time.Duration) {
	world.statistics.RestartCount++
	world.mayLoseRuns = true
	release := target.holdDown()
	if target.crashProcess(isPowerLoss); !isPowerLoss {
		world.healAfter(duration, "kill", target.name, release)
		return
	}
	// A machine without power does not refuse connections either.
	reconnect := world.blockLinks(world.listStoreNames(), []string{target.name}, false)
	world.healAfter(duration, "power loss", target.name, func() {
		reconnect()
		release()
	})
}

func (world *world) cutPowerOfAllStores() {
	for _, target := range world.stores {
		world.crashStore(target, true)
	}
}
