package admin

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"rangefill/internal/rpc"
)

const probeTimeout = 500 * time.Millisecond

// explainConnectionError probes each join address to tell a wrong address from a wrong certificate
// and from a missing quorum.
func (client *Client) explainConnectionError(ctx context.Context, cause error) error {
	credentials, err := rpc.LoadCredentials(client.CertsDirectory)
	if err != nil || ctx.Err() != nil {
		return cause
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	findings := make([]string, len(client.joinAddresses))
	var probes sync.WaitGroup
	for index, address := range client.joinAddresses {
		probes.Go(func() {
			finding := "connected, but it is not a meta node or has no quorum"
			if connection, err := rpc.DialTLS(ctx, credentials, address); err != nil {
				finding = err.Error()
			} else {
				connection.Close()
			}
			findings[index] = fmt.Sprintf("  %s: %s", address, finding)
		})
	}
	probes.Wait()
	return fmt.Errorf("the cluster does not answer; a majority of the meta nodes must be running at these addresses:\n%s", strings.Join(findings, "\n"))
}
