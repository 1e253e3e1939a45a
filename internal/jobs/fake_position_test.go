package jobs

import (
	"context"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/rpc/pb"
)

func (*fakeCluster) RequireFeature(context.Context, clusterversion.Feature) error { return nil }

func (*fakeCluster) PersistPosition(context.Context, *pb.PersistPositionRequest) error { return nil }
