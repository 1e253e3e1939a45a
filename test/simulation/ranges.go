package simulation

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sort"

	"rangefill/internal/keys"
	"rangefill/internal/metakv"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/rangestate"
)

const replicaCount = 3

// store is a storage node. Its ranges are not part of it: replication is assumed to work.
type store struct {
	id                     uint64
	isDown, isLost, isFull bool
	files                  map[string][]byte
}

// simulatedRange is the replicated state machine of one range.
type simulatedRange struct {
	state         *pb.RangeState
	leaderStoreID uint64
	tracker       *leaderTracker
}

func (current *simulatedRange) makeRoute() *pb.RangeRoute {
	return &pb.RangeRoute{Range: current.state.Range, LeaderStoreId: current.leaderStoreID}
}

// keyspace is a table or an index.
type keyspace struct {
	id uint32
	// ranges tile the keyspace in key order.
	ranges []*simulatedRange
	// oldRoutes is an outdated directory listing.
	oldRoutes []*pb.RangeRoute
	// delta is in key order.
	delta []*versionedKey
}

type versionedKey struct {
	key []byte
	// versions is in timestamp order.
	versions []version
}

type version struct {
	timestamp uint64
	isDeleted bool
	// fields is set for a row.
	fields [][]byte
}

func (current *versionedKey) findVersion(timestamp uint64) (version, bool) {
	position := sort.Search(len(current.versions), func(index int) bool { return current.versions[index].timestamp > timestamp })
	if position == 0 {
		return version{}, false
	}
	return current.versions[position-1], true
}

// pair is a visible row or entry.
type pair struct {
	key    []byte
	fields [][]byte
}

func (space *keyspace) searchDelta(key []byte) (int, bool) {
	return slices.BinarySearchFunc(space.delta, key, func(current *versionedKey, key []byte) int { return bytes.Compare(current.key, key) })
}

func (space *keyspace) writeVersion(key []byte, added version) {
	position, isFound := space.searchDelta(key)
	if !isFound {
		space.delta = slices.Insert(space.delta, position, &versionedKey{key: key})
	}
	space.delta[position].versions = append(space.delta[position].versions, added)
}

// readRange returns the visible pairs of span within one range: the newest version of base and delta
// at or below timestamp wins.
func (world *world) readRange(space *keyspace, current *simulatedRange, span *pb.Span, timestamp uint64) (pairs []pair) {
	span = span.Intersect(current.state.Range.Span)
	if span.IsEmpty() {
		return nil
	}
	first, _ := space.searchDelta(span.StartKey)
	end, _ := space.searchDelta(span.EndKey)
	delta := space.delta[first:end]
	takeDelta := func(baseTimestamp uint64) {
		newest, isFound := delta[0].findVersion(timestamp)
		if (isFound && newest.timestamp >= baseTimestamp && !newest.isDeleted) || (baseTimestamp > newest.timestamp) {
			pairs = append(pairs, pair{key: delta[0].key, fields: newest.fields})
		}
		delta = delta[1:]
	}
	for _, current := range rangestate.ClipSegments(current.state, span) {
		for _, key := range world.segmentFiles[current.File.GetName()] {
			if !current.Span.ContainsKey(key) || current.Timestamp > timestamp {
				continue
			}
			for len(delta) > 0 && bytes.Compare(delta[0].key, key) < 0 {
				takeDelta(0)
			}
			if len(delta) > 0 && bytes.Equal(delta[0].key, key) {
				takeDelta(current.Timestamp)
			} else {
				pairs = append(pairs, pair{key: key})
			}
		}
	}
	for len(delta) > 0 {
		takeDelta(0)
	}
	return pairs
}

func (world *world) readSpan(span *pb.Span, timestamp uint64) (pairs []pair) {
	space := world.keyspaces[keys.GetKeyspaceID(span.StartKey)-1]
	for _, current := range space.ranges {
		pairs = append(pairs, world.readRange(space, current, span, timestamp)...)
	}
	return pairs
}

func (world *world) isDropped(space *keyspace) bool {
	return !world.getEntry(metakv.MakeKeyspaceKey(space.id)).Exists()
}

func (world *world) createKeyspace(lease metakv.LeaseID, splitSuffixes [][]byte, isSealed bool) (uint32, error) {
	space := &keyspace{id: uint32(len(world.keyspaces) + 1)}
	if _, err := world.metadata.Commit(context.Background(), nil, metakv.PutWithLease(metakv.MakeKeyspaceKey(space.id), nil, lease)); err != nil {
		return 0, err
	}
	world.keyspaces = append(world.keyspaces, space)
	remaining := keys.MakeKeyspaceSpan(space.id)
	for position := 0; position <= len(splitSuffixes); position++ {
		span := remaining.CloneVT()
		if position < len(splitSuffixes) {
			span.EndKey = append(keys.AppendPrefix(nil, space.id), splitSuffixes[position]...)
		}
		if remaining.StartKey = span.EndKey; span.IsEmpty() {
			world.reportViolation("split_suffixes of keyspace %d do not ascend at position %d", space.id, position)
			continue
		}
		world.lastRangeID++
		created := &simulatedRange{state: &pb.RangeState{IsSealed: isSealed, Range: &pb.RangeDescriptor{RangeId: world.lastRangeID, Span: span}}}
		world.moveRange(created)
		space.ranges = append(space.ranges, created)
	}
	return space.id, nil
}

// changeDescriptor raises the range's epoch and applies change to the new descriptor.
func (current *simulatedRange) changeDescriptor(change func(descriptor *pb.RangeDescriptor)) {
	descriptor := current.state.Range.CloneVT()
	descriptor.Epoch++
	change(descriptor)
	current.state = rangestate.Copy(current.state)
	current.state.Range = descriptor
}

// moveRange places the range on random stores.
func (world *world) moveRange(current *simulatedRange) {
	candidates := slices.DeleteFunc(slices.Clone(world.stores), func(candidate *store) bool { return candidate.isLost })
	world.random.Shuffle(len(candidates), func(left, right int) { candidates[left], candidates[right] = candidates[right], candidates[left] })
	current.changeDescriptor(func(descriptor *pb.RangeDescriptor) {
		descriptor.Replicas = nil
		for _, chosen := range candidates[:replicaCount] {
			descriptor.NextReplicaId++
			descriptor.Replicas = append(descriptor.Replicas, &pb.Replica{StoreId: chosen.id, ReplicaId: descriptor.NextReplicaId})
		}
	})
	current.leaderStoreID = candidates[0].id
}

// churnRanges splits, merges or moves one range, or transfers its leadership.
func (world *world) churnRanges() {
	space := world.keyspaces[0]
	if world.drawChance(0.6) {
		space = drawElement(world.scheduler, world.keyspaces[max(len(world.keyspaces)-3, 0):])
	}
	if world.drawChance(0.2) {
		space.oldRoutes = space.listRoutes(keys.MakeKeyspaceSpan(space.id))
	}
	position := world.random.IntN(len(space.ranges))
	current := space.ranges[position]
	switch choice := world.random.IntN(10); {
	case choice < 4:
		world.splitRange(space, position)
	case choice < 7 && position+1 < len(space.ranges):
		right := space.ranges[position+1].state
		merged := current.state.Range.CloneVT()
		merged.Span.EndKey, merged.Epoch = right.Range.Span.EndKey, max(merged.Epoch, right.Range.Epoch)+1
		current.state = rangestate.Merge(current.state, right, merged)
		space.ranges = slices.Delete(space.ranges, position+1, position+2)
	case choice < 9:
		world.moveRange(current)
	default:
		current.leaderStoreID = drawElement(world.scheduler, current.state.Range.Replicas).StoreId
	}
}

func (world *world) splitRange(space *keyspace, position int) {
	current := space.ranges[position]
	span := current.state.Range.Span
	// The split key need not exist yet, so an empty index range splits too.
	splitKey := world.makeRandomKey(space)
	if !span.ContainsKey(splitKey) {
		position = slices.IndexFunc(space.ranges, func(other *simulatedRange) bool { return other.state.Range.Span.ContainsKey(splitKey) })
		current = space.ranges[position]
	}
	left := current.state.Range.CloneVT()
	left.Epoch++
	right := left.CloneVT()
	world.lastRangeID++
	left.Span.EndKey, right.Span.StartKey, right.RangeId = splitKey, splitKey, world.lastRangeID
	if left.Span.IsEmpty() {
		return
	}
	states := rangestate.Split(current.state, []*pb.RangeDescriptor{left, right})
	current.state = states[0]
	space.ranges = slices.Insert(space.ranges, position+1, &simulatedRange{state: states[1], leaderStoreID: current.leaderStoreID})
}

func (space *keyspace) listRoutes(span *pb.Span) (routes []*pb.RangeRoute) {
	for _, current := range space.ranges {
		if current.state.Range.Span.Overlaps(span) {
			routes = append(routes, current.makeRoute())
		}
	}
	return routes
}

// lookUpRanges answers like a directory that may be outdated or have holes.
func (world *world) lookUpRanges(request *pb.LookupRangesRequest) *pb.LookupRangesResponse {
	space := world.keyspaces[keys.GetKeyspaceID(request.Span.StartKey)-1]
	response := &pb.LookupRangesResponse{IsKeyspaceDropped: world.isDropped(space)}
	routes := space.listRoutes(request.Span)
	if world.drawFault(world.config.StaleDirectoryProbability) {
		routes = space.oldRoutes
		world.statistics.StaleLookupCount++
	}
	for _, route := range routes {
		if !response.IsKeyspaceDropped && route.Range.Span.Overlaps(request.Span) && !world.drawFault(world.config.StaleDirectoryProbability) {
			response.Ranges = append(response.Ranges, &pb.RangeReport{Route: route})
		}
	}
	if request.IsReverse {
		slices.Reverse(response.Ranges)
	}
	if request.Limit > 0 {
		response.Ranges = response.Ranges[:min(len(response.Ranges), int(request.Limit))]
	}
	return response
}

// findRange resolves a request's header as the store would.
func (world *world) findRange(storeID uint64, header *pb.RangeHeader, needsLeader bool) (*keyspace, *simulatedRange, *pb.Error) {
	for _, space := range world.keyspaces {
		position := slices.IndexFunc(space.ranges, func(current *simulatedRange) bool { return current.state.Range.RangeId == header.RangeId })
		if position < 0 {
			continue
		}
		current := space.ranges[position]
		if world.isDropped(space) {
			return nil, nil, pb.NewError(pb.ErrorCode_ERROR_CODE_KEYSPACE_DROPPED, "keyspace_id=%d", space.id)
		}
		if current.state.Range.FindReplica(storeID) == nil {
			break
		}
		if rejection := world.checkLeader(current, storeID, needsLeader); rejection != nil {
			return nil, nil, rejection
		}
		if rejection := rangestate.CheckEpoch(current.state, header.Epoch); rejection != nil {
			for _, neighbor := range space.ranges[position:min(position+2, len(space.ranges))] {
				rejection.Routes = append(rejection.Routes, neighbor.makeRoute())
			}
			world.statistics.StaleEpochCount++
			return nil, nil, rejection
		}
		return space, current, nil
	}
	return nil, nil, pb.NewError(pb.ErrorCode_ERROR_CODE_RANGE_NOT_FOUND, "range_id=%d", header.RangeId)
}

// checkLeader elects the addressed replica if the leader is down.
func (world *world) checkLeader(current *simulatedRange, storeID uint64, needsLeader bool) *pb.Error {
	liveCount := 0
	for _, replica := range current.state.Range.Replicas {
		if !world.getStore(replica.StoreId).isDown {
			liveCount++
		}
	}
	if liveCount <= replicaCount/2 {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "no quorum")
	}
	if world.getStore(current.leaderStoreID).isDown {
		current.leaderStoreID = storeID
	}
	if needsLeader && current.leaderStoreID != storeID {
		return &pb.Error{Code: pb.ErrorCode_ERROR_CODE_NOT_LEADER, Routes: []*pb.RangeRoute{current.makeRoute()}}
	}
	return nil
}

func (world *world) getStore(storeID uint64) *store { return world.stores[storeID-1] }

func (world *world) addStore() {
	world.stores = append(world.stores, &store{id: uint64(len(world.stores) + 1), files: map[string][]byte{}})
}

func (world *world) listStores() (statuses []*pb.StoreStatus) {
	for _, current := range world.stores {
		statuses = append(statuses, &pb.StoreStatus{
			Store:      &pb.StoreAddress{StoreId: current.id, Name: fmt.Sprint("store-", current.id), IsAlive: !current.isDown, IsLost: current.isLost},
			Statistics: &pb.StoreStatistics{CapacityBytes: 1 << 40, AvailableBytes: 1 << 39, IsDiskFull: current.isFull},
		})
	}
	return statuses
}

// collectGarbage raises the safe points. In an index it deletes the tombstones that hide nothing, and
// forgets the fences, as rewriting the base does.
func (world *world) collectGarbage(safePoint uint64) {
	for _, space := range world.keyspaces {
		for _, current := range space.ranges {
			if !rangestate.IsCollectable(current.state) {
				continue
			}
			current.state = rangestate.Copy(rangestate.AdvanceSafePoint(current.state, safePoint))
			current.state.Segments = slices.Clone(current.state.Segments)
			for position, fenced := range current.state.Segments {
				if fenced.FencingToken != 0 && current.state.IsSealed {
					current.state.Segments[position] = &pb.Segment{Span: fenced.Span, File: fenced.File, Timestamp: fenced.Timestamp}
				}
			}
			if space.id == world.table.KeyspaceId {
				continue
			}
			space.delta = slices.DeleteFunc(space.delta, func(entry *versionedKey) bool {
				newest := entry.versions[len(entry.versions)-1]
				if !newest.isDeleted || newest.timestamp > safePoint || !current.state.Range.Span.ContainsKey(entry.key) {
					return false
				}
				_, isInBase := slices.BinarySearchFunc(world.segmentFiles[rangestate.FindSegment(current.state, entry.key).GetFile().GetName()], entry.key, bytes.Compare)
				return !isInBase
			})
		}
	}
	world.safePoint = max(world.safePoint, safePoint)
}
