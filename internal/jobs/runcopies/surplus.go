package runcopies

import (
	"context"
	"errors"
	"maps"
	"slices"

	"rangefill/internal/rpc/pb"
)

// listSurplusStores returns the stores with the last copies of part beyond the plan's number of healthy ones.
func (repair *runRepair) listSurplusStores(part *pb.RunPart, plan *pb.JobPlan) []uint64 {
	holders := selectStores(part, repair.isHealthy)
	return holders[min(plan.GetRunCopyCount(), len(holders)):]
}

// deleteSurplusCopies deletes the files that a store's return has made redundant, and removes their stores
// from parts, if this round's audit has read the copies that remain. The deletion precedes the write of the record, so that
// the next round repeats an interrupted one.
func (repair *runRepair) deleteSurplusCopies(ctx context.Context, record runRecord, parts []*pb.RunPart) (isChanged bool, err error) {
	partsByStore := map[uint64][]*pb.RunPart{}
	for _, part := range parts {
		holders := selectStores(part, repair.isHealthy)
		if slices.ContainsFunc(holders[:min(record.plan.GetRunCopyCount(), len(holders))], func(storeID uint64) bool {
			return !slices.Contains(repair.confirmedCopies[part.FileName], storeID)
		}) {
			continue
		}
		for _, storeID := range repair.listSurplusStores(part, record.plan) {
			partsByStore[storeID] = append(partsByStore[storeID], part)
		}
	}
	for _, storeID := range slices.Sorted(maps.Keys(partsByStore)) {
		request := &pb.DeleteRunsRequest{JobId: record.jobID, OwnerClaim: repair.Claim}
		for _, part := range partsByStore[storeID] {
			request.Names = append(request.Names, part.FileName)
		}
		if deleteErr := repair.KV.DeleteRuns(ctx, storeID, request); deleteErr != nil {
			err = errors.Join(err, deleteErr)
			continue
		}
		for _, part := range partsByStore[storeID] {
			part.StoreIds = slices.DeleteFunc(part.StoreIds, func(holder uint64) bool { return holder == storeID })
		}
		isChanged = true
	}
	return isChanged, err
}
