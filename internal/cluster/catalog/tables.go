package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/gc"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// Table is one version of a table's schema. It must not be modified; change a CloneVT of it.
type Table struct {
	*pb.Table
	// Revision is the etcd revision that published the version.
	Revision int64
}

// RequireCurrent returns the condition that this is still the table's current version.
func (table Table) RequireCurrent() metakv.Condition {
	return metakv.RequireModifiedAt(makeIDKey(tablePrefix, table.TableId), table.Revision)
}

// GetQualifiedName returns DATABASE.TABLE.
func (table Table) GetQualifiedName() string { return table.Database + "." + table.Name }

// CopyWithoutIndexes returns a copy of the version without the indexes that have the keyspaces of removed.
func (table Table) CopyWithoutIndexes(removed []*pb.Index) Table {
	table.Table = table.CloneVT()
	table.Indexes = slices.DeleteFunc(table.Indexes, func(index *pb.Index) bool { return slices.ContainsFunc(removed, index.HasSameKeyspace) })
	return table
}

// FindSameIndex returns the index that has the name of earlier, which is from an older version, or
// nil if the name now belongs to another index. A bulk load or TRUNCATE changes only the keyspace.
func (table Table) FindSameIndex(earlier *pb.Index) *pb.Index {
	index := table.FindIndex(earlier.Name)
	if index == nil || index.KeyspaceId == earlier.KeyspaceId {
		return index
	}
	if index.State != pb.IndexState_INDEX_STATE_PUBLIC || !index.HasSameKey(earlier) || slices.Contains(listKeyspaceIDs(table.Table), earlier.KeyspaceId) {
		return nil
	}
	return index
}

func decodeTable(entry metakv.Entry) (Table, error) {
	table := Table{Table: new(pb.Table), Revision: entry.ModRevision}
	if err := table.UnmarshalVT(entry.Value); err != nil {
		return Table{}, fmt.Errorf("decode %s: %w", entry.Key, err)
	}
	markIndexesOfEarlierFormat(table.Table)
	return table, nil
}

// readTable returns a table even if it is being dropped.
func (catalog *Catalog) readTable(ctx context.Context, tableID uint64) (Table, error) {
	entry, err := catalog.store.Get(ctx, makeIDKey(tablePrefix, tableID))
	if err != nil {
		return Table{}, err
	}
	if !entry.Exists() {
		return Table{}, fmt.Errorf("%w: table_id=%d", ErrTableNotFound, tableID)
	}
	return decodeTable(entry)
}

func (catalog *Catalog) isDropping(ctx context.Context, table Table) (bool, error) {
	if !table.IsOffline {
		return false, nil
	}
	// An offline table is being replaced, or else it is being dropped or is already gone.
	marker, err := catalog.store.Get(ctx, makeIDKey(droppingPrefix, table.TableId))
	if err != nil || marker.Exists() {
		return marker.Exists(), err
	}
	entry, err := catalog.store.Get(ctx, makeIDKey(tablePrefix, table.TableId))
	return !entry.Exists(), err
}

// GetTableByID returns the current version, or ErrTableNotFound.
func (catalog *Catalog) GetTableByID(ctx context.Context, tableID uint64) (Table, error) {
	table, err := catalog.readTable(ctx, tableID)
	if err != nil {
		return Table{}, err
	}
	isDropping, err := catalog.isDropping(ctx, table)
	if err == nil && isDropping {
		err = fmt.Errorf("%w: %s", ErrTableNotFound, table.GetQualifiedName())
	}
	if err != nil {
		return Table{}, err
	}
	return table, nil
}

// GetTable returns the current version, or ErrTableNotFound.
func (catalog *Catalog) GetTable(ctx context.Context, database, name string) (Table, error) {
	tableID, err := catalog.findTableID(ctx, database, name)
	if err != nil {
		return Table{}, err
	}
	if tableID == 0 {
		return Table{}, fmt.Errorf("%w: %s.%s", ErrTableNotFound, database, name)
	}
	table, err := catalog.GetTableByID(ctx, tableID)
	if err == nil && makeNameKey(table.Database, table.Name) != makeNameKey(database, name) {
		return Table{}, fmt.Errorf("%w: %s.%s was renamed", ErrTableNotFound, database, name)
	}
	return table, err
}

// ListTables returns the tables of a database, or of all databases if it is empty, ordered by name.
func (catalog *Catalog) ListTables(ctx context.Context, database string) ([]Table, error) {
	entries, _, err := catalog.store.List(ctx, tablePrefix)
	if err != nil {
		return nil, err
	}
	var tables []Table
	for _, entry := range entries {
		table, err := decodeTable(entry)
		if err != nil {
			return nil, err
		}
		if database != "" && escapeName(table.Database) != escapeName(database) {
			continue
		}
		isDropping, err := catalog.isDropping(ctx, table)
		if err != nil {
			return nil, err
		}
		if !isDropping {
			tables = append(tables, table)
		}
	}
	slices.SortFunc(tables, func(left, right Table) int { return strings.Compare(left.GetQualifiedName(), right.GetQualifiedName()) })
	return tables, nil
}

// listKeyspaceIDs returns the keyspace of the rows, then those of the indexes, and then those that a change fills.
func listKeyspaceIDs(table *pb.Table) []uint32 {
	if table == nil {
		return nil
	}
	keyspaceIDs := []uint32{table.KeyspaceId}
	for _, index := range slices.Concat(table.Indexes, table.ListNewKeys()) {
		keyspaceIDs = append(keyspaceIDs, index.KeyspaceId)
	}
	return keyspaceIDs
}

// change is an etcd transaction under construction.
type change struct {
	conditions []metakv.Condition
	operations []metakv.Operation
	// precedesSwitch marks a version with the definition of its predecessor, which may be paused.
	precedesSwitch bool
	// activationTimestamp is shared by all versions of the transaction, so that a snapshot has all or none of them. 0 = not yet issued.
	activationTimestamp uint64
	// isSwitch means that all tables of the transaction are paused. tableChange is that of SwitchTable.
	isSwitch    bool
	tableChange *pb.TableChange
	// otherVersions are published together with that of commitVersion.
	otherVersions []versionChange
	// Unless setsChildTables is set, a version inherits ChildTables. isRepair publishes it even if it breaks a foreign key.
	setsChildTables, isRepair bool
}

// addKeyspaceChanges adopts the keyspaces that only next has and drops those that only current has.
// Either may be nil. No transaction can write a dropped keyspace after timestamp.
func (catalog *Catalog) addKeyspaceChanges(ctx context.Context, pending *change, current, next *pb.Table, timestamp uint64) error {
	currentIDs, nextIDs := listKeyspaceIDs(current), listKeyspaceIDs(next)
	for _, keyspaceID := range nextIDs {
		if slices.Contains(currentIDs, keyspaceID) {
			continue
		}
		record, err := catalog.store.Get(ctx, metakv.MakeKeyspaceKey(keyspaceID))
		if err != nil {
			return err
		}
		if !record.Exists() {
			return fmt.Errorf("%w: keyspace_id=%d was dropped with its creator's lease", ErrConflict, keyspaceID)
		}
		pending.conditions = append(pending.conditions, metakv.RequireModifiedAt(record.Key, record.ModRevision))
		pending.operations = append(pending.operations, metakv.AdoptKeyspace(keyspaceID)...)
	}
	isSwitch := next != nil && next.SwitchTimestamp != current.GetSwitchTimestamp()
	if isSwitch && slices.ContainsFunc(currentIDs, func(keyspaceID uint32) bool { return !slices.Contains(nextIDs, keyspaceID) }) {
		pending.operations = append(pending.operations, gc.KeepRetiredForReaders(timestamp))
	}
	for position, keyspaceID := range currentIDs {
		switch {
		case slices.Contains(nextIDs, keyspaceID):
		case isSwitch:
			if err := catalog.addRetirement(ctx, pending, current, position, timestamp); err != nil {
				return err
			}
		case current.KeyspaceId != next.GetKeyspaceId():
			pending.operations = append(pending.operations, metakv.PutTombstone(keyspaceID), gc.RetireKeyspace(keyspaceID, timestamp), metakv.DeletePrefix(MakeSequencePrefix(keyspaceID)))
		case position > len(current.Indexes):
			pending.operations = append(pending.operations, metakv.DropKeyspace(keyspaceID)...)
		default:
			if err := catalog.addIndexRemoval(ctx, pending, current, current.Indexes[position-1], timestamp); err != nil {
				return err
			}
		}
	}
	return nil
}

// addVersion completes next, and adds its publication in place of current (nil for a new table) to pending.
func (catalog *Catalog) addVersion(ctx context.Context, pending *change, current, next *pb.Table, activationTimestamp uint64) error {
	next.ActivationTimestamp = activationTimestamp
	setReadTimestamps(current, next)
	pruneUnverifiedMarks(next)
	if err := addIndexDrop(pending, current, next); err != nil {
		return err
	}
	if err := catalog.addKeyspaceChanges(ctx, pending, current, next, activationTimestamp); err != nil {
		return err
	}
	if err := catalog.addHistory(ctx, pending, current, next, activationTimestamp); err != nil {
		return err
	}
	value, err := next.MarshalVT()
	pending.operations = append(pending.operations, metakv.Put(makeIDKey(tablePrefix, next.TableId), value))
	return err
}

// addVersions takes the activation timestamp, and adds the publication of versions to pending. Every version passes
// through it, so it checks the table locks, the references and the names of the constraints.
func (catalog *Catalog) addVersions(ctx context.Context, pending *change, versions []versionChange) (err error) {
	if !pending.isRepair {
		err = cmp.Or(checkLocks(ctx, versions), catalog.claimForeignKeyNames(ctx, pending, versions))
	}
	if err == nil {
		err = catalog.linkVersions(ctx, pending, versions)
	}
	if err == nil && pending.activationTimestamp == 0 {
		pending.activationTimestamp, err = catalog.cluster.GetTimestamp(ctx)
	}
	for position := 0; position < len(versions) && err == nil; position++ {
		err = catalog.addVersion(ctx, pending, versions[position].current, versions[position].next, pending.activationTimestamp)
	}
	if err != nil {
		return err
	}
	return pending.addTableChanges(versions, pending.activationTimestamp)
}

// commitVersion writes next, with a new activation timestamp, in place of current (nil for a new
// table). It fails with ErrConflict. The error also wraps txn.ErrOutcomeUnknown if next may have been written.
func (catalog *Catalog) commitVersion(ctx context.Context, current, next *pb.Table, pending change) (Table, error) {
	if err := catalog.addVersions(ctx, &pending, append(slices.Clone(pending.otherVersions), versionChange{current, next})); err != nil {
		return Table{}, err
	}
	if err := faults.Reach(ctx, "catalog.before_version"); err != nil {
		return Table{}, err
	}
	ctx, release := ignoreInterruption(ctx)
	defer release()
	result, isAmbiguous, err := catalog.commitOperations(ctx, pending.conditions, pending.operations...)
	if err != nil && isAmbiguous {
		err = fmt.Errorf("%w: %w", txn.ErrOutcomeUnknown, err)
	}
	if err != nil {
		return Table{}, err
	}
	if result.IsApplied {
		published := Table{Table: next, Revision: result.Revision}
		return published, catalog.persistChange(ctx, published.makePersistRequest())
	}
	if isAmbiguous {
		stored, err := catalog.readTable(ctx, next.TableId)
		if err != nil && !errors.Is(err, ErrTableNotFound) {
			return Table{}, fmt.Errorf("%w: %w", txn.ErrOutcomeUnknown, err)
		}
		// Only this call can have introduced the activation timestamp, or a new keyspace of rows.
		if stored.GetActivationTimestamp() == next.ActivationTimestamp ||
			(next.KeyspaceId != current.GetKeyspaceId() && stored.GetKeyspaceId() == next.KeyspaceId) {
			return stored, catalog.persistChange(ctx, stored.makePersistRequest())
		}
		if err != nil || stored.Version > next.Version {
			return Table{}, fmt.Errorf("%w: %w: version %d of %s.%s may have been published and superseded",
				ErrConflict, txn.ErrOutcomeUnknown, next.Version, next.Database, next.Name)
		}
	}
	return Table{}, fmt.Errorf("%w: version %d of %s.%s was not published", ErrConflict, next.Version, next.Database, next.Name)
}

// isUnappliedConflict reports whether err is a conflict after which the publication is known not to be applied.
func isUnappliedConflict(err error) bool {
	return errors.Is(err, ErrConflict) && !errors.Is(err, txn.ErrOutcomeUnknown)
}

// PublishTable makes next the version after current, in one etcd transaction with the caller's
// conditions and operations. It first waits for the leases older than current, and then takes the
// activation timestamp. It adopts the keyspaces that next adds and drops those that it removes.
//
// After ErrConflict the caller reads the table again; the publication may have been applied and
// superseded. An offline table fails with ErrTableNotFound or, during a bulk load, ErrConflict.
// A version that renames the table or takes it offline waits for other sessions' table locks.
func (catalog *Catalog) PublishTable(ctx context.Context, current Table, next *pb.Table, conditions []metakv.Condition, operations ...metakv.Operation) (Table, error) {
	if current.IsOffline {
		if _, err := catalog.GetTableByID(ctx, current.TableId); err != nil {
			return Table{}, err
		}
		return Table{}, fmt.Errorf("%w: %w: %s is offline", ErrConflict, ErrTableBusy, current.GetQualifiedName())
	}
	if err := catalog.checkLocksBeforeChange(ctx, current, next); err != nil {
		return Table{}, err
	}
	return catalog.publishVersion(ctx, current, next, change{conditions: slices.Clone(conditions), operations: slices.Clone(operations)})
}

func (catalog *Catalog) publishVersion(ctx context.Context, current Table, next *pb.Table, pending change) (Table, error) {
	if err := catalog.prepareRetention(ctx, &pending, current, next); err != nil {
		return Table{}, err
	}
	waitContext := ctx
	if !isIndexChange(current.Table, next) {
		waitContext = withoutLockTimeout(ctx)
	}
	if _, err := catalog.waitForWriters(waitContext, []Table{current}); err != nil {
		return Table{}, err
	}
	next = next.CloneVT()
	next.Version, next.IsPaused = current.Version+1, false
	pending.conditions = append(pending.conditions, current.RequireCurrent())
	return catalog.commitVersion(ctx, current.Table, next, pending)
}

// UpdateTable publishes the result of update, which edits a copy of the current version and may be
// called several times. It returns once every gateway uses the new version.
func (catalog *Catalog) UpdateTable(ctx context.Context, tableID uint64, update func(next *pb.Table) error) (Table, error) {
	return catalog.updateTable(ctx, func() (Table, error) { return catalog.WaitUntilOnline(ctx, tableID) }, update)
}

func (catalog *Catalog) updateTable(ctx context.Context, getCurrent func() (Table, error), update func(next *pb.Table) error) (Table, error) {
	for {
		current, err := getCurrent()
		if err != nil {
			return Table{}, err
		}
		next := current.CloneVT()
		if err := update(next); err != nil {
			return Table{}, err
		}
		published, err := catalog.PublishTable(ctx, current, next, nil)
		if err == nil {
			ctx, release := ignoreInterruption(ctx)
			defer release()
			return published, catalog.WaitForGateways(ctx, published.TableId, published.Version)
		}
		if !isUnappliedConflict(err) {
			return Table{}, err
		}
	}
}

// withEmptyKeyspaces calls use with a copy of definition that has new, empty keyspaces. They are
// dropped afterwards unless use has published them.
func (catalog *Catalog) withEmptyKeyspaces(ctx context.Context, definition *pb.Table, use func(*pb.Table, metakv.LeaseID) (Table, error)) (Table, error) {
	session, err := metakv.NewSession(ctx, catalog.runtime, catalog.store, sessionTTL)
	if err != nil {
		return Table{}, err
	}
	defer func() {
		closeContext, cancel := catalog.runtime.WithTimeout(context.WithoutCancel(ctx), commitTimeout)
		defer cancel()
		// If this fails, the lease expires.
		_ = session.Close(closeContext)
	}()
	table := CopyWithCurrentEncodings(definition)
	if err := catalog.UpgradeIndexEncodings(ctx, table.Indexes...); err != nil {
		return Table{}, err
	}
	if table.KeyspaceId, err = catalog.cluster.CreateKeyspace(ctx, session.GetLease(), keys.AddShardBoundaries(nil, table.ShardCount), true); err != nil {
		return Table{}, err
	}
	for _, index := range table.Indexes {
		if index.KeyspaceId, err = catalog.cluster.CreateKeyspace(ctx, session.GetLease(), keys.AddShardBoundaries(nil, index.ShardCount), true); err != nil {
			return Table{}, err
		}
	}
	return use(table, session.GetLease())
}

// CopyWithCurrentEncodings returns definition with the key encodings and the tuples of new, empty keyspaces.
func CopyWithCurrentEncodings(definition *pb.Table) *pb.Table {
	table := definition.CloneVT()
	table.ResetFields()
	table.PrimaryKeyEncoding, table.SequenceId, table.MinAutoIncrement = pb.CurrentKeyEncoding, 0, 0
	for _, index := range table.Indexes {
		index.Encoding = chooseEncoding(table, index)
	}
	return table
}

// UpgradeIndexEncodings gives indexes, which have no entries yet, the shortest entries that the cluster's version allows.
func (catalog *Catalog) UpgradeIndexEncodings(ctx context.Context, indexes ...*pb.Index) error {
	isEnabled, err := catalog.IsFeatureEnabled(ctx, clusterversion.PackedCase)
	for _, index := range indexes {
		if isEnabled && index.Encoding == pb.KeyEncoding_KEY_ENCODING_V2 {
			index.Encoding = pb.KeyEncoding_KEY_ENCODING_V3
		}
	}
	return err
}

// chooseEncoding returns the current key encoding, unless that does not support an expression of the index.
func chooseEncoding(table *pb.Table, index *pb.Index) pb.KeyEncoding {
	upgraded := index.CloneVT()
	upgraded.Encoding = max(index.Encoding, pb.CurrentKeyEncoding)
	if _, err := rowcodec.NewIndexEncoder(table, upgraded); err != nil {
		return index.Encoding
	}
	return upgraded.Encoding
}

// CreateTable creates an empty table, with public indexes, from a definition without ids. It fails
// with ErrDatabaseNotFound or ErrTableExists.
func (catalog *Catalog) CreateTable(ctx context.Context, definition *pb.Table) (Table, error) {
	return catalog.CreateTableWithCounter(ctx, definition, 0)
}

// CreateTableWithCounter is CreateTable with the table's first AUTO_INCREMENT value. 0 = 1.
func (catalog *Catalog) CreateTableWithCounter(ctx context.Context, definition *pb.Table, autoIncrement uint64) (Table, error) {
	if err := catalog.checkNameAvailable(ctx, definition.Database, definition.Name); err != nil {
		return Table{}, err
	}
	return catalog.withEmptyKeyspaces(ctx, definition, func(table *pb.Table, _ metakv.LeaseID) (Table, error) {
		return catalog.addTableWithCounter(ctx, table, autoIncrement)
	})
}

// AddTable is CreateTable for keyspaces that the caller has created, filled and sealed.
func (catalog *Catalog) AddTable(ctx context.Context, definition *pb.Table) (Table, error) {
	return catalog.addTableWithCounter(ctx, definition, 0)
}

func (catalog *Catalog) addTableWithCounter(ctx context.Context, definition *pb.Table, autoIncrement uint64) (Table, error) {
	table := definition.CloneVT()
	// Keyspace ids are never reused, so the first one also serves as the table id.
	table.TableId, table.Version, table.IsOffline, table.Locks = uint64(table.KeyspaceId), 1, false, nil
	table.Change, table.IsPaused, table.SequenceId = nil, false, 0
	for _, index := range table.Indexes {
		index.State = pb.IndexState_INDEX_STATE_PUBLIC
	}
	pending, err := catalog.prepareName(ctx, table)
	for err == nil {
		pending.setAutoIncrement(table, autoIncrement)
		created, commitError := catalog.commitVersion(ctx, nil, table, pending)
		if !isUnappliedConflict(commitError) {
			return created, commitError
		}
		failedConditions := pending.conditions
		if pending, err = catalog.prepareName(ctx, table); err == nil && slices.Equal(pending.conditions, failedConditions) {
			return Table{}, commitError
		}
	}
	return Table{}, err
}
