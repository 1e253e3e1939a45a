package history

import (
	"context"
	"slices"
	"strings"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// Cluster reads what SQL does not expose: the job queue, the catalog and single replicas.
type Cluster struct {
	Meta   *metaclient.Client
	Jobs   *queue.Client
	Ranges *kvclient.Client
}

// NewCluster returns a Cluster that uses meta, which the caller closes.
func NewCluster(meta *metaclient.Client) *Cluster {
	return &Cluster{Meta: meta, Jobs: queue.NewClient(concurrency.System, meta.KV), Ranges: kvclient.Connect(meta)}
}

// GetTable returns the current version of DATABASE.TABLE.
func (cluster *Cluster) GetTable(ctx context.Context, qualifiedName string) (*pb.Table, error) {
	database, name, _ := strings.Cut(qualifiedName, ".")
	table, err := catalog.New(concurrency.System, cluster.Meta.KV, cluster.Meta).GetTable(ctx, database, name)
	return table.Table, err
}

// FindJob returns the newest job that builds the index, or nil.
func (cluster *Cluster) FindJob(ctx context.Context, index string) (*queue.JobStatus, error) {
	jobs, err := cluster.Jobs.ListStatuses(ctx)
	for _, job := range slices.Backward(jobs) {
		if slices.Contains(job.Indexes, index) {
			return job, nil
		}
	}
	return nil, err
}

// IsIndexPublic reports whether a job has made the index public.
func (cluster *Cluster) IsIndexPublic(ctx context.Context, index string) (bool, error) {
	jobs, err := cluster.Jobs.ListStatuses(ctx)
	return slices.ContainsFunc(jobs, func(job *queue.JobStatus) bool { return job.State == "public" && slices.Contains(job.Indexes, index) }), err
}

// ListLiveVoters returns the stores of a range's voters, without those that are dead or lost.
func (cluster *Cluster) ListLiveVoters(ctx context.Context, descriptor *pb.RangeDescriptor) ([]uint64, error) {
	response, err := cluster.Meta.ListStores(ctx)
	var storeIDs []uint64
	for _, status := range response.GetStores() {
		isVoter := slices.ContainsFunc(descriptor.Replicas, func(replica *pb.Replica) bool {
			return replica.StoreId == status.Store.StoreId && replica.Role != pb.ReplicaRole_REPLICA_ROLE_LEARNER
		})
		if isVoter && status.Store.IsAlive && !status.Store.IsLost {
			storeIDs = append(storeIDs, status.Store.StoreId)
		}
	}
	return storeIDs, err
}
