package simulation

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"rangefill/internal/cluster/gc"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// isIsolatedRequest selects the requests that would find or resolve a lock in world.isolatedKeyspaceID. That keyspace still accepts locks.
func (world *world) isIsolatedRequest(request *pb.KVRequest) bool {
	requestKeys := append([][]byte{request.GetScanLocks().GetSpan().GetStartKey(), request.GetCheckTransaction().GetPrimaryKey()}, request.GetResolve().GetKeys()...)
	return world.isolatedKeyspaceID != 0 && slices.ContainsFunc(requestKeys, keys.MakeKeyspaceSpan(world.isolatedKeyspaceID).ContainsKey)
}

// runIsolatedKeyspaces runs rounds until the faults end.
func (gateway *gateway) runIsolatedKeyspaces(ctx context.Context) {
	for gateway.world.areFaultsActive && ctx.Err() == nil {
		if err := gateway.collectBesideIsolatedKeyspace(ctx); err != nil && ctx.Err() == nil {
			gateway.world.reportViolation("garbage collection: %v", err)
		}
	}
}

// collectBesideIsolatedKeyspace leaves a lock of an acknowledged commit in an isolated keyspace. The safe point
// of an unrelated table must pass that commit, and the commit must be complete after the isolation.
func (gateway *gateway) collectBesideIsolatedKeyspace(ctx context.Context) error {
	const collectionDuration = 4 * time.Second
	world, names := gateway.world, []string{"primary", "secondary", "unrelated"}
	var keyspaceIDs []uint32
	for _, name := range names {
		table, err := world.tables.CreateTable(ctx, &pb.Table{Database: databaseName, Name: name, PrimaryKey: []*pb.KeyPart{{}}, Columns: makeRelatedTable(name).Columns[:1]})
		if err != nil {
			return err
		}
		keyspaceIDs = append(keyspaceIDs, table.KeyspaceId)
	}
	primaryKey, secondaryKey := append(keys.AppendPrefix(nil, keyspaceIDs[0]), 'a'), append(keys.AppendPrefix(nil, keyspaceIDs[1]), 'a')
	// A staged primary key depends on its index entry, and any other lock on its primary key.
	isStaged, lockedKey := world.drawChance(0.4), secondaryKey
	if isStaged {
		lockedKey = primaryKey
	}
	err := world.retryUntilSuccess(ctx, "cover the locks with links", func(ctx context.Context) error {
		entry, err := gateway.metadata.Get(ctx, metakv.LinkCoverageKey)
		if err == nil && string(entry.Value) != string(metakv.EncodeNumber(0)) {
			err = fmt.Errorf("the coverage is %q", entry.Value)
		}
		return err
	})
	// A gateway stages a lock only in a range whose read sequence it knows.
	for _, key := range [][]byte{primaryKey, secondaryKey} {
		err = cmp.Or(err, world.retryUntilSuccess(ctx, "read a new table", func(ctx context.Context) error {
			_, err := gateway.kv.ReadLatest(ctx, key)
			return err
		}))
	}
	if err != nil {
		return err
	}
	transaction, err := gateway.transactions.Begin(ctx)
	if err != nil {
		return err
	}
	if requireNoError(transaction.Put(primaryKey, nil)); isStaged {
		requireNoError(transaction.PutEntry(secondaryKey))
	} else {
		requireNoError(transaction.Put(secondaryKey, nil))
	}
	world.isolatedKeyspaceID = keys.GetKeyspaceID(lockedKey)
	if transaction.Commit(ctx, nil) == nil {
		err = world.retryUntilSuccess(ctx, "collect an unrelated table", func(ctx context.Context) error {
			points, _, err := gc.ReadSafePoints(ctx, gateway.metadata)
			if safePoint := points.FindSafePoint(keyspaceIDs[2]); err == nil && safePoint <= transaction.GetCommitTimestamp() {
				err = fmt.Errorf("safe_point=%d (expected > %d)", safePoint, transaction.GetCommitTimestamp())
			}
			return err
		})
		if !isStaged && world.drawChance(0.3) {
			err, names = cmp.Or(err, world.tables.DropTable(ctx, databaseName, names[0])), names[1:]
		}
		if world.drawChance(0.4) {
			// As after a recovery of meta, whose collector starts without the coverage and the link.
			for _, deletion := range []metakv.Operation{metakv.Delete(metakv.LinkCoverageKey), metakv.DeletePrefix(fmt.Sprintf("gc/links/%d/", keyspaceIDs[0]))} {
				mustSucceed(world.metadata.Commit(context.Background(), nil, deletion))
				_ = gateway.sleep(ctx, collectionDuration)
			}
		}
		_ = gateway.sleep(ctx, collectionDuration)
		// The collector resolves the lock, since this gateway has cached its outcome.
		world.isolatedKeyspaceID = 0
		_ = gateway.sleep(ctx, collectionDuration)
		err = cmp.Or(err, gateway.checkKeyExists(ctx, lockedKey))
		world.statistics.IsolatedLockCount++
	}
	world.isolatedKeyspaceID = 0
	for _, name := range names {
		err = cmp.Or(err, world.tables.DropTable(ctx, databaseName, name))
	}
	return err
}

func (gateway *gateway) checkKeyExists(ctx context.Context, key []byte) error {
	return gateway.world.retryUntilSuccess(ctx, "read the key of an isolated lock", func(ctx context.Context) error {
		reader, err := gateway.transactions.Begin(ctx)
		if err != nil {
			return err
		}
		defer reader.Rollback()
		_, isFound, err := reader.Get(ctx, key)
		if err == nil && !isFound {
			gateway.world.reportViolation("key=%x of an acknowledged commit is missing", key)
		}
		return err
	})
}
