package admin

import (
	"time"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// ProtectedSnapshot is a snapshot whose row versions a job keeps from garbage collection.
type ProtectedSnapshot struct {
	JobID        uint64    `json:"job_id"`
	SnapshotTime time.Time `json:"snapshot_time"`
	// ExpiryTime advances while the job makes progress.
	ExpiryTime time.Time `json:"expiry_time"`
}

func listProtectedSnapshots(protections []*pb.Protection) []ProtectedSnapshot {
	snapshots := []ProtectedSnapshot{}
	for _, protection := range protections {
		if protection.IsAdvancing {
			continue // The status of the binlog describes it.
		}
		snapshots = append(snapshots, ProtectedSnapshot{
			JobID: protection.JobId, SnapshotTime: keys.GetWallTime(protection.Timestamp).UTC(), ExpiryTime: keys.GetWallTime(protection.ExpiryTimestamp).UTC(),
		})
	}
	return snapshots
}
