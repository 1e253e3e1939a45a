package multiraft

import "go.etcd.io/raft/v3"

const (
	// followerIdleTicks after its group has quiesced, a follower frees its Raft state machine. That has about 25 objects,
	// which every garbage collection would mark. See journal/thousand-stores.md.
	followerIdleTicks = 100
	maxUnloadsPerTick = 1024
)

type idleFollower struct {
	replica        *Replica
	dueTick, index uint64
}

// scheduleUnload has the Raft state machine freed once the log has not grown for followerIdleTicks.
func (replica *Replica) scheduleUnload() {
	if core := replica.core; replica.node != nil && !replica.isUnloadScheduled {
		replica.isUnloadScheduled = true
		core.idleFollowers = append(core.idleFollowers, idleFollower{replica, core.tick + followerIdleTicks, replica.log.Record.LastIndex})
	}
}

func (core *Core) unloadIdleFollowers() {
	for count := 0; count < maxUnloadsPerTick && len(core.idleFollowers) > 0 && core.idleFollowers[0].dueTick <= core.tick; count++ {
		replica, index := core.idleFollowers[0].replica, core.idleFollowers[0].index
		core.idleFollowers[0].replica, replica.isUnloadScheduled = nil, false
		core.idleFollowers = core.idleFollowers[1:]
		if replica.log.Record.LastIndex != index {
			replica.scheduleUnload()
		} else if replica.isNodeRedundant() {
			replica.node = nil
		}
	}
}

// isNodeRedundant reports whether loadNode would restore all of Raft's state except the leader, which election also knows.
func (replica *Replica) isNodeRedundant() bool {
	return replica.isActive() && replica.election.role == raft.StateFollower && !replica.isTicking && !replica.hasRaftOutput() &&
		len(replica.syncWaiters) == 0 && replica.applied.Index == replica.log.Record.LastIndex
}
