package schemachange

import (
	"slices"
	"strings"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/rpc/pb"
)

// FindDroppedIndexes repeats the checks of a statement that drops submitted and adds added, since the table may have
// changed while its job waited. It returns copies of the current indexes for a job's record.
func FindDroppedIndexes(table catalog.Table, tableName string, submitted, added []*pb.Index) (dropped []*pb.Index, _ *pb.JobFailure) {
	// A superseded index is dropped under any name, unless another job drops it.
	isSuperseded := func(index *pb.Index) bool {
		return index.IsImplicit && slices.ContainsFunc(added, func(other *pb.Index) bool { return index.IsPrefixOf(other.Parts) })
	}
	for _, index := range table.Indexes {
		if index.State == pb.IndexState_INDEX_STATE_PUBLIC && isSuperseded(index) && slices.ContainsFunc(submitted, index.HasSameKey) {
			dropped = append(dropped, index.CloneVT())
		}
	}
	if submitted = slices.DeleteFunc(slices.Clone(submitted), isSuperseded); len(submitted) == 0 {
		return dropped, nil
	}
	if !strings.EqualFold(table.GetQualifiedName(), tableName) {
		return nil, pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_TABLE_CHANGED, "a concurrent statement renamed table %s to %s; nothing was dropped", tableName, table.GetQualifiedName())
	}
	for _, named := range submitted {
		index := table.FindSameIndex(named).CloneVT()
		// Only a single drop may follow another one, because the indexes of a job have one state.
		isAlone := len(submitted)+len(added) == 1
		if index == nil && table.FindIndex(named.Name).GetState() == pb.IndexState_INDEX_STATE_PUBLIC {
			return nil, pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_TABLE_CHANGED, "a concurrent statement gave the name %q to another index; nothing was dropped", named.Name)
		} else if index == nil || index.State != pb.IndexState_INDEX_STATE_PUBLIC && !isAlone {
			return nil, pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INDEX_NOT_FOUND, "table %s has no index %q", table.GetQualifiedName(), named.Name)
		}
		// The record must fit in a transaction beside a table definition of any size.
		index.Comment = ""
		dropped = append(dropped, index)
	}
	result := table.CopyWithoutIndexes(dropped)
	for _, index := range added {
		result.Indexes = append(result.Indexes, &pb.Index{Parts: index.Parts, State: pb.IndexState_INDEX_STATE_PUBLIC})
	}
	if table.IsAutoIncrementIndexed() && !result.IsAutoIncrementIndexed() {
		return nil, pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INDEX_REQUIRED, "the drop would remove the last key of the AUTO_INCREMENT column of %s", tableName)
	}
	return dropped, nil
}
