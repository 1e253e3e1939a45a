package member

import (
	"expvar"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"
)

// getRaftStatus returns the current state of server's Raft node. etcd exports it only as a variable
// of the process, so with several servers in one process only the newest has it.
func getRaftStatus(server *etcdserver.EtcdServer) (status raft.Status, isAvailable bool) {
	if getStatus, isPublished := expvar.Get("raft.status").(expvar.Func); isPublished {
		status, _ = getStatus().(raft.Status)
	}
	return status, status.ID == uint64(server.MemberID())
}

// ListVoterAddresses returns the voters that this member has applied. The member must be running.
func (member *Member) ListVoterAddresses() (addresses []string) {
	for _, peer := range member.running.Load().server.Cluster().Members() {
		if !peer.IsLearner {
			addresses = append(addresses, getAddress(peer))
		}
	}
	return addresses
}

// GetRecordedAddress returns this member's address in ListVoterAddresses, or "". A sole member keeps that when it moves to another.
func (member *Member) GetRecordedAddress() string {
	server := member.running.Load().server
	if self := server.Cluster().Member(server.MemberID()); self != nil {
		return getAddress(self)
	}
	return ""
}
