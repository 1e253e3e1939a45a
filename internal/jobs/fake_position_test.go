package jobs

import (
	"context"

	"rangefill/internal/rpc/pb"
)

func (*fakeCluster) PersistPosition(context.Context, *pb.PersistPositionRequest) error { return nil }
