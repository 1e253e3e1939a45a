package admin

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/meta/registry"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	listReplicasTimeout = 10 * time.Second
	// unknownEpochMargin exceeds the changes of a range that no survivor has seen, but a gateway may have cached.
	unknownEpochMargin = 1 << 20
)

// rangeSurvey compares the directory with the data that the live stores have.
type rangeSurvey struct {
	stores []registry.Store
	// isLost is keyed by store id.
	isLost map[uint64]bool
	// ranges is in key order, and includes the descriptors that fill the directory's holes.
	ranges   []*pb.RangeDescriptor
	hasHoles bool
	// staleEpochs holds by range id the outdated descriptors of the directory, which count as holes.
	staleEpochs map[uint64]uint64
	// inventories holds the data of each live store in the holes and in the ranges with a lost member.
	inventories map[uint64]*pb.ListReplicasResponse
	steps       []recoveryStep
}

// recoveryStep is a range that cannot serve without the lost stores.
type recoveryStep struct {
	descriptor *pb.RangeDescriptor
	following  []*pb.RangeDescriptor
	// survivorID is a live member that has all keys of the range, or 0.
	survivorID uint64
}

// findFirstEndingAfter returns the index of the first of the ascending descriptors that ends after key.
func findFirstEndingAfter(descriptors []*pb.RangeDescriptor, key []byte) int {
	return sort.Search(len(descriptors), func(index int) bool { return bytes.Compare(descriptors[index].Span.EndKey, key) > 0 })
}

// listOverlapping returns those of the ascending descriptors that overlap span.
func listOverlapping(descriptors []*pb.RangeDescriptor, span *pb.Span) []*pb.RangeDescriptor {
	descriptors = descriptors[findFirstEndingAfter(descriptors, span.StartKey):]
	return descriptors[:sort.Search(len(descriptors), func(index int) bool { return !descriptors[index].Span.Overlaps(span) })]
}

// listHoles returns the parts of span that none of the ascending descriptors covers.
func listHoles(descriptors []*pb.RangeDescriptor, span *pb.Span) (holes []*pb.Span) {
	nextKey := span.StartKey
	for _, descriptor := range listOverlapping(descriptors, span) {
		holes, nextKey = append(holes, &pb.Span{StartKey: nextKey, EndKey: descriptor.Span.StartKey}), descriptor.Span.EndKey
	}
	return slices.DeleteFunc(append(holes, &pb.Span{StartKey: nextKey, EndKey: span.EndKey}), (*pb.Span).IsEmpty)
}

// surveyRanges changes nothing. It fails if a live store that may hold relevant data does not answer.
func (client *Client) surveyRanges(ctx context.Context, isLost func(registry.Store) bool) (*rangeSurvey, error) {
	// A store that has just died counts as alive for some seconds.
	for deadline := time.Now().Add(listReplicasTimeout + registry.LivenessTimeout); ; {
		survey, err := client.trySurveyRanges(ctx, isLost)
		if err == nil || time.Now().After(deadline) || concurrency.Sleep(ctx, concurrency.System, drainPollInterval) != nil {
			return survey, err
		}
	}
}

func (client *Client) trySurveyRanges(ctx context.Context, isLost func(registry.Store) bool) (*rangeSurvey, error) {
	keyspaces, err := client.FindKeyspaces(ctx, "", "")
	if err != nil {
		return nil, err
	}
	reports, err := client.Meta.ListAllRanges(ctx)
	if err != nil {
		return nil, err
	}
	survey := &rangeSurvey{isLost: map[uint64]bool{}, inventories: map[uint64]*pb.ListReplicasResponse{}}
	if survey.stores, err = client.listStores(ctx); err != nil {
		return nil, err
	}
	for _, store := range survey.stores {
		survey.isLost[store.StoreId] = isLost(store)
	}
	client.findStaleRanges(ctx, survey, reports)
	spansByStore := map[uint64][]*pb.Span{}
	for _, report := range reports {
		descriptor := report.Route.Range
		if _, isStale := survey.staleEpochs[descriptor.RangeId]; isStale {
			continue
		}
		if survey.ranges = append(survey.ranges, descriptor); survey.hasLostMember(descriptor) {
			for _, member := range descriptor.Replicas {
				spansByStore[member.StoreId] = append(spansByStore[member.StoreId], descriptor.Span)
			}
		}
	}
	listAllHoles := func() (holes []*pb.Span) {
		for _, keyspace := range keyspaces {
			holes = append(holes, listHoles(survey.ranges, keys.MakeKeyspaceSpan(keyspace.ID))...)
		}
		return holes
	}
	// Any store may hold the only data of these spans.
	unownedSpans := listAllHoles()
	for _, descriptor := range survey.ranges {
		if survey.hasOnlyLostMembers(descriptor) {
			unownedSpans = append(unownedSpans, descriptor.Span)
		}
	}
	var mutex sync.Mutex
	var group errgroup.Group
	for _, store := range survey.stores {
		if spans := slices.Concat(spansByStore[store.StoreId], unownedSpans); store.IsAlive && !survey.isLost[store.StoreId] && len(spans) > 0 {
			group.Go(func() error {
				inventory, err := client.listReplicas(ctx, store, &pb.ListReplicasRequest{Spans: spans})
				if err == nil {
					omitUnfinishedRows(inventory, keyspaces)
				}
				mutex.Lock()
				defer mutex.Unlock()
				survey.inventories[store.StoreId] = inventory
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	survey.omitLostRangesWithOlderCopies()
	survey.fillHoles(listAllHoles())
	survey.planSteps()
	return survey, nil
}

// omitUnfinishedRows removes the replicas that have missed the end of the rewrite, import or restore that filled their table.
// Unlike an index, a table has no verification that would find the missing rows.
func omitUnfinishedRows(inventory *pb.ListReplicasResponse, keyspaces []Keyspace) {
	hasRows, isUnsealed := map[uint32]bool{}, map[uint64]bool{}
	for _, keyspace := range keyspaces {
		hasRows[keyspace.ID] = keyspace.Index == ""
	}
	for _, rangeID := range inventory.UnsealedRangeIds {
		isUnsealed[rangeID] = true
	}
	isUnfinished := func(descriptor *pb.RangeDescriptor) bool {
		return isUnsealed[descriptor.RangeId] && hasRows[keys.GetKeyspaceID(descriptor.Span.StartKey)]
	}
	inventory.Replicas, inventory.RetainedSpans = slices.DeleteFunc(inventory.Replicas, isUnfinished), slices.DeleteFunc(inventory.RetainedSpans, isUnfinished)
}

func (client *Client) listReplicas(ctx context.Context, store registry.Store, request *pb.ListReplicasRequest) (inventory *pb.ListReplicasResponse, err error) {
	request.StoreId = store.StoreId
	slices.SortFunc(request.Spans, func(left, right *pb.Span) int { return bytes.Compare(left.StartKey, right.StartKey) })
	ctx, cancel := context.WithTimeout(ctx, listReplicasTimeout)
	defer cancel()
	storeClient, err := client.Meta.GetRangeAdminClient(ctx, store.StoreId)
	if err == nil {
		inventory, err = storeClient.ListReplicas(ctx, request)
	}
	if err != nil {
		return nil, fmt.Errorf("%s counts as alive, but does not list its replicas: %w", store.FormatName(), err)
	}
	return inventory, nil
}

func (survey *rangeSurvey) hasLostMember(descriptor *pb.RangeDescriptor) bool {
	return slices.ContainsFunc(descriptor.Replicas, func(member *pb.Replica) bool { return survey.isLost[member.StoreId] })
}

func (survey *rangeSurvey) hasQuorum(descriptor *pb.RangeDescriptor) bool {
	return descriptor.HasQuorum(func(member *pb.Replica) bool { return !survey.isLost[member.StoreId] })
}

// fillHoles adds descriptors for the newest data in the holes. The directory omits a replica if a newer range overlaps any part of it.
func (survey *rangeSurvey) fillHoles(holes []*pb.Span) {
	var added []*pb.RangeDescriptor
	for _, hole := range holes {
		for remainder := hole.CloneVT(); !remainder.IsEmpty(); {
			descriptor := survey.describeStartOfHole(remainder)
			added, remainder.StartKey = append(added, descriptor), descriptor.Span.EndKey
		}
	}
	survey.ranges, survey.hasHoles = append(survey.ranges, added...), len(holes) > 0
	slices.SortFunc(survey.ranges, func(left, right *pb.RangeDescriptor) int {
		return bytes.Compare(left.Span.StartKey, right.Span.StartKey)
	})
}

// describeStartOfHole returns a range that starts with hole. It has no replicas if no live store can recover
// its first key, and the id 0 unless a replica starts there.
func (survey *rangeSurvey) describeStartOfHole(hole *pb.Span) *pb.RangeDescriptor {
	var replicas, retainedSpans []*pb.RangeDescriptor
	for _, inventory := range survey.inventories {
		replicas = append(replicas, listOverlapping(inventory.Replicas, hole)...)
		retainedSpans = append(retainedSpans, listOverlapping(inventory.RetainedSpans, hole)...)
	}
	candidates, newest := slices.Concat(replicas, retainedSpans), &pb.RangeDescriptor{Span: hole}
	for _, candidate := range candidates {
		if candidate.Span.ContainsKey(hole.StartKey) && candidate.Epoch > newest.Epoch {
			newest = candidate
		}
	}
	clipped := newest.CloneVT()
	clipped.Span.StartKey = hole.StartKey
	for _, other := range slices.Concat(candidates, listOverlapping(survey.ranges, clipped.Span)) {
		if other.Epoch > newest.Epoch && clipped.Span.ContainsKey(other.Span.StartKey) {
			clipped.Span.EndKey = other.Span.StartKey
		}
	}
	if !slices.Contains(replicas, newest) || !bytes.Equal(newest.Span.StartKey, hole.StartKey) {
		clipped.RangeId = 0
	}
	if epoch, isStale := survey.staleEpochs[newest.RangeId]; clipped.EqualVT(newest) && (!isStale || newest.Epoch > epoch) {
		return clipped
	}
	if survey.hasQuorum(clipped) {
		survey.replaceFormerMembers(clipped)
		// The tombstones of unknown members must not refuse their new replicas.
		clipped.NextReplicaId += unknownEpochMargin
	}
	if survey.hasQuorum(clipped) {
		// The stores refuse its recovery, and the range that has replaced it is unknown.
		return &pb.RangeDescriptor{Span: clipped.Span}
	}
	clipped.Epoch += unknownEpochMargin
	return clipped
}

func (survey *rangeSurvey) planSteps() {
	for index, descriptor := range survey.ranges {
		if len(descriptor.Replicas) > 0 && !survey.hasLostMember(descriptor) {
			continue
		}
		step := recoveryStep{descriptor: descriptor}
		var hasReplica, hasOutdatedReplica bool
		for _, member := range descriptor.Replicas {
			inventory := survey.inventories[member.StoreId]
			replicas := listOverlapping(inventory.GetReplicas(), descriptor.Span)
			if len(listHoles(replicas, descriptor.Span)) == 0 || step.survivorID == 0 && len(listHoles(inventory.GetRetainedSpans(), descriptor.Span)) == 0 {
				step.survivorID = member.StoreId
			}
			// A dead member that is not lost presumably has a replica.
			hasReplica = hasReplica || len(replicas) > 0 || inventory == nil && !survey.isLost[member.StoreId]
			hasOutdatedReplica = hasOutdatedReplica || len(replicas) > 0 && replicas[0].RangeId == descriptor.RangeId && replicas[0].Epoch < descriptor.Epoch
		}
		if hasReplica && survey.hasQuorum(descriptor) {
			continue
		}
		if hasOutdatedReplica {
			step.following = survey.listMissedRanges(descriptor, survey.ranges[index+1:])
		}
		survey.steps = append(survey.steps, step)
	}
}

// listMissedRanges returns the longest prefix of following whose keys a member of descriptor has in replicas of older ranges.
func (survey *rangeSurvey) listMissedRanges(descriptor *pb.RangeDescriptor, following []*pb.RangeDescriptor) []*pb.RangeDescriptor {
	for index, next := range following {
		if !slices.ContainsFunc(descriptor.Replicas, func(member *pb.Replica) bool {
			return slices.ContainsFunc(listOverlapping(survey.inventories[member.StoreId].GetReplicas(), next.Span), func(replica *pb.RangeDescriptor) bool {
				return replica.RangeId != next.RangeId && replica.Epoch < next.Epoch
			})
		}) {
			return following[:index]
		}
	}
	return following
}

// listDeadStores returns the dead stores that hold, or may hold, a replica of a recoverable range. Beside a hole, or
// if a store has never reported to this meta leader, the directory may know a range only from a removed replica,
// whose recovery would supersede the current one.
func (survey *rangeSurvey) listDeadStores() []registry.Store {
	isMember := map[uint64]bool{}
	for _, step := range survey.steps {
		for _, member := range step.descriptor.Replicas {
			if step.survivorID != 0 {
				isMember[member.StoreId] = true
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(survey.stores), func(store registry.Store) bool {
		mayBeMember := len(isMember) > 0 && !store.IsLossAccepted && (survey.hasHoles || store.Statistics == nil)
		return store.IsAlive || !isMember[store.StoreId] && !mayBeMember
	})
}

// checkDeadStores returns an error if the recovery could supersede the replicas of a store that is not lost.
func (survey *rangeSurvey) checkDeadStores() error {
	var names []string
	for _, store := range survey.listDeadStores() {
		if !survey.isLost[store.StoreId] {
			names = append(names, store.FormatName())
		}
	}
	if len(names) > 0 {
		return fmt.Errorf("the dead stores %v may hold more recent replicas; start them, or add them to --accept-loss-of", names)
	}
	return nil
}
