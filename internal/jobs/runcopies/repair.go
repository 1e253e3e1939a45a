// Package runcopies places the copies of run files on stores, and has the owner restore, move and delete them.
//
// Invariant: a mistake costs only time, because a run without a readable copy is recomputed.
package runcopies

import (
	"context"
	"errors"
	"path"
	"slices"
	"time"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	// runRepairDelay lets a store restart before its runs are copied.
	runRepairDelay        = 10 * time.Second
	maxParallelRunRepairs = 16
	maxRunRepairInterval  = 30 * time.Second
)

// runRecord is a run, or a part of an unfinished combine, as stored under key.
type runRecord struct {
	jobID       uint64
	key         string
	modRevision int64
	// run is nil for a part of an unfinished combine.
	run   *pb.Run
	parts []*pb.RunPart
	plan  *pb.JobPlan
}

// runRepair restores the copies of runs that are missing or on dead, lost or draining stores, moves those on
// nearly full stores, and deletes surplus copies.
type runRepair struct {
	*owner.Term
	// deathUptimes holds when each dead store was first seen dead.
	deathUptimes map[uint64]time.Duration
	// A copy on a retaining store counts, and one on a live store can be read.
	isRetaining, isAlive map[uint64]bool
	targets              []*pb.StoreStatus
	// A healthy store is retaining and alive, and its disk is not stalled.
	isHealthy map[uint64]bool
	// isIdle is true if the last round found only healthy stores and no record to change.
	isIdle bool
	// missingCopies, confirmedCopies and moves belong to one round, and are keyed by file name.
	missingCopies, confirmedCopies  map[string][]uint64
	moves                           map[string]runMove
	nextAuditUptime, nextMoveUptime time.Duration
}

// RepairRuns serves running and paused jobs until ctx ends. It is a service of the owner.
func RepairRuns(ctx context.Context, term *owner.Term) {
	uptime := term.Runtime.GetUptime()
	repair := &runRepair{Term: term, deathUptimes: map[uint64]time.Duration{}, nextAuditUptime: uptime, nextMoveUptime: uptime}
	// The counters carry the timeout of slow copies to the next round.
	counters, interval := &kvclient.Counters{}, owner.SupervisionInterval
	for waitForRuns(ctx, term) == nil && concurrency.Sleep(ctx, term.Runtime, interval) == nil {
		if err := repair.runRound(kvclient.WithCounters(ctx, counters)); err == nil {
			counters, interval = &kvclient.Counters{}, owner.SupervisionInterval
		} else if ctx.Err() == nil {
			term.Logger.Warn("a copy of a run was not restored or deleted", "error", err)
			interval = min(2*interval, maxRunRepairInterval)
		}
	}
}

func waitForRuns(ctx context.Context, term *owner.Term) error {
	return term.Mirror.WaitForState(ctx, func(state *queue.State) bool { return slices.ContainsFunc(state.ListJobs(), needsRuns) })
}

func needsRuns(job *queue.Job) bool {
	return job.Record.Step == pb.JobStep_JOB_STEP_BACKFILL && job.Record.State != pb.JobState_JOB_STATE_ROLLING_BACK
}

func (repair *runRepair) runRound(ctx context.Context) error {
	stores, err := repair.Cluster.ListStores(ctx)
	if err != nil {
		return err
	}
	repair.classifyStores(stores)
	areAllHealthy := len(repair.isHealthy) == len(stores)
	uptime := repair.Runtime.GetUptime()
	isAuditDue, isMoveDue := uptime >= repair.nextAuditUptime, uptime >= repair.nextMoveUptime && repair.isAnyJobPausedByFullDisk()
	if repair.isIdle = repair.isIdle && areAllHealthy && !isAuditDue && !isMoveDue; repair.isIdle {
		return nil
	}
	records, err := repair.listRecords(ctx)
	if err != nil {
		return err
	}
	repair.isIdle, repair.moves = areAllHealthy, nil
	// A store that returns may have lost its files, so each deletion follows an audit.
	repair.missingCopies, repair.confirmedCopies = repair.auditCopies(ctx, slices.DeleteFunc(slices.Clone(records), func(record runRecord) bool {
		return !isAuditDue && !slices.ContainsFunc(record.parts, func(part *pb.RunPart) bool { return len(repair.listSurplusStores(part, record.plan)) > 0 })
	}))
	if isAuditDue {
		repair.nextAuditUptime = uptime + runAuditInterval
	}
	if isMoveDue {
		repair.moves = planRunMoves(records, stores, repair.isHealthy)
		defer func() { repair.nextMoveUptime = repair.Runtime.GetUptime() + runMoveInterval }()
	}
	// A failure does not cancel the other copies.
	group, _ := concurrency.NewGroup(ctx, repair.Runtime, maxParallelRunRepairs)
	for _, record := range records {
		if slices.ContainsFunc(record.parts, func(part *pb.RunPart) bool {
			return len(selectStores(part, repair.isRetaining)) < record.plan.GetRunCopyCount() || len(repair.listSurplusStores(part, record.plan)) > 0 ||
				len(repair.missingCopies[part.FileName]) > 0 || repair.moves[part.FileName] != runMove{}
		}) {
			repair.isIdle = false
			group.Go(func() error { return repair.repairRecord(ctx, record) })
		}
	}
	return group.Wait()
}

func (repair *runRepair) classifyStores(stores []*pb.StoreStatus) {
	repair.isRetaining, repair.isAlive, repair.targets = map[uint64]bool{}, map[uint64]bool{}, nil
	repair.isHealthy = map[uint64]bool{}
	uptime := repair.Runtime.GetUptime()
	for _, status := range stores {
		store := status.Store
		if _, wasDead := repair.deathUptimes[store.StoreId]; !wasDead {
			repair.deathUptimes[store.StoreId] = uptime
		}
		if !store.IsLost && !store.IsDraining && (store.IsAlive || uptime-repair.deathUptimes[store.StoreId] < runRepairDelay) {
			repair.isRetaining[store.StoreId] = true
		}
		if store.IsAlive && !store.IsLost {
			repair.isAlive[store.StoreId] = true
			delete(repair.deathUptimes, store.StoreId)
			if !store.IsDraining && !status.Statistics.GetIsDiskStalled() {
				repair.isHealthy[store.StoreId] = true
			}
			if !store.IsDraining && !status.Statistics.GetIsDiskFull() {
				repair.targets = append(repair.targets, status)
			}
		}
	}
}

func (repair *runRepair) listRecords(ctx context.Context) (records []runRecord, err error) {
	var combiningJobs []*pb.Job
	repair.Mirror.ReadState(func(state *queue.State) {
		for _, job := range state.ListJobs() {
			if !needsRuns(job) {
				continue
			}
			for _, run := range job.GetRuns() {
				records = append(records, runRecord{job.Record.Id, run.Key, run.ModRevision, run.Record, run.Record.Parts, job.Record.Plan})
			}
			if job.HasUnfinished(pb.SubtaskKind_SUBTASK_KIND_COMBINE) {
				combiningJobs = append(combiningJobs, job.Record)
			}
		}
	})
	for _, job := range combiningJobs {
		entries, _, err := repair.Metadata.List(ctx, queue.MakeJobPartsPrefix(job.Id))
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			part := &pb.RunPart{}
			if err := part.UnmarshalVT(entry.Value); err != nil {
				return nil, err
			}
			records = append(records, runRecord{job.Id, entry.Key, entry.ModRevision, nil, []*pb.RunPart{part}, job.Plan})
		}
	}
	return records, nil
}

func selectStores(part *pb.RunPart, isSelected map[uint64]bool) []uint64 {
	return slices.DeleteFunc(slices.Clone(part.StoreIds), func(storeID uint64) bool { return !isSelected[storeID] })
}

// repairRecord deletes surplus copies, performs moves, adds a copy to each part that lacks one, and records the changes that succeeded.
func (repair *runRepair) repairRecord(ctx context.Context, record runRecord) error {
	run := (&pb.Run{Span: record.run.GetSpan(), Parts: record.parts}).CloneVT()
	var stored queue.Record = run
	placement := Placement{Seed: record.key, FailureCounts: map[uint64]int{}, IsSuspect: repair.KV.IsStoreSuspect}
	if record.run == nil {
		stored, placement.Seed = run.Parts[0], path.Dir(record.key)+"/"
	}
	for _, part := range run.Parts {
		part.StoreIds = slices.DeleteFunc(part.StoreIds, func(storeID uint64) bool { return slices.Contains(repair.missingCopies[part.FileName], storeID) })
	}
	isChanged, copyErr := repair.deleteSurplusCopies(ctx, record, run.Parts)
	for _, part := range run.Parts {
		if len(repair.missingCopies[part.FileName]) > 0 {
			isChanged = true
		} else if move, isMoved := repair.moves[part.FileName]; isMoved {
			if err := repair.copyPart(ctx, record, part, move.sourceID, move.targetID); err != nil {
				copyErr = err
				continue
			}
			// The next round deletes the last copy as surplus.
			others := slices.DeleteFunc(part.StoreIds, func(storeID uint64) bool { return storeID == move.sourceID })
			part.StoreIds, isChanged = append(others, move.targetID, move.sourceID), true
		}
		holders, sources := selectStores(part, repair.isRetaining), selectStores(part, repair.isAlive)
		if len(holders) >= record.plan.GetRunCopyCount() || len(sources) == 0 || part.SizeBytes == 0 {
			continue
		}
		for _, storeID := range placement.ChooseStores(repair.targets, holders, 1) {
			if err := repair.copyPart(ctx, record, part, sources[repair.Runtime.Uint64()%uint64(len(sources))], storeID); err != nil {
				placement.FailureCounts[storeID]++
				copyErr = err
			} else {
				// A store that returns is then the surplus one, because only the new copy has just passed its checksum.
				absent := slices.DeleteFunc(slices.Clone(part.StoreIds), func(holder uint64) bool { return repair.isRetaining[holder] })
				part.StoreIds, isChanged = slices.Concat(holders, []uint64{storeID}, absent), true
			}
		}
	}
	if !isChanged {
		return copyErr
	}
	// If the record has changed, the next round decides again.
	_, err := queue.CommitUntilKnown(ctx, repair.Runtime, repair.Metadata,
		[]metakv.Condition{metakv.RequireCreatedAt(repair.Claim.Key, repair.Claim.FencingToken), metakv.RequireModifiedAt(record.key, record.modRevision)},
		metakv.Put(record.key, queue.Encode(stored)))
	return errors.Join(err, copyErr)
}

func (repair *runRepair) copyPart(ctx context.Context, record runRecord, part *pb.RunPart, sourceID, targetID uint64) error {
	return repair.KV.PutFile(ctx, targetID, &pb.PutFileRequest{
		File: &pb.FileReference{Name: part.FileName, SizeBytes: part.SizeBytes, Checksum: part.Checksum},
		Kind: pb.FileKind_FILE_KIND_RUN, JobId: record.jobID, Claim: repair.Claim, IsVolatile: record.plan.HasVolatileRuns, SourceStoreId: sourceID,
	})
}
