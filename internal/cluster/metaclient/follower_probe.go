package metaclient

import (
	"context"
	"time"

	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

// A grant needs a follower's word that the oracle still leads. Once the oracle has named such a follower and its
// token, the client asks both at once, which takes one round trip instead of two. See journal/client-confirmation.md.

const (
	// A probe times out probeTimeout after its grant has arrived.
	probeTimeout = 20 * time.Millisecond
	// After a failed probe, the oracle confirms itself for probePause.
	probePause = time.Second
)

type probeState int

const (
	probePending probeState = iota
	probeConfirmed
	probeFailed
)

// followerProbe is guarded by the mutex of its timestampBatcher.
type followerProbe struct {
	// token is 0 while no follower is to be probed.
	token       uint64
	address     string
	connections map[string]*rpc.FrameClient
	failureTime time.Time
	// state and hasGrant describe the latest attempt.
	state    probeState
	hasGrant bool
}

// queueProbe completes request, and returns the connection on which it has queued the probe, or nil. It requires mutex.
func (batcher *timestampBatcher) queueProbe(request *pb.TimestampRequest) *rpc.FrameClient {
	probe := &batcher.probe
	if probe.state, probe.hasGrant = probePending, false; probe.token == 0 {
		return nil
	}
	address := probe.address
	connection := probe.connections[address]
	if connection == nil {
		connection = batcher.client.Pool.NewFrameClient(rpc.FrameClientConfig{
			Protocol:       rpc.LeaderProbeProtocol,
			ResolveAddress: func(context.Context) (string, error) { return address, nil },
			OnFrame:        batcher.handleProbeResponse,
			OnFailure:      func(error, bool) {}, // The probe times out.
		})
		probe.connections[address] = connection
	}
	request.FollowerToken = probe.token
	_ = connection.Queue(request)
	return connection
}

// recordGrant requires mutex.
func (batcher *timestampBatcher) recordGrant(response *pb.TimestampResponse) {
	probe := &batcher.probe
	if probe.hasGrant = true; response.IsTentative {
		batcher.dueTime = time.Now().Add(probeTimeout)
		return
	}
	if probe.state = probeConfirmed; time.Since(probe.failureTime) >= probePause {
		probe.token, probe.address = response.FollowerToken, response.FollowerAddress
	}
}

func (batcher *timestampBatcher) handleProbeResponse(frame []byte) error {
	var response pb.LeaderProbeResponse
	if err := response.UnmarshalVT(frame); err != nil {
		return err
	}
	batcher.mutex.Lock()
	if response.RequestId != batcher.requestID || batcher.address == "" {
		batcher.mutex.Unlock()
		return nil
	}
	if batcher.probe.state = probeFailed; response.Token == batcher.probe.token || faults.IsDisabled(faults.OracleConfirmation) {
		batcher.probe.state = probeConfirmed
	}
	batcher.advanceAndUnlock()
	return nil
}

// advanceAndUnlock ends the attempt in flight if its grant and its probe have both ended, and releases mutex.
func (batcher *timestampBatcher) advanceAndUnlock() {
	switch probe := &batcher.probe; {
	case !probe.hasGrant || probe.state == probePending:
		batcher.mutex.Unlock()
	case probe.state == probeConfirmed:
		batcher.finishAndUnlock()
	default:
		probe.token, probe.failureTime = 0, time.Now()
		batcher.sendAndUnlock()
	}
}
