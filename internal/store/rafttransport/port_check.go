package rafttransport

import (
	"time"

	"rangefill/internal/rpc/pb"
)

const (
	portCheckInterval = 250 * time.Millisecond
	portCheckTimeout  = 500 * time.Millisecond
)

// portCheckBatch has no addressee. The store that accepts it echoes it.
var portCheckBatch = &pb.RaftBatch{IsProbe: true}

// portCheck tests, while batches use a connection that a peer has dialled, that the peer's own port is reachable.
// Otherwise they use a connection to that port, so a late echo is harmless.
type portCheck struct {
	lastSendTime time.Time
	// unansweredTime is that of the first check since the last echo, or zero.
	unansweredTime time.Time
}

// advanceTo reports whether the caller must send a check, and whether an earlier one has timed out.
func (check *portCheck) advanceTo(now time.Time) (isDue, isOverdue bool) {
	if isDue = now.Sub(check.lastSendTime) >= portCheckInterval; isDue {
		if check.lastSendTime = now; check.unansweredTime.IsZero() {
			check.unansweredTime = now
		}
	}
	return isDue, !check.unansweredTime.IsZero() && now.Sub(check.unansweredTime) >= portCheckTimeout
}

// receiveReply takes a frame from a dialled connection.
func (transport *Transport) receiveReply(storeID uint64, frame []byte) error {
	batch := new(pb.RaftBatch)
	err := transport.queueBatch(frame, batch)
	if err == nil && batch.ToStoreId == 0 {
		transport.mutex.Lock()
		defer transport.mutex.Unlock()
		if accepted, isFound := transport.accepted[storeID]; isFound {
			accepted.portCheck.unansweredTime = time.Time{}
		}
	}
	return err
}
