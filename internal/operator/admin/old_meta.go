package admin

import (
	"context"
	"fmt"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// CompareOldMeta describes the effect of AcceptOldMeta, and changes nothing.
func (client *Client) CompareOldMeta(ctx context.Context) (*pb.AcceptOldMetaResponse, error) {
	differences, err := client.Meta.AcceptOldMeta(ctx, &pb.AcceptOldMetaRequest{IsCheckOnly: true, MaxClusterVersion: uint32(clusterversion.Current)})
	if err == nil && differences.MaxClusterVersion != uint32(clusterversion.Current) {
		err = fmt.Errorf("nothing was changed: the meta leader has max_cluster_version=%d (expected %d); start the meta nodes with the binary of this command",
			differences.MaxClusterVersion, clusterversion.Current)
	}
	return differences, err
}

// PrepareOldMeta must precede AcceptOldMeta, which lets the workers resume. It returns the jobs that it has ended.
func (client *Client) PrepareOldMeta(ctx context.Context, differences *pb.AcceptOldMetaResponse) (abandoned []*pb.Job, err error) {
	if abandoned, err = client.Jobs.AbandonRestoredJobs(ctx, differences.MaxAcceptanceCount); err == nil {
		err = catalog.New(concurrency.System, client.Meta.KV, catalog.AcceptingCluster{Cluster: client.Meta}).ReleaseHeldTables(ctx)
	}
	if err == nil {
		err = client.MarkAllIndexesUnverified(ctx)
	}
	if err == nil {
		err = client.ReplaceRequiredIndexes(ctx, differences.RequiredIndexes)
	}
	return abandoned, err
}

// AcceptOldMeta admits the stores that refuse the meta nodes.
func (client *Client) AcceptOldMeta(ctx context.Context) error {
	_, err := client.Meta.AcceptOldMeta(ctx, &pb.AcceptOldMetaRequest{MaxClusterVersion: uint32(clusterversion.Current)})
	return err
}
