// Package membership reads the members of a range descriptor, translates them for Raft, and plans
// the steps of a move. It performs no I/O and reads no clock.
package membership

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/rpc/pb"
)

// The roles of a member.
const (
	Voter    = pb.ReplicaRole_REPLICA_ROLE_VOTER
	Learner  = pb.ReplicaRole_REPLICA_ROLE_LEARNER
	Incoming = pb.ReplicaRole_REPLICA_ROLE_INCOMING_VOTER
	Outgoing = pb.ReplicaRole_REPLICA_ROLE_OUTGOING_VOTER
)

// FindMember returns the member with replicaID, or nil.
func FindMember(descriptor *pb.RangeDescriptor, replicaID uint64) *pb.Replica {
	index := slices.IndexFunc(descriptor.GetReplicas(), func(member *pb.Replica) bool { return member.ReplicaId == replicaID })
	if index < 0 {
		return nil
	}
	return descriptor.Replicas[index]
}

// IsVoter reports whether replicaID votes in either half of the configuration.
func IsVoter(descriptor *pb.RangeDescriptor, replicaID uint64) bool {
	member := FindMember(descriptor, replicaID)
	return member != nil && member.Role != Learner
}

// IsRemoved reports whether replicaID was a member before descriptor and no longer is.
func IsRemoved(descriptor *pb.RangeDescriptor, replicaID uint64) bool {
	return replicaID < descriptor.NextReplicaId && FindMember(descriptor, replicaID) == nil
}

func hasRole(descriptor *pb.RangeDescriptor, roles ...pb.ReplicaRole) bool {
	return slices.ContainsFunc(descriptor.Replicas, func(member *pb.Replica) bool { return slices.Contains(roles, member.Role) })
}

// IsJoint reports whether the range is in a joint configuration.
func IsJoint(descriptor *pb.RangeDescriptor) bool {
	return hasRole(descriptor, Incoming, Outgoing)
}

// IsMoving reports whether a membership change is unfinished.
func IsMoving(descriptor *pb.RangeDescriptor) bool {
	return hasRole(descriptor, Learner, Incoming, Outgoing)
}

// MakeConfState returns Raft's form of a descriptor's membership.
func MakeConfState(descriptor *pb.RangeDescriptor) *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, member := range descriptor.Replicas {
		switch member.Role {
		case Learner:
			state.Learners = append(state.Learners, member.ReplicaId)
		case Outgoing:
			state.LearnersNext = append(state.LearnersNext, member.ReplicaId)
		default:
			state.Voters = append(state.Voters, member.ReplicaId)
		}
		if IsJoint(descriptor) && (member.Role == Voter || member.Role == Outgoing) {
			state.VotersOutgoing = append(state.VotersOutgoing, member.ReplicaId)
		}
	}
	return state
}

// MakeConfChange returns the change between the memberships of two consecutive descriptors.
func MakeConfChange(current, next *pb.RangeDescriptor) *raftpb.ConfChangeV2 {
	change := &raftpb.ConfChangeV2{}
	if IsJoint(current) {
		return change // The empty change leaves the joint configuration.
	}
	if IsJoint(next) {
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	}
	addChange := func(changeType raftpb.ConfChangeType, member *pb.Replica) {
		change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: &changeType, NodeId: new(member.ReplicaId)})
	}
	for _, member := range next.Replicas {
		if member.Role == Incoming {
			addChange(raftpb.ConfChangeAddNode, member)
		} else if member.Role == Outgoing || FindMember(current, member.ReplicaId) == nil {
			addChange(raftpb.ConfChangeAddLearnerNode, member)
		}
	}
	for _, member := range current.Replicas {
		if FindMember(next, member.ReplicaId) == nil {
			addChange(raftpb.ConfChangeRemoveNode, member)
		}
	}
	return change
}

// PlanStep returns the next descriptor on the way to having exactly the voters storeIDs,
// or nil if current is there. A move adds learners, enters and leaves a joint configuration, and
// removes learners.
//
// An outgoing voter becomes a learner before it is removed. Otherwise it would destroy itself while
// members that have not learned that the joint configuration has ended still need its vote.
func PlanStep(current *pb.RangeDescriptor, storeIDs []uint64) *pb.RangeDescriptor {
	next := current.CloneVT()
	next.Epoch++
	if IsJoint(current) {
		for _, member := range next.Replicas {
			switch member.Role {
			case Incoming:
				member.Role = Voter
			case Outgoing:
				member.Role = Learner
			default:
			}
		}
		return next
	}
	// Learners change one at a time, because Raft treats a list of changes as a joint configuration.
	for index, member := range current.Replicas {
		if member.Role == Learner && !slices.Contains(storeIDs, member.StoreId) {
			next.Replicas = slices.Delete(next.Replicas, index, index+1)
			return next
		}
	}
	for _, storeID := range storeIDs {
		if current.FindReplica(storeID) == nil {
			next.Replicas = append(next.Replicas, &pb.Replica{StoreId: storeID, ReplicaId: next.NextReplicaId, Role: Learner})
			next.NextReplicaId++
			return next
		}
	}
	for _, member := range next.Replicas {
		if member.Role == Learner {
			member.Role = Incoming
		} else if !slices.Contains(storeIDs, member.StoreId) {
			member.Role = Outgoing
		}
	}
	if !IsJoint(next) {
		return nil
	}
	return next
}

// ListFinalVoterStores returns the sorted stores of the voters after any joint configuration.
func ListFinalVoterStores(descriptor *pb.RangeDescriptor) []uint64 {
	var storeIDs []uint64
	for _, member := range descriptor.Replicas {
		if member.Role == Voter || member.Role == Incoming {
			storeIDs = append(storeIDs, member.StoreId)
		}
	}
	slices.Sort(storeIDs)
	return storeIDs
}
