package health

import (
	"fmt"
	"slices"
	"strings"

	"rangefill/internal/meta/registry"
	"rangefill/internal/rpc/pb"
)

// maxFindingCount limits the causes, and separately the remedies, of one problem.
const maxFindingCount = 5

const networkRemedy = "check the network between the stores"

// diagnosis collects distinct causes and remedies.
type diagnosis struct{ causes, remedies []string }

func (diagnosis *diagnosis) addFinding(cause, remedy string) {
	diagnosis.causes, diagnosis.remedies = appendDistinct(diagnosis.causes, cause), appendDistinct(diagnosis.remedies, remedy)
}

func appendDistinct(texts []string, text string) []string {
	if text == "" || len(texts) == maxFindingCount || slices.Contains(texts, text) {
		return texts
	}
	return append(texts, text)
}

func (diagnosis *diagnosis) makeProblem(isUnavailable bool) *pb.RangeProblem {
	return &pb.RangeProblem{IsUnavailable: isUnavailable, Cause: strings.Join(diagnosis.causes, "; "), Remedy: strings.Join(diagnosis.remedies, "; ")}
}

// replicaFault explains why a replica on a serving store does not serve.
type replicaFault struct{ cause, remedy string }

var (
	damagedReplica = &replicaFault{"has a damaged file", "wait for the repair; if all replicas are damaged, restore the table or rebuild the index"}
	missingReplica = &replicaFault{cause: "has missed a split and has no replica until it receives a snapshot"}
	laggingReplica = &replicaFault{"lacks the current data", "wait until it has received a snapshot"}
)

// findReplicaFault returns nil if the store has the data of the range, as far as is reported.
func (store *storeView) findReplicaFault(descriptor *pb.RangeDescriptor) *replicaFault {
	switch _, isDamaged := slices.BinarySearch(store.Statistics.GetDamagedRangeIds(), descriptor.RangeId); {
	case isDamaged:
		return damagedReplica
	case IsReplicaMissing(store.Statistics, descriptor):
		return missingReplica
	case store.laggingRangeIDs[descriptor.RangeId]:
		return laggingReplica
	default:
		return nil
	}
}

// describeFailure explains a store that does not serve.
func (store *storeView) describeFailure() (cause, remedy string) {
	switch name := store.FormatName(); {
	case store.Refusal.Cause != "":
		return store.Refusal.Cause, store.Refusal.Remedy
	case store.IsLossAccepted:
		return name + " was removed", ""
	case store.IsReplaced:
		return fmt.Sprintf("the disk %s was replaced", name), fmt.Sprintf("start %s on its previous data directory", store.Name)
	case store.IsAlive:
		return fmt.Sprintf("the disk of %s is stalled or full", name), "check the disk of " + name
	case store.IsStopped:
		return name + " was stopped", "start " + name
	default:
		return name + " is dead", "start " + name
	}
}

// describeProblem explains the ranges whose replicas on failedStoreIDs do not serve, such as descriptor.
func (view View) describeProblem(descriptor *pb.RangeDescriptor, failedStoreIDs []uint64, isUnavailable bool) *pb.RangeProblem {
	var result diagnosis
	var downStores []*storeView
	var awaitedStoreIDs []uint64
	needsTarget, damagedDatabaseCount := len(failedStoreIDs) == 0, 0
	for _, storeID := range failedStoreIDs {
		store := view.getStore(storeID)
		if HasApplyLag(store.Statistics, descriptor) && view.isIntactAndServing(descriptor, descriptor.FindReplica(storeID)) {
			result.addFinding(store.Name+" is slow to apply its log", "check the CPU and the disk of "+store.Name)
			continue
		}
		if fault := store.findReplicaFault(descriptor); store.isServing && fault != nil {
			result.addFinding(store.Name+" "+fault.cause, fault.remedy)
			if store.Statistics.GetIsDiskFull() {
				result.addFinding("", "free disk space on "+store.Name)
			}
			if store.recoveringRangeIDs[descriptor.RangeId] {
				awaitedStoreIDs = append(awaitedStoreIDs, store.Statistics.GetAwaitedStoreIds()...)
			}
			continue
		}
		if store.isServing && len(store.cutStoreIDs) > 0 {
			result.addFinding(store.Name+" cannot reach other live stores", networkRemedy)
			continue
		}
		if store.isServing && store.Statistics.GetIsDatabaseDamaged() && !store.recoveringRangeIDs[descriptor.RangeId] {
			result.addFinding(store.Name+" has a damaged database", "wait for its replacement, which follows the next scrub of its peers; if a peer is damaged too, take a backup, drop the affected tables, and restart one of the two with its store directory moved aside, or their disks can fill")
			damagedDatabaseCount++
			continue
		}
		if store.isServing {
			result.addFinding(store.Name+" has restarted and cannot vote until it has heard from the other replicas", "")
			awaitedStoreIDs = append(awaitedStoreIDs, store.Statistics.GetAwaitedStoreIds()...)
			continue
		}
		downStores = append(downStores, store)
		cause, remedy := store.describeFailure()
		if store.IsLost && !isUnavailable {
			needsTarget, remedy = true, ""
		}
		result.addFinding(cause, remedy)
	}
	if len(slices.DeleteFunc(slices.Clone(downStores), func(store *storeView) bool { return !store.IsReplaced || store.IsLossAccepted })) > 1 {
		// The replacements may already be the quorum of newer ranges.
		result.addFinding("", "return one disk at a time, and wait for the repair")
	}
	switch {
	case needsTarget:
		result.addFinding("replicas are missing", "wait for the repair, which needs a live store with free space that has no replica of the range")
	case damagedDatabaseCount == len(failedStoreIDs):
	case len(downStores) == 0:
		result.addFinding("", networkRemedy)
	case !isUnavailable:
	case len(downStores) == 1 && slices.Contains(awaitedStoreIDs, downStores[0].StoreId):
		if store := downStores[0]; store.Refusal.Cause == "" {
			result.addFinding("", "if it stays down, see `rangefill cluster confirm-disk --help`")
			result.addFinding("", fmt.Sprintf("if it is gone for good, `rangefill cluster remove-node %s` accepts the loss of any write that only it held", store.FormatName()))
		} else if store.Refusal != registry.OldMetaRefusal {
			result.addFinding("", "if the restarted store's disk is no copy, `rangefill cluster confirm-disk` on it avoids any loss")
		}
	case slices.ContainsFunc(downStores, func(store *storeView) bool { return store.Refusal == registry.OldMetaRefusal }):
	case slices.ContainsFunc(downStores, func(store *storeView) bool { return !store.IsStopped }):
		result.addFinding("", "if the quorum is gone for good, `rangefill range recover` continues from a surviving replica")
	}
	return result.makeProblem(isUnavailable)
}

func (view View) describeHoles(holeCount int) *pb.RangeProblem {
	var result diagnosis
	if view.HasPendingReports || slices.ContainsFunc(view.stores, func(store storeView) bool { return store.isServing && store.Statistics == nil }) {
		result.addFinding("no live store has reported a replica yet", "wait for the stores' reports")
	} else {
		result.addFinding("no live store has a replica", "")
	}
	for index := range view.stores[1:] {
		if store := &view.stores[index+1]; !store.isServing && !store.IsLossAccepted {
			result.addFinding(store.describeFailure())
		}
	}
	if len(result.remedies) == 0 {
		result.addFinding("", "drop the table or index whose ranges `rangefill range list` lacks, and restore it from a backup")
	}
	problem := result.makeProblem(true)
	problem.RangeCount = uint64(holeCount)
	return problem
}
