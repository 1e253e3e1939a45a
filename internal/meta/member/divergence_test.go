package member

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

// statusTransport answers every request with the result of the function.
type statusTransport func() peerStatus

func (makeStatus statusTransport) RoundTrip(*http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	err := json.NewEncoder(recorder).Encode(makeStatus())
	return recorder.Result(), err
}

func TestRunRecordedDuringProbeIsNoDivergence(t *testing.T) {
	file, err := openIdentityFile(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, file.updateIdentity(func(next *identity) { next.IsInitialized = true }))
	member := &Member{identity: file}
	member.peerClient = &http.Client{Transport: statusTransport(func() peerStatus {
		opening := peerStatus{Name: "peer", Address: "peer:1", IsAdmitted: true, Identity: identity{IsInitialized: true, Sequence: 5, Runs: []run{{ID: 1, FirstSequence: 2}}}}
		started := opening
		started.Identity.Sequence, started.Identity.Runs = 6, []run{{ID: 1, FirstSequence: 2}, {ID: 3, FirstSequence: 6}}
		member.recordPeers([]peerStatus{started})
		return opening
	})}
	request := httptest.NewRequestWithContext(makeConnectionContext(t.Context(), nil), http.MethodGet, "/raft", nil)
	request.Header.Set(peerURLsHeader, "https://peer:1")
	require.NoError(t, member.checkSender(request))
}
