package rpc

import (
	"context"
	"slices"
	"sync"
	"time"
)

// monitoredMember is the failure detector of one member of a Failover.
type monitoredMember struct {
	monitor PeerMonitor
	// attempts maps the *context.CancelFunc of each attempt to its grace period.
	attempts sync.Map
}

func (failover *Failover) getMember(address string) *monitoredMember {
	if member, isPresent := failover.members.Load(address); isPresent {
		return member.(*monitoredMember)
	}
	member := new(monitoredMember)
	member.monitor.Client = failover.pool.NewProbeClient(address, func(error, bool) {})
	member.monitor.OnSuspicion = func() {
		if !failover.IsAvoided(address) {
			return
		}
		failover.ReportFailure(address, nil)
		for cancel, gracePeriod := range member.attempts.Range {
			time.AfterFunc(gracePeriod.(time.Duration), func() {
				if failover.IsAvoided(address) {
					(*cancel.(*context.CancelFunc))()
				}
			})
		}
	}
	member.monitor.OnPathFailure = func() {
		if socket := failover.pool.findSocket(address, Foreground); socket != nil && socket.hasUnansweredCall.Load() {
			_ = socket.NetConn().Close()
		}
	}
	actual, _ := failover.members.LoadOrStore(address, member)
	return actual.(*monitoredMember)
}

// ProbeMember pings a member that is slow to answer. If it stays silent, the calls move to another one.
func (failover *Failover) ProbeMember(address string) {
	// The pool must keep monitoring its own connection after the calls have left it.
	if socket := failover.pool.findSocket(address, Foreground); socket != nil {
		socket.hasUnansweredCall.Store(true)
	}
	failover.getMember(address).monitor.SendProbe()
}

// IsAvoided reports whether the member at address is suspected, and another one is not.
func (failover *Failover) IsAvoided(address string) bool {
	failover.mutex.Lock()
	defer failover.mutex.Unlock()
	return failover.isAvoidedLocked(address)
}

func (failover *Failover) isAvoidedLocked(address string) bool {
	isTrusted := func(address string) bool { return !failover.getMember(address).monitor.IsSuspected() }
	return !isTrusted(address) && slices.ContainsFunc(failover.addresses, isTrusted)
}
