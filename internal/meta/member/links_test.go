package member

import (
	"errors"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metaclient"
)

// filteredTransport fails the requests to the addresses in cutAddresses.
type filteredTransport struct {
	http.RoundTripper
	cutAddresses sync.Map
}

func (transport *filteredTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if _, isCut := transport.cutAddresses.Load(request.URL.Host); isCut {
		return nil, errors.New("the link is cut")
	}
	return transport.RoundTripper.RoundTrip(request)
}

func TestMemberIsNotStoppableWhileItsPeersLackALink(t *testing.T) {
	t.Parallel()
	members := startLeaseCluster(t).members
	client, err := metaclient.Connect(members[0].config.JoinAddresses, members[0].config.Credentials)
	require.NoError(t, err)
	defer client.Close()
	members[1].peerClient.Transport.(*filteredTransport).cutAddresses.Store(members[2].config.AdvertiseAddress, nil)
	require.Eventually(t, func() bool { return client.CheckMemberStop(t.Context(), members[1].config.Name) == nil }, time.Minute, 10*time.Millisecond)
	require.ErrorContains(t, client.CheckMemberStop(t.Context(), members[0].config.Name), "a link to each other")
}
