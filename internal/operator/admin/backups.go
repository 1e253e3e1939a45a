package admin

import (
	"cmp"
	"context"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/jobs/backupformat"
	"rangefill/internal/rpc/pb"
)

// RunBackupJob runs a backup or a restore, and returns its final record once it has succeeded. It calls onSubmit with
// the job's id. The end of ctx cancels the job.
func (client *Client) RunBackupJob(ctx context.Context, job *pb.Job, onSubmit func(jobID uint64)) (*pb.Job, error) {
	collection := backupformat.Collection{URL: cmp.Or(job.GetBackup().GetUrl(), job.GetRestore().GetUrl())}
	if err := cmp.Or(collection.ValidateURL(), client.requireBackupVersion(ctx)); err != nil {
		return nil, err
	}
	jobID, err := client.Jobs.SubmitJob(ctx, nil, job)
	if err != nil {
		return nil, err
	}
	onSubmit(jobID)
	_, err = client.Jobs.WaitForFinalRecord(ctx, jobID)
	return client.Jobs.ConcludeJob(ctx, jobID, err, client.Catalog.PersistOnMajority)
}

// requireBackupVersion refuses a cluster whose stored version understates its formats, since a backup records that version.
func (client *Client) requireBackupVersion(ctx context.Context) error {
	version, err := clusterversion.ReadVersion(ctx, client.Meta.KV)
	if err == nil && version < clusterversion.Oldest {
		return clusterversion.DisabledFeatureError{Feature: clusterversion.Feature{Name: "a backup or a restore", MinVersion: clusterversion.Current}, ClusterVersion: version}
	}
	return err
}
