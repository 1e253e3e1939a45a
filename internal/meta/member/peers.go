package member

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"rangefill/internal/rpc"
)

const (
	statusPath = "/rangefill/status"
	rejoinPath = "/rangefill/rejoin"
	// confirmParameter asks a leader to confirm its leadership with a quorum.
	confirmParameter = "confirm"
	// recordParameter asks a peer to record the sequence of the status in the request's body.
	recordParameter = "record"
	statusTimeout   = time.Second
	rejoinTimeout   = 10 * time.Second
)

// peerStatus is a member's answer to a status request. Members answer before they start etcd.
type peerStatus struct {
	Name     string   `json:"name"`
	Address  string   `json:"address"`
	Identity identity `json:"identity"`
	// Start is nil until the member has read its log.
	Start *startState `json:"start"`
	// IsAdmitted is true once the member has decided to start etcd.
	IsAdmitted bool `json:"is_admitted"`
	// IsConfirmedLeader is true if a quorum confirmed the leadership during the request.
	IsConfirmedLeader bool `json:"is_confirmed_leader"`
	// IsHistoryUnconfirmed is true on a leader whose history the stores have not confirmed.
	IsHistoryUnconfirmed bool `json:"is_history_unconfirmed"`
	// HasUnmarkedResumption is the result of hasUnmarkedResumption.
	HasUnmarkedResumption bool `json:"has_unmarked_resumption,omitempty"`
	// RepeatedDelay is failuredetector.DelaySummary.Repeated. The previous release ignores it and reports 0.
	RepeatedDelay time.Duration `json:"repeated_delay"`
	// MatchIndexes holds, on the leader, the last log index that each address has acknowledged.
	MatchIndexes map[string]uint64 `json:"match_indexes"`
	// MemberIDs holds, on the leader, the member id at each address.
	MemberIDs map[string]uint64 `json:"member_ids"`
}

// memberAddress names one member in a rejoin request and its response.
type memberAddress struct {
	Name    string `json:"name"`
	Address string `json:"address"`
}

func makeURLs(address string) types.URLs { return types.URLs{{Scheme: "https", Host: address}} }

func getAddress(peer *membership.Member) string {
	return strings.TrimPrefix(peer.PeerURLs[0], "https://")
}

func newPeerClient(credentials *rpc.Credentials) *http.Client {
	return &http.Client{Transport: &http.Transport{
		DialTLSContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			connection, err := rpc.DialTLS(ctx, credentials, address)
			if err != nil {
				return nil, err
			}
			return connection.Conn, nil
		},
	}}
}

func (member *Member) callPeer(ctx context.Context, target url.URL, timeout time.Duration, input, output any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	body, err := json.Marshal(input)
	if err != nil {
		return err
	}
	target.Scheme = "https"
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, target.String(), bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := member.peerClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s: %s", target.Host, response.Status, bytes.TrimSpace(body))
	}
	return json.Unmarshal(body, output)
}

// probePeers returns the statuses of the other members among addresses, and one error for each that
// did not answer.
func (member *Member) probePeers(ctx context.Context, addresses []string, query string) (peers []peerStatus, failures []error) {
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for _, address := range addresses {
		if address == member.config.AdvertiseAddress {
			continue
		}
		probes.Go(func() {
			var peer peerStatus
			err := member.callPeer(ctx, url.URL{Host: address, Path: statusPath, RawQuery: query}, statusTimeout, member.makeStatus(ctx, false), &peer)
			member.orderAdmissionAfterRecovery(peer.Identity)
			member.adoptResumption(peer)
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case err != nil:
				failures = append(failures, err)
			case peer.Address == member.config.AdvertiseAddress:
				// address is another name of this node.
			case peer.Name == member.config.Name:
				failures = append(failures, fmt.Errorf("%s has the same --name %q as this node", address, peer.Name))
			case member.identity.getIdentity().hasResumedAfter(peer.Identity):
				failures = append(failures, fmt.Errorf("%s has not yet abandoned its recovery", peer.Name))
			case !slices.ContainsFunc(peers, func(other peerStatus) bool { return other.Address == peer.Address }):
				peers = append(peers, peer)
			}
		})
	}
	probes.Wait()
	return peers, failures
}

// serveHTTP serves the status, rejoin and hash requests, and etcd's peer protocol.
func (member *Member) serveHTTP(writer http.ResponseWriter, request *http.Request) {
	// etcd's own requests state no version. A member starts etcd only after its peers have answered these.
	if request.URL.Path == statusPath || request.URL.Path == rejoinPath {
		if err := member.config.Credentials.CheckClientVersion(request.TLS, request.RemoteAddr); err != nil {
			http.Error(writer, err.Error(), http.StatusPreconditionFailed)
			return
		}
	}
	running := member.running.Load()
	switch {
	case request.URL.Path == statusPath:
		member.recordRequester(request)
		_ = json.NewEncoder(writer).Encode(member.makeStatus(request.Context(), request.URL.Query().Has(confirmParameter)))
	case running == nil:
		http.Error(writer, "etcd has not started", http.StatusServiceUnavailable)
	case request.URL.Path == rejoinPath && member.isSuspectedOfDamage():
		writeResult(writer, nil, errDisputed)
	case request.URL.Path == rejoinPath:
		if err := member.finalizeRecovery(); err != nil {
			writeResult(writer, nil, err)
			return
		}
		members, err := addLearner(request, running.server)
		writeResult(writer, members, err)
	case request.URL.Path == hashPath:
		hash, err := member.serveHash(request, running.server)
		writeResult(writer, hash, err)
	default:
		if err := member.checkSender(request); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		running.peerHandler.ServeHTTP(writer, request)
	}
}

func writeResult(writer http.ResponseWriter, result any, err error) {
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_ = json.NewEncoder(writer).Encode(result)
}

func (member *Member) recordRequester(request *http.Request) {
	var peer peerStatus
	if json.NewDecoder(request.Body).Decode(&peer) != nil || !member.identity.getIdentity().IsInitialized {
		return
	}
	member.orderAdmissionAfterRecovery(peer.Identity)
	member.adoptResumption(peer)
	if request.URL.Query().Has(recordParameter) {
		member.recordPeers([]peerStatus{peer})
	}
}

func (member *Member) recordPeers(peers []peerStatus) {
	if err := member.identity.updateIdentity(func(next *identity) { recordPeerSequences(next, peers) }); err != nil {
		member.config.Logger.Error("cannot record the disk sequences of the peers", "error", err)
	}
}

func (member *Member) makeStatus(ctx context.Context, shouldConfirm bool) peerStatus {
	status := peerStatus{
		Name: member.config.Name, Address: member.config.AdvertiseAddress,
		Identity: member.identity.getIdentity(), Start: member.start.Load(), HasUnmarkedResumption: member.hasUnmarkedResumption(),
		IsAdmitted: member.isAdmitted.Load(), RepeatedDelay: time.Duration(member.repeatedDelay.Load()),
	}
	// After an abandoned recovery, Identity is that of another cluster than the one that this member leads.
	if shouldConfirm && member.IsLeader() && status.Identity.ResumptionTime == 0 {
		server := member.running.Load().server
		ctx, cancel := context.WithTimeout(ctx, statusTimeout/2)
		defer cancel()
		status.IsConfirmedLeader = server.LinearizableReadNotify(ctx) == nil
		status.IsHistoryUnconfirmed = !member.isHistoryConfirmed()
		status.MatchIndexes, status.MemberIDs = map[string]uint64{}, map[string]uint64{}
		raftStatus, isAvailable := getRaftStatus(server)
		for _, peer := range server.Cluster().Members() {
			if status.IsConfirmedLeader {
				status.MemberIDs[getAddress(peer)] = uint64(peer.ID)
			}
			if isAvailable {
				status.MatchIndexes[getAddress(peer)] = raftStatus.Progress[uint64(peer.ID)].Match
			}
		}
	}
	return status
}

// addLearner replaces any member with the requester's name or address by a learner with a new id.
func addLearner(request *http.Request, server *etcdserver.EtcdServer) ([]memberAddress, error) {
	var learner memberAddress
	if err := json.NewDecoder(request.Body).Decode(&learner); err != nil {
		return nil, err
	}
	for _, peer := range server.Cluster().Members() {
		if peer.Name != learner.Name && getAddress(peer) != learner.Address {
			continue
		}
		if _, err := server.RemoveMember(request.Context(), uint64(peer.ID)); err != nil {
			return nil, fmt.Errorf("remove member %s: %w", peer.ID, err)
		}
	}
	peers, err := server.AddMember(request.Context(), *membership.NewMemberAsLearner(learner.Name, makeURLs(learner.Address), clusterToken, new(time.Now())))
	if err != nil {
		return nil, fmt.Errorf("add learner %s: %w", learner.Name, err)
	}
	var members []memberAddress
	for _, peer := range peers {
		members = append(members, memberAddress{Name: peer.Name, Address: getAddress(peer)})
	}
	return members, nil
}
