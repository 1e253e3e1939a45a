package directory

import (
	"slices"
	"time"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// Entry is one range.
type Entry struct {
	Report *pb.RangeReport
	// ChangeTime is when the directory learned the current epoch and leader.
	ChangeTime time.Time
	// isRemoved is guarded by the directory's mutex.
	isRemoved bool
}

// GetRange returns the entry's descriptor.
func (entry *Entry) GetRange() *pb.RangeDescriptor { return entry.Report.Route.Range }

// GetKeyspaceID returns the keyspace that holds the range.
func (entry *Entry) GetKeyspaceID() uint32 { return keys.GetKeyspaceID(entry.GetRange().Span.StartKey) }

// newEntry copies a report into one allocation. A decoded report has a dozen, each of which costs a cache miss in
// every iteration and every garbage collection.
func newEntry(report *pb.RangeReport, changeTime time.Time) *Entry {
	const inlineReplicaCount, inlineKeyBytes = 3, 24
	copied, source := new(struct {
		entry           Entry
		report          pb.RangeReport
		route           pb.RangeRoute
		descriptor      pb.RangeDescriptor
		replicaPointers [inlineReplicaCount]*pb.Replica
		replicas        [inlineReplicaCount]pb.Replica
		span            pb.Span
		keyBytes        [inlineKeyBytes]byte
	}), report.Route.Range
	replicas := copied.replicaPointers[:0]
	for index, replica := range source.Replicas {
		if index < inlineReplicaCount {
			copied.replicas[index] = pb.Replica{StoreId: replica.StoreId, ReplicaId: replica.ReplicaId, Role: replica.Role}
			replica = &copied.replicas[index]
		}
		replicas = append(replicas, replica)
	}
	keyBytes, startKeyLength := append(append(copied.keyBytes[:0], source.Span.StartKey...), source.Span.EndKey...), len(source.Span.StartKey)
	copied.span = pb.Span{StartKey: slices.Clip(keyBytes[:startKeyLength]), EndKey: slices.Clip(keyBytes[startKeyLength:])}
	copied.descriptor = pb.RangeDescriptor{
		RangeId: source.RangeId, Span: &copied.span, Replicas: slices.Clip(replicas), Epoch: source.Epoch, NextReplicaId: source.NextReplicaId, CreationTimestamp: source.CreationTimestamp,
	}
	copied.route = pb.RangeRoute{Range: &copied.descriptor, LeaderStoreId: report.Route.LeaderStoreId}
	copied.report = pb.RangeReport{Route: &copied.route, SizeBytes: report.SizeBytes, RowCount: report.RowCount, Term: report.Term}
	copied.entry = Entry{Report: &copied.report, ChangeTime: changeTime}
	return &copied.entry
}
