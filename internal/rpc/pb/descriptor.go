package pb

// MakeHeader addresses a request to the range at this descriptor's epoch.
func (descriptor *RangeDescriptor) MakeHeader() *RangeHeader {
	return &RangeHeader{RangeId: descriptor.RangeId, Epoch: descriptor.Epoch}
}

// FindReplica returns the range's replica on storeID, or nil.
func (descriptor *RangeDescriptor) FindReplica(storeID uint64) *Replica {
	for _, replica := range descriptor.GetReplicas() {
		if replica.StoreId == storeID {
			return replica
		}
	}
	return nil
}

// HasQuorum reports whether the selected members are a majority of the old and of the new voters.
func (descriptor *RangeDescriptor) HasQuorum(isSelected func(*Replica) bool) bool {
	var oldMargin, newMargin int
	for _, member := range descriptor.Replicas {
		if member.Role == ReplicaRole_REPLICA_ROLE_LEARNER {
			continue
		}
		vote := -1
		if isSelected(member) {
			vote = 1
		}
		if member.Role != ReplicaRole_REPLICA_ROLE_INCOMING_VOTER {
			oldMargin += vote
		}
		if member.Role != ReplicaRole_REPLICA_ROLE_OUTGOING_VOTER {
			newMargin += vote
		}
	}
	return oldMargin > 0 && newMargin > 0
}
