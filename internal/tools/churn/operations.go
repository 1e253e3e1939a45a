package churn

import (
	"bytes"
	"context"
	"errors"
	"math/big"
	"math/rand/v2"
	"slices"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/meta/rangeadmin"
	"rangefill/internal/rpc/pb"
)

// errNotApplicable means that the chosen range does not allow the operation now. No request was sent.
var errNotApplicable = errors.New("the operation does not apply to the range")

// chooseKind turns a split into a merge, or the reverse, when the range count has drifted by more
// than a twentieth, or by more than minDriftLimit in a small keyspace.
func chooseKind(random *rand.Rand, initialRangeCount, excessRangeCount int) Kind {
	const driftDivisor, minDriftLimit = 20, 4
	kind := []Kind{Split, Merge, Move, TransferLeader}[random.IntN(4)]
	switch {
	case kind == Split && excessRangeCount >= max(initialRangeCount/driftDivisor, minDriftLimit):
		return Merge
	case kind == Merge && -excessRangeCount >= initialRangeCount/driftDivisor:
		return Split
	default:
		return kind
	}
}

// attemptOperation runs one random operation and reports whether it completed.
func (generator *generator) attemptOperation(ctx context.Context, random *rand.Rand, isIndex bool) bool {
	listed, startKey := generator.topology.chooseRange(random, isIndex)
	if listed == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	span := &pb.Span{StartKey: startKey, EndKey: keys.MakeKeyspaceSpan(listed.id).EndKey}
	response, err := generator.meta.LookupRanges(ctx, &pb.LookupRangesRequest{Span: span, Limit: 2})
	if err != nil || len(response.Ranges) == 0 {
		return false
	}
	report := response.Ranges[0]
	if !generator.reserveRange(report.Route) {
		return false
	}
	defer generator.releaseRange(report.Route)
	operation := Operation{Kind: chooseKind(random, listed.initialRangeCount, int(listed.excessRangeCount.Load())), IsIndex: listed.isIndex}
	switch operation.Kind {
	case Split:
		if err = generator.splitRange(ctx, random, report); err == nil {
			listed.excessRangeCount.Add(1)
		}
	case Merge:
		if err = generator.mergeRanges(ctx, response.Ranges); err == nil {
			listed.excessRangeCount.Add(-1)
		}
	case Move:
		err = generator.moveReplica(ctx, random, report.Route)
	case TransferLeader:
		err = generator.transferLeader(ctx, random, report.Route)
	}
	if !errors.Is(err, errNotApplicable) && !errors.Is(ctx.Err(), context.Canceled) {
		operation.Err = err
		generator.recordOperation(operation)
	}
	return err == nil
}

func (generator *generator) reserveRange(route *pb.RangeRoute) bool {
	if rangeadmin.IsMoving(route.Range) {
		return false
	}
	_, isBusy := generator.busyRanges.LoadOrStore(route.Range.RangeId, true)
	return !isBusy
}

func (generator *generator) releaseRange(route *pb.RangeRoute) {
	generator.busyRanges.Delete(route.Range.RangeId)
}

// chooseKeyInSpan returns a random key strictly inside span, or nil if it finds none.
func chooseKeyInSpan(random *rand.Rand, span *pb.Span) []byte {
	const fractionBits = 16
	length := max(len(span.StartKey), len(span.EndKey)) + fractionBits/8
	toNumber := func(key []byte) *big.Int {
		return new(big.Int).SetBytes(append(slices.Clone(key), make([]byte, length-len(key))...))
	}
	start := toNumber(span.StartKey)
	offset := new(big.Int).Sub(toNumber(span.EndKey), start)
	offset.Rsh(offset.Mul(offset, big.NewInt(1+random.Int64N(1<<fractionBits-1))), fractionBits)
	key := offset.Add(offset, start).FillBytes(make([]byte, length))
	// The shortest prefix inside the span keeps repeated splits from lengthening the keys.
	for prefixLength := keys.PrefixLength + 1; prefixLength <= length; prefixLength++ {
		if prefix := key[:prefixLength]; toNumber(prefix).Cmp(start) > 0 && bytes.Compare(prefix, span.EndKey) < 0 {
			return prefix
		}
	}
	return nil
}

// splitRange halves a range with data. An empty one, as in an index before its ingest, is cut at a random key.
func (generator *generator) splitRange(ctx context.Context, random *rand.Rand, report *pb.RangeReport) error {
	if report.RowCount > 1 {
		if _, err := generator.admin.SplitEvenly(ctx, report.Route, 2); pb.GetErrorCode(err) != pb.ErrorCode_ERROR_CODE_INVALID_REQUEST {
			return err
		}
	}
	splitKey := chooseKeyInSpan(random, report.Route.Range.Span)
	if splitKey == nil {
		return errNotApplicable
	}
	_, err := generator.admin.Split(ctx, report.Route, [][]byte{splitKey})
	return err
}

func (generator *generator) isStoreUsable(storeID uint64) bool {
	return isUsable(generator.meta.FindStore(storeID))
}

func isUsable(store *pb.StoreAddress) bool {
	return store.GetIsAlive() && !store.GetIsDraining()
}

func (generator *generator) mergeRanges(ctx context.Context, reports []*pb.RangeReport) error {
	if len(reports) < 2 {
		return errNotApplicable
	}
	left, right := reports[0].Route, reports[1].Route
	hasUnusableStore := slices.ContainsFunc(left.Range.Replicas, func(replica *pb.Replica) bool { return !generator.isStoreUsable(replica.StoreId) })
	if hasUnusableStore || !bytes.Equal(left.Range.Span.EndKey, right.Range.Span.StartKey) || !generator.reserveRange(right) {
		return errNotApplicable
	}
	defer generator.releaseRange(right)
	return generator.admin.Merge(ctx, left, right)
}

// chooseMove returns voters with one replaced, in no fewer zones than before, or nil.
func chooseMove(random *rand.Rand, stores []*pb.StoreAddress, voters []uint64) []uint64 {
	zones, voterCounts := map[uint64]string{}, map[string]int{}
	for _, store := range stores {
		if zones[store.StoreId] = store.Zone; slices.Contains(voters, store.StoreId) {
			voterCounts[store.Zone]++
		}
	}
	for _, index := range random.Perm(len(voters)) {
		sourceZone := zones[voters[index]]
		targets := slices.DeleteFunc(slices.Clone(stores), func(store *pb.StoreAddress) bool {
			return !isUsable(store) || slices.Contains(voters, store.StoreId) || store.Zone != sourceZone && voterCounts[store.Zone] >= voterCounts[sourceZone]
		})
		if len(targets) > 0 {
			return slices.Replace(slices.Clone(voters), index, index+1, targets[random.IntN(len(targets))].StoreId)
		}
	}
	return nil
}

func (generator *generator) moveReplica(ctx context.Context, random *rand.Rand, route *pb.RangeRoute) error {
	stores, err := generator.meta.GetStores(ctx)
	if err != nil {
		return err
	}
	voters := chooseMove(random, stores, rangeadmin.ListVoters(route.Range))
	if voters == nil {
		return errNotApplicable
	}
	_, err = generator.admin.ChangeReplicas(ctx, route, voters)
	return err
}

func (generator *generator) transferLeader(ctx context.Context, random *rand.Rand, route *pb.RangeRoute) error {
	targets := slices.DeleteFunc(rangeadmin.ListVoters(route.Range), func(storeID uint64) bool {
		return storeID == route.LeaderStoreId || !generator.isStoreUsable(storeID)
	})
	if len(targets) == 0 {
		return errNotApplicable
	}
	return generator.admin.TransferLeader(ctx, route, targets[random.IntN(len(targets))])
}
