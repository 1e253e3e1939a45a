package member

// If etcd may have lost writes, its next leader must mark the stores. Any member can become that leader, also after another
// restart. So each member adopts the flag from its peers, and keeps it with its proof, until a leader has had the history confirmed.

// HasResumedWithoutProof reports whether a member has started as a sole survivor, or without a leader on a disk that may be a copy,
// since this process started or since the last confirmation before that.
func (member *Member) HasResumedWithoutProof() bool { return member.hasResumedWithoutProof.Load() }

// hasUnmarkedResumption reports whether etcd may lack the marks of such a start.
func (member *Member) hasUnmarkedResumption() bool {
	return member.hasResumedWithoutProof.Load() && !member.isHistoryConfirmed()
}

func (member *Member) adoptResumption(peer peerStatus) {
	if peer.HasUnmarkedResumption && !member.isHistoryConfirmed() {
		member.hasResumedWithoutProof.Store(true)
	}
}

func (member *Member) isHistoryConfirmed() bool {
	return member.config.IsHistoryConfirmed != nil && member.config.IsHistoryConfirmed()
}

func (record progressRecord) hasUnprovedStart() bool {
	return record.terms[unprovedStartCounter].Load() != 0
}

func (record progressRecord) recordUnprovedStart(isUnmarked bool) {
	var value uint64
	if isUnmarked {
		value = 1
	}
	record.setCounter(record.terms, unprovedStartCounter, value)
}
