package simulation

import (
	"bytes"
	"context"
	"slices"
	"time"

	"rangefill/internal/catalog"
	"rangefill/internal/keys"
	"rangefill/internal/rowcodec"
	"rangefill/internal/rpc/pb"
)

const (
	databaseName = "shop"
	tableName    = "orders"
	// The columns: a primary key, a skewed customer, and a nullable code that is mostly unique.
	idColumn, customerColumn, codeColumn = 0, 1, 2
	customerCount                        = 20
)

func mustSucceed[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

var tableDefinition = &pb.Table{
	Database: databaseName, Name: tableName, PrimaryKey: []*pb.KeyPart{{ColumnIndex: idColumn}},
	Columns: []*pb.Column{
		mustSucceed(rowcodec.MakeColumn("id", "bigint", false)),
		mustSucceed(rowcodec.MakeColumn("customer", "bigint", false)),
		mustSucceed(rowcodec.MakeColumn("code", "bigint", true)),
	},
}

var tableCodec = mustSucceed(rowcodec.NewTable(tableDefinition))

func (world *world) getEncoder(index *pb.Index) *rowcodec.IndexEncoder {
	if world.encoders[index.KeyspaceId] == nil {
		world.encoders[index.KeyspaceId] = mustSucceed(tableCodec.NewIndexEncoder(index))
	}
	return world.encoders[index.KeyspaceId]
}

func (world *world) makeEntry(index *pb.Index, row pair) []byte {
	return mustSucceed(world.getEncoder(index).AppendEntry(nil, row.key, row.fields))
}

// drawRow returns a row whose id may exceed the initial ids, as that of an append does.
func (world *world) drawRow(id int) pair {
	fields := [][]byte{rowcodec.AppendInteger(nil, int64(id)), rowcodec.AppendInteger(nil, 0), nil}
	if world.drawChance(0.6) {
		fields[customerColumn] = rowcodec.AppendInteger(nil, world.random.Int64N(customerCount))
	}
	if world.drawChance(0.9) {
		if world.lastCode++; world.drawChance(world.config.DuplicateCodeProbability) {
			fields[codeColumn] = rowcodec.AppendInteger(nil, world.random.Int64N(world.lastCode))
		} else {
			fields[codeColumn] = rowcodec.AppendInteger(nil, world.lastCode)
		}
	}
	return pair{key: append(keys.AppendPrefix(nil, world.table.KeyspaceId), fields[idColumn]...), fields: fields}
}

func (world *world) drawRowID() int { return world.random.IntN(world.config.RowCount*5/4 + 4) }

// makeRandomKey returns a key that resembles those of the keyspace.
func (world *world) makeRandomKey(space *keyspace) []byte {
	row := world.drawRow(world.drawRowID())
	if encoder := world.encoders[space.id]; encoder != nil {
		return world.makeEntry(encoder.Descriptor, row)
	}
	return append(keys.AppendPrefix(nil, space.id), row.fields[idColumn]...)
}

// transaction holds the writes, and so the locks, of a transaction in its commit.
type transaction struct {
	startTimestamp uint64
	writes         []write
	// unlockedWriteCount is 1 while the row, which is the first write, blocks no read.
	unlockedWriteCount int
	// guards holds the unique prefixes of the entries that the transaction adds.
	guards   [][]byte
	resolved *event
}

type write struct {
	key []byte
	version
}

// waitForLocks returns once no transaction that could commit below timestamp locks a key of span.
func (world *world) waitForLocks(span *pb.Span, timestamp uint64) {
	for {
		position := slices.IndexFunc(world.transactions, func(pending *transaction) bool {
			return pending.startTimestamp <= timestamp && slices.ContainsFunc(pending.writes[pending.unlockedWriteCount:], func(current write) bool { return span.ContainsKey(current.key) })
		})
		if position < 0 || world.transactions[position].resolved.Wait(world.context) != nil {
			return
		}
	}
}

// gateway runs transactions under production schema leases.
type gateway struct {
	world   *world
	process *process
	leases  *catalog.LeaseManager
}

func (world *world) startGateway(name string) {
	current := &gateway{world: world, process: &process{scheduler: world.scheduler, name: name}}
	world.gateways = append(world.gateways, current.process)
	tables := catalog.New(current.process, &metadataClient{world: world, process: current.process}, &clusterClient{world: world, process: current.process})
	current.leases = catalog.NewLeaseManager(tables, leaseTTL)
	current.process.Go(func() { current.leases.Run(world.context) })
	for range 2 {
		current.process.Go(func() {
			for current.process.sleep(world.context, world.drawDuration(0, 2*world.getWriteInterval())) == nil {
				current.runTransaction(world.context)
			}
		})
	}
}

// getWriteInterval slows the workload once the faults have ended, which keeps long waits cheap.
func (world *world) getWriteInterval() time.Duration {
	if world.now > world.config.FaultDuration || !world.hasActiveJob {
		return time.Second
	}
	return world.config.WriteInterval
}

func (gateway *gateway) runTransaction(ctx context.Context) {
	world := gateway.world
	startTimestamp := world.issueTimestamp()
	if world.drawFault(world.config.StallProbability) {
		_ = gateway.process.sleep(ctx, world.drawDuration(0, leaseTTL))
	}
	lease, err := gateway.leases.Acquire(ctx, databaseName, tableName, startTimestamp)
	if err != nil {
		return
	}
	defer lease.Release()
	// A transaction can stay open across schema changes, and beyond its lease.
	if world.drawFault(world.config.StallProbability) {
		_ = gateway.process.sleep(ctx, world.drawDuration(0, 2*leaseTTL))
	}
	if world.drawChance(0.1) {
		world.waitForLocks(&pb.Span{StartKey: []byte{0}, EndKey: []byte{0xff}}, startTimestamp)
		if lease.CheckTimestamp(world.issueTimestamp()) == nil {
			world.checkIndexes(lease.Table.Table, startTimestamp)
		}
		return
	}
	pending := world.prewrite(lease.Table.Table, startTimestamp)
	if pending == nil {
		return
	}
	if world.config.OnePhaseProbability > 0 && world.drawChance(world.config.OnePhaseProbability) {
		gateway.commitInOnePhase(ctx, lease, pending)
		return
	}
	// The outcome is decided and applied whatever happens to the gateway, as by lock resolution.
	world.server.Go(func() {
		_ = world.server.sleep(ctx, world.drawDuration(0, 10*time.Millisecond))
		commitTimestamp := world.issueTimestamp()
		if lease.CheckTimestamp(commitTimestamp) == nil {
			_ = world.server.sleep(ctx, min(world.drawDelay(), time.Second))
		} else {
			commitTimestamp = 0
		}
		world.finishTransaction(pending, commitTimestamp)
	})
	_ = pending.resolved.Wait(ctx)
}

// finishTransaction commits the writes, unless commitTimestamp is 0, and releases the locks.
func (world *world) finishTransaction(pending *transaction, commitTimestamp uint64) {
	if commitTimestamp != 0 {
		for _, current := range pending.writes {
			current.timestamp = commitTimestamp
			world.keyspaces[keys.GetKeyspaceID(current.key)-1].writeVersion(current.key, current.version)
		}
		world.statistics.CommitCount++
		world.recordDuplicateCodes()
	}
	world.transactions = slices.DeleteFunc(world.transactions, func(other *transaction) bool { return other == pending })
	pending.resolved.Set()
}

// prewrite locks the writes of a random insert, update or delete. It returns nil after a conflict.
func (world *world) prewrite(table *pb.Table, startTimestamp uint64) *transaction {
	row := world.drawRow(world.drawRowID())
	pending := &transaction{startTimestamp: startTimestamp, resolved: &event{scheduler: world.scheduler}}
	var previous version
	if position, isFound := world.keyspaces[0].searchDelta(row.key); isFound {
		previous, _ = world.keyspaces[0].delta[position].findVersion(world.lastTimestamp)
	}
	isDeleted := previous.fields != nil && world.drawChance(0.3)
	if isDeleted {
		row.fields = nil
	} else if previous.fields != nil && world.drawChance(0.5) {
		unchangedColumn := customerColumn + world.random.IntN(2)
		row.fields[unchangedColumn] = previous.fields[unchangedColumn]
	}
	pending.writes = []write{{key: row.key, version: version{isDeleted: isDeleted, fields: row.fields}}}
	for _, index := range table.Indexes {
		var oldEntry, newEntry []byte
		if previous.fields != nil {
			oldEntry = world.makeEntry(index, pair{key: row.key, fields: previous.fields})
		}
		if !isDeleted {
			newEntry = world.makeEntry(index, row)
		}
		if bytes.Equal(oldEntry, newEntry) {
			continue
		}
		if oldEntry != nil {
			pending.writes = append(pending.writes, write{key: oldEntry, version: version{isDeleted: true}})
		}
		if newEntry == nil || index.State < pb.IndexState_INDEX_STATE_WRITE_ONLY {
			continue
		}
		pending.writes = append(pending.writes, write{key: newEntry})
		if prefix, hasNull := world.getEncoder(index).GetUniquePrefix(newEntry); index.IsUnique && !hasNull {
			if len(world.readSpan(&pb.Span{StartKey: prefix, EndKey: keys.MakePrefixEnd(prefix)}, world.lastTimestamp)) > 0 {
				return nil
			}
			pending.guards = append(pending.guards, prefix)
		}
	}
	if previous.timestamp > startTimestamp || startTimestamp < world.safePoint || slices.ContainsFunc(world.transactions, pending.conflictsWith) {
		return nil
	}
	world.transactions = append(world.transactions, pending)
	return pending
}

func (pending *transaction) conflictsWith(other *transaction) bool {
	return bytes.Equal(pending.writes[0].key, other.writes[0].key) || slices.ContainsFunc(pending.guards, func(guard []byte) bool {
		return slices.ContainsFunc(other.guards, func(otherGuard []byte) bool { return bytes.Equal(guard, otherGuard) })
	})
}

// recordDuplicateCodes notes whether a unique index on the code could rightly fail.
func (world *world) recordDuplicateCodes() {
	if world.config.DuplicateCodeProbability > 0 && !world.hasHadDuplicateCodes {
		world.hasHadDuplicateCodes = world.hasDuplicateCodes(world.lastTimestamp)
	}
}

func (world *world) hasDuplicateCodes(timestamp uint64) bool {
	codes := map[string]bool{}
	for _, row := range world.readSpan(keys.MakeKeyspaceSpan(world.table.KeyspaceId), timestamp) {
		if code := row.fields[codeColumn]; code != nil {
			if codes[string(code)] {
				return true
			}
			codes[string(code)] = true
		}
	}
	return false
}
