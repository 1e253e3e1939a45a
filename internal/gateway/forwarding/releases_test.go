package forwarding

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/rpc/pb"
)

func TestHomeRunsOnlyStatementsOfItsRelease(t *testing.T) {
	backend := refuseOtherReleases(func(context.Context, *pb.ForwardRequest, Proposer) *pb.ForwardResponse {
		return &pb.ForwardResponse{Outcome: pb.ForwardOutcome_FORWARD_OUTCOME_SUCCEEDED}
	})
	for version, expected := range map[clusterversion.Version]pb.ForwardOutcome{
		0:                          pb.ForwardOutcome_FORWARD_OUTCOME_FAILED,
		clusterversion.Current:     pb.ForwardOutcome_FORWARD_OUTCOME_SUCCEEDED,
		clusterversion.Current + 1: pb.ForwardOutcome_FORWARD_OUTCOME_FAILED,
	} {
		require.Equal(t, expected, backend(t.Context(), &pb.ForwardRequest{MaxClusterVersion: uint32(version)}, nil).Outcome, "version=%d", version)
	}
}
