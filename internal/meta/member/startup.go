package member

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"rangefill/internal/cluster/node"
	"rangefill/internal/meta/recordstore"
	"rangefill/internal/meta/salvage"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
)

const (
	maxAdmissionInterval = 100 * time.Millisecond
	waitLogInterval      = 5 * time.Second
)

// loadLocalState reads the disk. An initialized member whose log is missing counts as empty.
func (member *Member) loadLocalState(progress progressRecord) (local localState, err error) {
	local = localState{address: member.config.AdvertiseAddress, isRejoinRequested: member.config.IsRejoinRequested}
	if !member.identity.getIdentity().IsInitialized {
		return local, nil
	}
	if !wal.Exist(datadir.ToWALDir(member.getEtcdDirectory())) {
		return local, member.retireDisk()
	}
	if logEnd, vote, err := member.readLogEnd(); err != nil {
		// etcd repairs a torn last record and refuses other damage, so the decision is left to it.
		member.config.Logger.Warn("cannot read the last index of etcd's log", "error", err)
		local.lastLogIndex = math.MaxUint64
	} else {
		local.LogEnd, local.lastLogIndex = logEnd, logEnd.Index
		current := member.identity.getIdentity()
		local.IsProvedCurrent = !member.identity.isCopy() && progress.isReachedBy(current, logEnd, vote)
		if member.config.IsDiskConfirmed && !local.IsProvedCurrent {
			objection := errors.New("the data directory is a copy")
			if !member.identity.isCopy() && !progress.isAheadOf(current, logEnd, vote) {
				objection = checkLogTail(datadir.ToWALDir(member.getEtcdDirectory()))
			}
			if local.IsProvedCurrent = objection == nil; objection != nil {
				member.config.Logger.Warn("the confirmation of the disk is ignored", "reason", objection)
			}
		}
		if local.IsProvedCurrent {
			// The previous process may have died between a write and its record.
			progress.recordLog(logEnd, vote)
		}
	}
	return local, nil
}

// retireDisk sets etcd's files aside, in case they are the last copy of something. Only an operator deletes them.
func (member *Member) retireDisk() error {
	if err := member.identity.updateIdentity(func(next *identity) {
		next.Sequence, next.IsInitialized, next.Runs, next.PeerRunIDs = 0, false, nil, nil
		next.IsDamaged, next.IsRejoining, next.IsRemoved = false, false, false
		next.ObservedRecoveryCount, next.PreviousRecoveryCount, next.AdmissionTime, next.ResumptionTime = 0, nil, 0, 0
	}); err != nil {
		return err
	}
	if err := os.Rename(member.getEtcdDirectory(), member.makeRetiredPath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (member *Member) makeRetiredPath() string {
	return filepath.Join(member.config.Directory, "retired-"+time.Now().UTC().Format("20060102T150405.000"))
}

func (member *Member) getDatabasePath() string {
	return datadir.ToBackendFileName(member.getEtcdDirectory())
}

// createServer waits until this member may take part, and returns its etcd server, not yet started.
func (member *Member) createServer(ctx context.Context, progress progressRecord) (*etcdserver.EtcdServer, error) {
	local, err := member.loadLocalState(progress)
	if err != nil {
		return nil, err
	}
	if progress.hasUnprovedStart() {
		member.hasResumedWithoutProof.Store(true)
	}
	member.start.Store(new(local.startState))
	if local.IsProvedCurrent {
		progress.announceRun(member.identity.getIdentity(), member.runID)
	}
	if member.identity.getIdentity().IsInitialized && faults.IsDisabled(faults.OldDiskCheck) {
		return member.openEtcd(nil, false, 0)
	}
	defer member.config.ReportProblem("")
	backoff := concurrency.Backoff{Limit: maxAdmissionInterval}
	for lastLogTime := time.Now(); ; {
		addresses := member.config.JoinAddresses
		if current := member.identity.getIdentity(); current.IsInitialized {
			addresses = slices.DeleteFunc(slices.Clone(current.VoterAddresses), func(address string) bool { return address == current.Address })
		}
		peers, failures := member.probePeers(ctx, addresses, confirmParameter)
		if !slices.ContainsFunc(peers, func(peer peerStatus) bool { return peer.IsConfirmedLeader }) {
			peers = append(peers, member.probeUnrecordedMembers(ctx, addresses, peers)...)
		}
		if err := errors.Join(member.abandonRecovery(peers), member.recordFoundingPeers(peers), member.recordRemoval(peers), member.recordRecoveries(peers)); err != nil {
			return nil, err
		}
		local.identity = member.identity.getIdentity()
		local.MustRejoin = findReasonToRejoin(local, selectCurrentPeers(local, peers)) != ""
		member.start.Store(new(local.startState))
		next, reason := decideAdmission(local, peers, len(peers)+len(failures))
		hasLeader := slices.ContainsFunc(selectCurrentPeers(local, peers), func(peer peerStatus) bool { return peer.IsConfirmedLeader })
		if next == actionRecover || next == actionRestart && !local.IsProvedCurrent && !hasLeader {
			member.hasResumedWithoutProof.Store(true)
		}
		switch next {
		case actionRestart:
			return member.reopenEtcd(ctx, local.lastLogIndex)
		case actionExit:
			return nil, node.ErrRemoved
		case actionRecover:
			member.hasStartedAsSurvivor.Store(true)
			if err := member.commitWholeLog(); err != nil {
				return nil, fmt.Errorf("recover from the log in %s: %w", member.getEtcdDirectory(), err)
			}
			if err := salvage.RepairDatabase(member.getDatabasePath(), member.makeRetiredPath()+".db", member.config.Logger); err != nil {
				return nil, fmt.Errorf("replace the database in %s: %w", member.getEtcdDirectory(), err)
			}
			if err := member.repairAppliedIndex(); err != nil {
				return nil, fmt.Errorf("check the database in %s: %w", member.getEtcdDirectory(), err)
			}
			return member.openEtcd(member.listFoundingMembers(nil), false, 0)
		case actionBootstrap:
			if err := member.agreeOnFoundationID(peers); err != nil {
				return nil, err
			}
			return member.openEtcd(member.listFoundingMembers(peers), true, 0)
		case actionAnnounce:
			if err := member.announceFoundation(peers); err != nil {
				return nil, err
			}
		case actionRejoin:
			member.config.Logger.Warn("rejoining the meta cluster as a learner", "reason", reason)
			server, err := member.rejoinAsLearner(ctx, selectCurrentPeers(local, peers))
			if err == nil {
				return server, nil
			}
			member.config.Logger.Warn("cannot rejoin the meta cluster yet", "error", err)
			_ = concurrency.Sleep(ctx, concurrency.System, time.Second)
		case actionWait:
			if time.Since(lastLogTime) > waitLogInterval {
				lastLogTime = time.Now()
				member.config.Logger.Warn("waiting for the other meta nodes", "reason", reason, "error", errors.Join(failures...))
				if local.identity.IsInitialized {
					reason += "; if the other members' data is gone for good, stop the meta nodes and run `rangefill cluster recover-meta` on the one with the most recent log"
				}
				member.config.ReportProblem("waiting for the other meta nodes: " + reason)
			}
		}
		if err := backoff.Wait(ctx, concurrency.System); err != nil {
			return nil, err
		}
	}
}

// probeUnrecordedMembers returns the members that probedAddresses lacks, from --join and from the voters of knownPeers.
func (member *Member) probeUnrecordedMembers(ctx context.Context, probedAddresses []string, knownPeers []peerStatus) []peerStatus {
	current, addresses := member.identity.getIdentity(), slices.Clone(member.config.JoinAddresses)
	for _, peer := range knownPeers {
		probedAddresses = append(slices.Clip(probedAddresses), peer.Address)
		if peer.Identity.IsInitialized {
			addresses = append(addresses, peer.Identity.VoterAddresses...)
		}
	}
	addresses = slices.DeleteFunc(addresses, func(address string) bool { return slices.Contains(probedAddresses, address) })
	peers, _ := member.probePeers(ctx, addresses, confirmParameter)
	return slices.DeleteFunc(peers, func(peer peerStatus) bool {
		if !current.IsInitialized {
			return !peer.IsConfirmedLeader
		}
		return !current.isUnrecordedMember(peer) && !peer.Identity.hasResumedAfter(current)
	})
}

func (member *Member) recordRemoval(peers []peerStatus) error {
	if current := member.identity.getIdentity(); current.IsRemoved || !slices.ContainsFunc(peers, current.isRemovedBy) {
		return nil
	}
	return member.identity.updateIdentity(func(next *identity) { next.IsRemoved = true })
}

// recordFoundingPeers records the peers' sequences while the cluster is being founded.
func (member *Member) recordFoundingPeers(peers []peerStatus) error {
	current := member.identity.getIdentity()
	hasNewPeer := slices.ContainsFunc(peers, func(peer peerStatus) bool {
		return peer.Identity.Sequence > 0 && current.PeerSequences[peer.Address] == 0
	})
	if current.Sequence == 0 || current.IsInitialized || !hasNewPeer {
		return nil
	}
	return member.identity.updateIdentity(func(next *identity) { recordPeerSequences(next, peers) })
}

// recordPeerSequences keeps the record that shows a peer to have diverged.
func recordPeerSequences(next *identity, peers []peerStatus) {
	for _, peer := range peers {
		adoptAdmissionTime(next, peer.Identity)
		if sequence := peer.Identity.Sequence; sequence >= next.PeerSequences[peer.Address] && !next.hasDivergedFrom(peer) {
			next.PeerSequences[peer.Address], next.PeerRunIDs[peer.Address] = sequence, peer.Identity.findRunID(sequence)
		}
	}
}

func (member *Member) listFoundingMembers(peers []peerStatus) []memberAddress {
	members := []memberAddress{{Name: member.config.Name, Address: member.config.AdvertiseAddress}}
	for _, peer := range peers {
		members = append(members, memberAddress{Name: peer.Name, Address: peer.Address})
	}
	return members
}

func listAddresses(members []memberAddress) (addresses []string) {
	for _, member := range members {
		addresses = append(addresses, member.Address)
	}
	slices.Sort(addresses)
	return addresses
}

func (member *Member) announceFoundation(peers []peerStatus) error {
	return member.identity.updateIdentity(func(next *identity) {
		next.Address, next.Sequence, next.FoundationID = member.config.AdvertiseAddress, 1, concurrency.System.Uint64()
		next.VoterAddresses = listAddresses(member.listFoundingMembers(peers))
	})
}

// agreeOnFoundationID adopts the greatest of the ids that the founding members have announced.
func (member *Member) agreeOnFoundationID(peers []peerStatus) error {
	return member.identity.updateIdentity(func(next *identity) {
		for _, peer := range peers {
			next.FoundationID = max(next.FoundationID, peer.Identity.FoundationID)
		}
	})
}

// rejoinAsLearner replaces this member by a learner with an empty log. The disk is retired only after a
// quorum of the others has committed the change.
func (member *Member) rejoinAsLearner(ctx context.Context, peers []peerStatus) (*etcdserver.EtcdServer, error) {
	leader := peers[slices.IndexFunc(peers, func(peer peerStatus) bool { return peer.IsConfirmedLeader })]
	self := memberAddress{Name: member.config.Name, Address: member.config.AdvertiseAddress}
	// The leader first removes this member, which must not be mistaken for an operator's removal.
	if err := member.identity.updateIdentity(func(next *identity) { next.IsRejoining = true }); err != nil {
		return nil, err
	}
	var members []memberAddress
	if err := member.callPeer(ctx, url.URL{Host: leader.Address, Path: rejoinPath}, rejoinTimeout, self, &members); err != nil {
		return nil, err
	}
	if err := member.retireDisk(); err != nil {
		return nil, err
	}
	if err := member.identity.updateIdentity(func(next *identity) {
		if next.RecoveryCount < leader.Identity.RecoveryCount {
			// The survivor may be an old copy, whose sequence is far below the recorded one.
			clear(next.PeerSequences)
		}
		next.FoundationID, next.RecoveryCount, next.IsSoleSurvivor = leader.Identity.FoundationID, leader.Identity.RecoveryCount, false
		next.IsLearner = true
	}); err != nil {
		return nil, err
	}
	// A peer that did not answer may have recorded a sequence slightly above the others'.
	const sequenceMargin = 1000
	var sequence uint64
	for _, peer := range peers {
		sequence = max(sequence, peer.Identity.PeerSequences[self.Address]+sequenceMargin)
	}
	// etcd compares the list with that of any member, so the followers must have applied the change.
	if err := concurrency.Sleep(ctx, concurrency.System, 2*tickMilliseconds*time.Millisecond); err != nil {
		return nil, err
	}
	return member.openEtcd(members, false, sequence)
}

// openEtcd creates or opens etcd's files, and then marks the disk as initialized and current.
func (member *Member) openEtcd(initialMembers []memberAddress, isNewCluster bool, minSequence uint64) (*etcdserver.EtcdServer, error) {
	member.isAdmitted.Store(true)
	server, err := etcdserver.NewServer(member.makeEtcdConfig(initialMembers, isNewCluster))
	if err != nil {
		return nil, fmt.Errorf("open etcd in %s: %w (if its files are damaged and the other meta nodes have a leader, move the data directory away to rejoin them)", member.getEtcdDirectory(), err)
	}
	deduplicateAppends(server)
	if member.identity.getIdentity().IsSoleSurvivor {
		if damagedCount := recordstore.WriteChecksums(server.Backend(), true); damagedCount > 0 {
			member.config.Logger.Error("the recovery continues with damaged records", "record_count", damagedCount)
		}
	}
	if err := addRecordChecksums(server, member.checksums.reportDamagedRead); err != nil {
		server.Cleanup()
		return nil, err
	}
	err = member.identity.updateIdentity(func(next *identity) {
		next.Address, next.MemberID, next.IsInitialized = member.config.AdvertiseAddress, uint64(server.MemberID()), true
		next.Sequence, next.IsSoleSurvivor, next.IsRejoining = max(next.Sequence+1, minSequence), false, false
		const maxEarlierRunCount = 63
		next.Runs = append(next.Runs[max(len(next.Runs)-maxEarlierRunCount, 0):], run{ID: member.runID, FirstSequence: next.Sequence})
		if initialMembers != nil {
			next.VoterAddresses = listAddresses(initialMembers)
		}
	})
	if err == nil {
		err = member.identity.markAsOriginal()
	}
	if err != nil {
		server.Cleanup()
		return nil, err
	}
	return server, nil
}
