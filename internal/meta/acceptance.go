package meta

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

func (service service) AcceptOldDisk(ctx context.Context, request *pb.StoreName) (*pb.AcceptOldDiskResponse, error) {
	leader, err := service.getLeader()
	if err != nil {
		return nil, err
	}
	keyspaceIDs, unsealedKeyspaceIDs, replacedTables, diskSequence := leader.registry.DescribeOldDisk(request.Name)
	tables, err := leader.catalog.ListTables(ctx, "")
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	response, knownByID := &pb.AcceptOldDiskResponse{}, replacedTables.MapByID()
	var otherTables []catalog.Table
	for _, table := range tables {
		// A keyspace is sealed before it is published, so this disk may lack any row of the table.
		if !slices.Contains(unsealedKeyspaceIDs, table.KeyspaceId) {
			otherTables = append(otherTables, table)
			continue
		}
		outcome, err := leader.renameIncompleteTable(ctx, table.TableId, catalog.MakeIncompleteName(table.TableId))
		if ctx.Err() != nil {
			return nil, status.FromContextError(ctx.Err()).Err()
		} else if err != nil {
			return nil, status.Errorf(codes.FailedPrecondition, "rename the incomplete table %s: %v", table.GetQualifiedName(), err)
		}
		service.server.logger.Warn("an old disk has only a part of a table", "rename", outcome)
		response.IncompleteTables = append(response.IncompleteTables, outcome)
	}
	// AS OF still reads the rows of a table that has been dropped, truncated or rewritten since.
	outcomes, err := leader.catalog.RenameIncompleteHistory(ctx, slices.DeleteFunc(slices.Clone(unsealedKeyspaceIDs), func(keyspaceID uint32) bool {
		return slices.ContainsFunc(tables, func(table catalog.Table) bool { return table.KeyspaceId == keyspaceID })
	}))
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	for _, outcome := range outcomes {
		service.server.logger.Warn("an old disk has only a part of a former version of a table", "rename", outcome)
		response.IncompleteTables = append(response.IncompleteTables, outcome+" (only under AS OF)")
	}
	if len(response.IncompleteTables) > 0 {
		if err := leader.waitForIncompleteMarks(ctx); err != nil {
			return nil, status.Error(codes.Unavailable, err.Error())
		}
	}
	// This follows all waits, since a repeated request would not find these keyspaces.
	isRewrittenByTableID, err := leader.orphanRewrittenKeyspaces(ctx, keyspaceIDs, knownByID)
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	for _, table := range otherTables {
		if isRewrittenByTableID[table.TableId] {
			response.RewrittenTables = append(response.RewrittenTables, table.GetQualifiedName())
		} else if table.SwitchTimestamp > knownByID[table.TableId].GetSwitchTimestamp() && slices.Contains(keyspaceIDs, table.KeyspaceId) {
			response.AlteredTables = append(response.AlteredTables, table.GetQualifiedName())
		}
	}
	return leader.admitOldDisk(request.Name, diskSequence, response)
}

// waitForIncompleteMarks returns once every gateway knows the present marks, or reads them before it uses a result.
func (leader *leader) waitForIncompleteMarks(ctx context.Context) error {
	revision, err := leader.catalog.GetLastMarkRevision(ctx)
	if err != nil {
		return err
	}
	firstUptime, _ := leader.markUptimes.LoadOrStore(revision, leader.runtime.GetUptime())
	return concurrency.Sleep(ctx, leader.runtime, firstUptime.(time.Duration)+catalog.IncompleteMarkDelay-leader.runtime.GetUptime())
}

// acceptanceRetention is how long a leader answers a repeated AcceptOldDisk whose response may have been lost.
const acceptanceRetention = time.Minute

// diskAcceptance is the result of an AcceptOldDisk that has admitted its store.
type diskAcceptance struct {
	response *pb.AcceptOldDiskResponse
	uptime   time.Duration
	// diskSequence distinguishes the copies of one store's disk.
	diskSequence uint64
}

// admitOldDisk completes response from a recent request for the same store and diskSequence, after which its keyspaces are already orphaned.
func (leader *leader) admitOldDisk(name string, diskSequence uint64, response *pb.AcceptOldDiskResponse) (*pb.AcceptOldDiskResponse, error) {
	err := leader.registry.AcceptOldDisk(name)
	if value, isKnown := leader.diskAcceptances.Load(name); isKnown && leader.runtime.GetUptime()-value.(diskAcceptance).uptime < acceptanceRetention {
		previous := value.(diskAcceptance).response
		if status.Code(err) == codes.FailedPrecondition {
			return previous, nil
		}
		if value.(diskAcceptance).diskSequence == diskSequence {
			response.RewrittenTables = slices.Compact(slices.Sorted(slices.Values(slices.Concat(response.RewrittenTables, previous.RewrittenTables))))
		}
	}
	if err == nil {
		leader.diskAcceptances.Store(name, diskAcceptance{response, leader.runtime.GetUptime(), diskSequence})
	}
	return response, err
}

// AcceptOldMeta first makes sure that nothing issued after the copy was taken is issued again.
func (service service) AcceptOldMeta(ctx context.Context, request *pb.AcceptOldMetaRequest) (*pb.AcceptOldMetaResponse, error) {
	leader, err := service.getLeader()
	if err != nil {
		return nil, err
	}
	if request.MaxClusterVersion != uint32(clusterversion.Current) {
		return nil, status.Errorf(codes.FailedPrecondition, "the command has max_cluster_version=%d (expected %d); run it with the binary of the meta nodes",
			request.MaxClusterVersion, clusterversion.Current)
	}
	leader.registry.WaitForRefusedStores(ctx)
	positions := leader.registry.ListUnknownPositions()
	if len(positions) == 0 {
		return nil, status.Error(codes.FailedPrecondition, "no running store has seen a later state of the meta nodes")
	}
	evidence := catalog.StoreEvidence{IsDroppedByID: leader.registry.ListRefusedKeyspaces(), ReplacedTables: leader.registry.FindLatestReplacedTables()}
	response, err := leader.catalog.CompareWithStores(ctx, evidence)
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	latest := &pb.MetaPosition{Timestamp: evidence.ReplacedTables.GetTimestamp()}
	for _, position := range positions {
		latest.Timestamp = max(latest.Timestamp, position.Timestamp)
		latest.LastKeyspaceId, latest.LastRangeId = max(latest.LastKeyspaceId, position.LastKeyspaceId), max(latest.LastRangeId, position.LastRangeId)
	}
	response.MaxClusterVersion, response.MaxAcceptanceCount = request.MaxClusterVersion, latest.LastKeyspaceId/metaclient.SkippedKeyspaceIDCount
	if request.IsCheckOnly {
		return response, nil
	}
	lastPosition := slices.MaxFunc(positions, func(left, right *pb.MetaPosition) int { return cmp.Compare(left.Timestamp, right.Timestamp) })
	skipContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(leader.ctx, cancel)()
	if err = leader.oracle.SkipPast(skipContext, latest.Timestamp, lastPosition.Timestamp, lastPosition.ClockAnchors); err == nil {
		err = leader.meta.SkipForgottenIDs(ctx, latest)
	}
	if err == nil {
		// Without its counter, a sequence continues after the greatest value in its table.
		_, err = leader.meta.KV.Commit(ctx, nil, metakv.DeletePrefix(metakv.SequencePrefix))
	}
	if err == nil {
		err = leader.catalog.ReconcileWithStores(ctx, evidence)
	}
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	service.server.logger.Warn("old meta data is accepted", "store_count", len(positions))
	return response, leader.registry.AcceptPositions(positions)
}

// replacedTables is the list that the stores keep for AcceptOldMeta. It is zero until the catalog is loaded.
type replacedTables struct {
	list *pb.ReplacedTables
	// changeTimestamps holds, by table id, the timestamp of this leader's first list with the current definition.
	changeTimestamps map[uint64]uint64
	// catalogRevision is the etcd revision that list describes.
	catalogRevision int64
	// Every heartbeat response with a position at or after positionRevision has list. It is 0 until that is known.
	positionRevision int64
}

func (replaced *replacedTables) setList(list *pb.ReplacedTables) {
	previousByID, changeTimestamps := replaced.list.MapByID(), map[uint64]uint64{}
	for _, table := range list.Tables {
		if changeTimestamps[table.TableId] = list.Timestamp; previousByID[table.TableId].GetDefinitionHash() == table.DefinitionHash {
			changeTimestamps[table.TableId] = replaced.changeTimestamps[table.TableId]
		}
	}
	replaced.list, replaced.changeTimestamps = list, changeTimestamps
}

// makeUpdate returns the list without the definitions that the one with knownTimestamp has, or nil if it is that list.
func (replaced *replacedTables) makeUpdate(knownTimestamp uint64) *pb.ReplacedTables {
	if replaced.list == nil || replaced.list.Timestamp == knownTimestamp {
		return nil
	}
	update := &pb.ReplacedTables{Timestamp: replaced.list.Timestamp, Tables: slices.Clone(replaced.list.Tables)}
	for position, table := range update.Tables {
		if replaced.changeTimestamps[table.TableId] <= knownTimestamp {
			update.Tables[position] = table.CopyWithDefinition(nil)
		}
	}
	return update
}

// followReplacedTables maintains leader.replacedTables until ctx ends.
func (leader *leader) followReplacedTables(ctx context.Context) {
	leader.catalog.WatchReplacedTables(ctx, func(tables []*pb.ReplacedTable, revision int64) {
		next := *leader.replacedTables.Load()
		if next.list == nil || !slices.EqualFunc(next.list.Tables, tables, (*pb.ReplacedTable).EqualVT) {
			timestamp, err := leader.meta.GetTimestamp(ctx)
			if err != nil {
				return // ctx has ended.
			}
			next.setList(&pb.ReplacedTables{Timestamp: timestamp, Tables: tables})
			leader.replacedTables.Store(&replacedTables{list: next.list, changeTimestamps: next.changeTimestamps})
			next.positionRevision = leader.registry.GetRevision() + 1
		}
		next.catalogRevision = revision
		leader.replacedTables.Store(&next)
	})
}

// waitForReplacedTables returns the revision of the first position with which the stores get the list of catalogRevision.
func (leader *leader) waitForReplacedTables(ctx context.Context, catalogRevision int64) (positionRevision int64, err error) {
	for backoff := (concurrency.Backoff{}); err == nil; err = backoff.Wait(ctx, leader.runtime) {
		if current := leader.replacedTables.Load(); current.catalogRevision >= catalogRevision {
			return max(catalogRevision, current.positionRevision), nil
		}
	}
	return 0, err
}
