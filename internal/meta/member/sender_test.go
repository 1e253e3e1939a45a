package member

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDivergedPeerDoesNotReachEtcd(t *testing.T) {
	// Each side has recorded sequence 10 of the other's run 1. A second run that repeats it is from a restored disk.
	makeIdentity := func(peerAddress string, secondRunSequence uint64) identity {
		return identity{
			IsInitialized: true, Sequence: 20, Runs: []run{{ID: 1, FirstSequence: 2}, {ID: 3, FirstSequence: secondRunSequence}},
			PeerSequences: map[string]uint64{peerAddress: 10}, PeerRunIDs: map[string]uint64{peerAddress: 1},
		}
	}
	for name, test := range map[string]struct {
		localSequence, peerSequence uint64
		isRejected                  bool
	}{
		"both restarted":    {11, 11, false},
		"restored sender":   {11, 10, true},
		"restored receiver": {10, 11, true},
	} {
		t.Run(name, func(t *testing.T) {
			member := &Member{config: Config{Name: "self", AdvertiseAddress: "self:1"}, identity: &identityFile{current: makeIdentity("peer:1", test.localSequence)}}
			member.peerClient = &http.Client{Transport: statusTransport(func() peerStatus {
				return peerStatus{Name: "peer", Address: "peer:1", IsAdmitted: true, Identity: makeIdentity("self:1", test.peerSequence)}
			})}
			isDelivered := false
			member.isAdmitted.Store(true)
			member.running.Store(&runningEtcd{peerHandler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { isDelivered = true })})
			request := httptest.NewRequestWithContext(makeConnectionContext(t.Context(), nil), http.MethodPost, "/raft", nil)
			request.Header.Set(peerURLsHeader, "https://peer:1")
			for range 2 { // The second request reuses the connection.
				recorder := httptest.NewRecorder()
				member.serveHTTP(recorder, request)
				require.Equal(t, !test.isRejected, isDelivered)
				if test.isRejected {
					require.Contains(t, recorder.Body.String(), "has continued from an old copy")
				}
			}
		})
	}
}
