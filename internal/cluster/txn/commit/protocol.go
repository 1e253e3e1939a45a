package commit

import (
	"context"
	"slices"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/txn/operation"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// maxSecondaryKeyBytes bounds the list of keys in the primary lock of a parallel commit.
const maxSecondaryKeyBytes = 4 << 10

// protocol is the way in which a commit begins. If a leader refuses the timestamp of one that is not twoPhase, it continues in two phases.
type protocol int

const (
	// sharesOnly has no key to lock (shares.go).
	sharesOnly protocol = iota
	// onePhase commits all keys in one log entry, and secondariesFirst does that after it has locked the keys of the other ranges (one_phase.go).
	onePhase
	secondariesFirst
	// parallel stages the keys of all ranges at once (parallel.go).
	parallel
	// twoPhase locks all keys, and then commits the primary key (two_phase.go).
	twoPhase
)

// Constraints are the properties of a Request that limit its protocols.
type Constraints struct {
	// ValidatesReads is required for Request.ValidateReads, and HasApprovers for Request.Approvers.
	ValidatesReads, HasApprovers bool
	hasStagingStalled            bool
}

// routing is what a client knows about the ranges of a batch.
type routing struct {
	// firstRangeKeyCount is the number of first keys that one request to one range can hold.
	firstRangeKeyCount int
	// avoidsStaging is set while a staged commit would be slow.
	avoidsStaging bool
}

// Plan is the protocol of one batch.
type Plan struct {
	protocol           protocol
	firstRangeKeyCount int
}

// NeedsSnapshot reports whether the protocol cannot commit a transaction that has read without a snapshot.
func (plan Plan) NeedsSnapshot() bool {
	return plan.protocol == twoPhase || plan.protocol == sharesOnly
}

// NeedsID reports whether the protocol locks a key before it has its commit timestamp, and so requires Request.ID.
func (plan Plan) NeedsID() bool { return plan.protocol != onePhase && plan.protocol != parallel }

// PlanCommit precedes Commit. It writes no key, so the transaction can never commit after an error.
func (committer *Committer) PlanCommit(ctx context.Context, batch *Batch, constraints Constraints) (Plan, error) {
	if len(batch.keys) == 0 {
		return Plan{protocol: sharesOnly}, nil
	}
	if err := committer.links.RecordLinks(ctx, batch.getPrimaryKey(), batch.keys, operation.Timeout); err != nil {
		return Plan{}, err
	}
	if needsTwoPhases(batch, constraints) {
		return Plan{protocol: twoPhase}, nil
	}
	keyCount, err := committer.KV.CountFirstKeys(ctx, kvclient.KeyOperation{
		Keys: batch.keys, GetValueBytes: func(index int) int { return len(batch.mutations[index].Value) },
	})
	if err != nil {
		return Plan{}, operation.ConvertError(err)
	}
	// A lock and its resolve take three times as long to apply as a one-phase commit, and a range applies serially.
	avoidsStaging := keyCount < len(batch.keys) && (committer.KV.HasStalledWithin(stallAvoidanceDuration) || committer.KV.IsLeaderBusy(batch.keys[0]))
	return Plan{chooseProtocol(batch, constraints, routing{keyCount, avoidsStaging}), keyCount}, nil
}

func needsTwoPhases(batch *Batch, constraints Constraints) bool {
	return constraints.ValidatesReads || batch.primaryIndex != 0 || batch.findPageEnd(0, len(batch.keys)) < len(batch.keys)
}

// chooseProtocol returns the fastest safe protocol for a batch that does not need two phases.
func chooseProtocol(batch *Batch, constraints Constraints, ranges routing) protocol {
	switch {
	case ranges.firstRangeKeyCount == len(batch.keys):
		return onePhase
	case ranges.avoidsStaging || constraints.hasStagingStalled || !batch.isSmall():
		return secondariesFirst
	// An approver rolls the primary key back without a look at the other locks.
	case constraints.HasApprovers && !faults.IsDisabled(faults.UnstagedApproval):
		return secondariesFirst
	// A forced commit can redo only index entries.
	case batch.lastRowIndex >= ranges.firstRangeKeyCount || batch.hasRowCopy:
		return secondariesFirst
	// It could follow a writer of a shared row, which has missed its entries. The same holds for a row
	// that the transaction only locks, whose staged lock stops no reader. With a guard it could add a duplicate.
	case len(batch.shares) > 0 || slices.ContainsFunc(batch.mutations, isLock) && !faults.IsDisabled(faults.CommitRecord):
		return secondariesFirst
	default:
		return parallel
	}
}

// isSmall reports whether the primary lock can list the other keys.
func (batch *Batch) isSmall() bool {
	if len(batch.keys) > operation.MaxSmallKeyCount {
		return false
	}
	sizeBytes := 0
	for _, key := range batch.keys[1:] {
		sizeBytes += len(key)
	}
	return sizeBytes <= maxSecondaryKeyBytes
}

func isLock(mutation *pb.Mutation) bool { return mutation.Operation == pb.Operation_OPERATION_LOCK }
