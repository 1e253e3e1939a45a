package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/rpc/pb"
)

const (
	roleVoter    = pb.ReplicaRole_REPLICA_ROLE_VOTER
	roleLearner  = pb.ReplicaRole_REPLICA_ROLE_LEARNER
	roleIncoming = pb.ReplicaRole_REPLICA_ROLE_INCOMING_VOTER
	roleOutgoing = pb.ReplicaRole_REPLICA_ROLE_OUTGOING_VOTER
)

func hasRole(descriptor *pb.RangeDescriptor, roles ...pb.ReplicaRole) bool {
	return slices.ContainsFunc(descriptor.Replicas, func(member *pb.Replica) bool { return slices.Contains(roles, member.Role) })
}

func isJoint(descriptor *pb.RangeDescriptor) bool {
	return hasRole(descriptor, roleIncoming, roleOutgoing)
}

// isMoving reports whether a membership change is unfinished.
func isMoving(descriptor *pb.RangeDescriptor) bool {
	return hasRole(descriptor, roleLearner, roleIncoming, roleOutgoing)
}

// makeConfState returns Raft's form of a descriptor's membership.
func makeConfState(descriptor *pb.RangeDescriptor) *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, member := range descriptor.Replicas {
		switch member.Role {
		case roleLearner:
			state.Learners = append(state.Learners, member.ReplicaId)
		case roleOutgoing:
			state.LearnersNext = append(state.LearnersNext, member.ReplicaId)
		default:
			state.Voters = append(state.Voters, member.ReplicaId)
		}
		if isJoint(descriptor) && (member.Role == roleVoter || member.Role == roleOutgoing) {
			state.VotersOutgoing = append(state.VotersOutgoing, member.ReplicaId)
		}
	}
	return state
}

// makeConfChange returns the change between the memberships of two consecutive descriptors.
func makeConfChange(current, next *pb.RangeDescriptor) *raftpb.ConfChangeV2 {
	change := &raftpb.ConfChangeV2{}
	if isJoint(current) {
		return change // The empty change leaves the joint configuration.
	}
	if isJoint(next) {
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	}
	addChange := func(changeType raftpb.ConfChangeType, member *pb.Replica) {
		change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: &changeType, NodeId: new(member.ReplicaId)})
	}
	for _, member := range next.Replicas {
		if member.Role == roleIncoming {
			addChange(raftpb.ConfChangeAddNode, member)
		} else if member.Role == roleOutgoing || findMember(current, member.ReplicaId) == nil {
			addChange(raftpb.ConfChangeAddLearnerNode, member)
		}
	}
	for _, member := range current.Replicas {
		if findMember(next, member.ReplicaId) == nil {
			addChange(raftpb.ConfChangeRemoveNode, member)
		}
	}
	return change
}

// planMembershipStep returns the next descriptor on the way to having exactly the voters storeIDs,
// or nil if current is there. A move adds learners, enters and leaves a joint configuration, and
// removes learners.
//
// An outgoing voter becomes a learner before it is removed. Otherwise it would destroy itself while
// members that have not learned that the joint configuration has ended still need its vote.
func planMembershipStep(current *pb.RangeDescriptor, storeIDs []uint64) *pb.RangeDescriptor {
	next := current.CloneVT()
	next.Epoch++
	if isJoint(current) {
		for _, member := range next.Replicas {
			switch member.Role {
			case roleIncoming:
				member.Role = roleVoter
			case roleOutgoing:
				member.Role = roleLearner
			default:
			}
		}
		return next
	}
	// Learners change one at a time, because Raft treats a list of changes as a joint configuration.
	for index, member := range current.Replicas {
		if member.Role == roleLearner && !slices.Contains(storeIDs, member.StoreId) {
			next.Replicas = slices.Delete(next.Replicas, index, index+1)
			return next
		}
	}
	for _, storeID := range storeIDs {
		if current.FindReplica(storeID) == nil {
			next.Replicas = append(next.Replicas, &pb.Replica{StoreId: storeID, ReplicaId: next.NextReplicaId, Role: roleLearner})
			next.NextReplicaId++
			return next
		}
	}
	for _, member := range next.Replicas {
		if member.Role == roleLearner {
			member.Role = roleIncoming
		} else if !slices.Contains(storeIDs, member.StoreId) {
			member.Role = roleOutgoing
		}
	}
	if !isJoint(next) {
		return nil
	}
	return next
}

// listFinalVoterStores returns the sorted stores of the voters after any joint configuration.
func listFinalVoterStores(descriptor *pb.RangeDescriptor) []uint64 {
	var storeIDs []uint64
	for _, member := range descriptor.Replicas {
		if member.Role == roleVoter || member.Role == roleIncoming {
			storeIDs = append(storeIDs, member.StoreId)
		}
	}
	slices.Sort(storeIDs)
	return storeIDs
}
