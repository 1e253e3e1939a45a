package catalog

// A foreign key is stored only in its child table, and names its parent. The parent lists its child tables, so that
// its writers find the constraints. The list may have further names. journal/foreign-keys.md has the safety argument.

import (
	"context"
	"errors"
	"slices"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
)

// missingParentPrefix maps a name without a table to a pb.Table that has only ChildTables.
const missingParentPrefix = "missing-parents/"

func makeMissingParentKey(name *pb.TableName) string {
	return missingParentPrefix + escapeName(name.Database) + "/" + escapeName(name.Name)
}

// IsSameTable reports whether two names denote the same table.
func IsSameTable(left, right *pb.TableName) bool {
	return IsSameName(left.Name, right.Name) && IsSameName(left.Database, right.Database)
}

func containsTable(names []*pb.TableName, name *pb.TableName) bool {
	return slices.ContainsFunc(names, func(other *pb.TableName) bool { return IsSameTable(other, name) })
}

// setMembership returns a copy of names with or without name.
func setMembership(names []*pb.TableName, name *pb.TableName, isMember bool) []*pb.TableName {
	names = slices.DeleteFunc(slices.Clone(names), func(other *pb.TableName) bool { return IsSameTable(other, name) })
	if isMember {
		return append(names, name)
	}
	return names
}

// SelectForeignKeys returns those of foreignKeys that reference parent.
func SelectForeignKeys(foreignKeys []*pb.ForeignKey, parent *pb.TableName) []*pb.ForeignKey {
	return slices.DeleteFunc(slices.Clone(foreignKeys), func(key *pb.ForeignKey) bool { return !IsSameTable(key.Parent, parent) })
}

func (pending *change) addCondition(condition metakv.Condition) {
	if !slices.Contains(pending.conditions, condition) {
		pending.conditions = append(pending.conditions, condition)
	}
}

// readRelatedTable returns the table with a name, or the zero value if there is none or its drop has started. It makes
// pending conditional on that result.
func (catalog *Catalog) readRelatedTable(ctx context.Context, pending *change, name *pb.TableName) (Table, error) {
	entry, err := catalog.store.Get(ctx, makeNameKey(name.Database, name.Name))
	if err != nil {
		return Table{}, err
	}
	tableID, err := metakv.DecodeNumber(entry)
	if pending.addCondition(metakv.RequireModifiedAt(entry.Key, entry.ModRevision)); err != nil || tableID == 0 {
		return Table{}, err
	}
	table, err := catalog.GetTableByID(ctx, tableID)
	if errors.Is(err, ErrTableNotFound) {
		return Table{}, nil
	} else if err == nil {
		pending.addCondition(table.RequireCurrent())
	}
	return table, err
}

// readMissingParent returns the child tables of a name without a table, and makes pending conditional on them.
func (catalog *Catalog) readMissingParent(ctx context.Context, pending *change, name *pb.TableName) ([]*pb.TableName, error) {
	entry, err := catalog.store.Get(ctx, makeMissingParentKey(name))
	if err != nil {
		return nil, err
	}
	pending.addCondition(metakv.RequireModifiedAt(entry.Key, entry.ModRevision))
	record := new(pb.Table)
	err = record.UnmarshalVT(entry.Value)
	return record.ChildTables, err
}

func writeMissingParent(name *pb.TableName, childTables []*pb.TableName) metakv.Operation {
	if len(childTables) == 0 {
		return metakv.Delete(makeMissingParentKey(name))
	}
	value, _ := (&pb.Table{ChildTables: childTables}).MarshalVT() // A Table always encodes.
	return metakv.Put(makeMissingParentKey(name), value)
}

// setChildTable makes one attempt to add childName to the list of parentName or to remove it, under the conditions of pending.
func (catalog *Catalog) setChildTable(ctx context.Context, pending change, parentName, childName *pb.TableName, isListed bool) error {
	parent, err := catalog.GetTableForChange(ctx, parentName.Database, parentName.Name)
	if err == nil {
		parent, err = catalog.waitForNamedTable(ctx, parent)
	}
	if err == nil && containsTable(parent.ChildTables, childName) != isListed {
		next := parent.CloneVT()
		next.ChildTables, pending.setsChildTables = setMembership(next.ChildTables, childName, isListed), true
		_, err = catalog.publishVersion(ctx, parent, next, pending)
	}
	if !errors.Is(err, ErrTableNotFound) {
		return err
	}
	childTables, err := catalog.readMissingParent(ctx, &pending, parentName)
	if err == nil && containsTable(childTables, childName) != isListed {
		pending.addCondition(metakv.RequireAbsent(makeNameKey(parentName.Database, parentName.Name)))
		_, _, err = catalog.commitOperations(ctx, pending.conditions, writeMissingParent(parentName, setMembership(childTables, childName, isListed)))
	}
	return err
}

// linkParent returns readRelatedTable of parentName once that lists childName and is not being replaced.
func (catalog *Catalog) linkParent(ctx context.Context, pending *change, parentName, childName *pb.TableName) (Table, error) {
	for {
		attempt := change{conditions: slices.Clone(pending.conditions)}
		parent, err := catalog.readRelatedTable(ctx, &attempt, parentName)
		childTables := parent.GetChildTables()
		if err == nil && parent.Table == nil {
			childTables, err = catalog.readMissingParent(ctx, &attempt, parentName)
		}
		if err != nil || containsTable(childTables, childName) && (!parent.GetIsOffline() || isHeldOffline(parent.Table)) {
			pending.conditions = attempt.conditions
			return parent, err
		}
		if err := catalog.setChildTable(ctx, change{}, parentName, childName, true); err != nil && !errors.Is(err, ErrConflict) {
			return Table{}, err
		}
	}
}

// republishOlderParent replaces a version that listed childName before its table had that name. A transaction under
// that version may have found no such table, and so holds no lease on it.
func (catalog *Catalog) republishOlderParent(ctx context.Context, parent Table, childName *pb.TableName) error {
	entry, err := catalog.store.Get(ctx, makeNameKey(childName.Database, childName.Name))
	if err == nil && containsTable(parent.GetChildTables(), childName) && parent.Revision < entry.ModRevision && !faults.IsDisabled(faults.ParentRepublication) {
		_, err = catalog.PrepareSwitch(ctx, parent)
	}
	return err
}

// WaitForParentWriters returns once every transaction that can still commit the removal of a parent row of child holds a lease on child.
func (catalog *Catalog) WaitForParentWriters(ctx context.Context, child *pb.Table) error {
	withoutKeys := child.CloneVT()
	withoutKeys.ForeignKeys = nil
	return catalog.PrepareForeignKeys(ctx, withoutKeys, child)
}

// UnlinkParents removes a table from the lists of those parents of formerKeys that it no longer references. It
// reports no error, because a name that remains only costs the parent's writers a lookup.
func (catalog *Catalog) UnlinkParents(ctx context.Context, childName *pb.TableName, formerKeys []*pb.ForeignKey) {
	for _, key := range formerKeys {
		attemptContext, cancel := catalog.runtime.WithTimeout(ctx, commitTimeout)
		var pending change
		if child, err := catalog.readRelatedTable(attemptContext, &pending, childName); err == nil && len(SelectForeignKeys(child.ListAllForeignKeys(), key.Parent)) == 0 {
			_ = catalog.setChildTable(attemptContext, pending, key.Parent, childName, false)
		}
		cancel()
	}
}

// ListChildTables returns the other tables that reference parent.
func (catalog *Catalog) ListChildTables(ctx context.Context, parent *pb.Table) ([]Table, error) {
	return catalog.readChildTables(ctx, &change{}, parent)
}

func (catalog *Catalog) readChildTables(ctx context.Context, pending *change, parent *pb.Table) (children []Table, _ error) {
	names := parent.GetChildTables()
	tables, reads := make([]Table, len(names)), make([]change, len(names))
	err := catalog.runInParallel(ctx, len(names), func(ctx context.Context, index int) (err error) {
		tables[index], err = catalog.readRelatedTable(ctx, &reads[index], names[index])
		return err
	})
	if err != nil {
		return nil, err
	}
	for index, child := range tables {
		for _, condition := range reads[index].conditions {
			pending.addCondition(condition)
		}
		if child.GetTableId() != parent.TableId && len(SelectForeignKeys(child.ListAllForeignKeys(), parent.GetTableName())) > 0 {
			children = append(children, child)
		}
	}
	return children, nil
}

type orphanPolicyKey struct{}

// WithOrphanPolicy lets the drops and truncations under the result remove the parent rows of other tables, and a new
// table lack its parents, if isAllowed is set.
func WithOrphanPolicy(ctx context.Context, isAllowed bool) context.Context {
	return context.WithValue(ctx, orphanPolicyKey{}, isAllowed)
}

func allowsOrphans(ctx context.Context) bool { return ctx.Value(orphanPolicyKey{}) == true }

// checkUnreferenced fails with code if a foreign key of a table outside dropped forbids the removal of all rows of parent by the statement verb.
func (catalog *Catalog) checkUnreferenced(ctx context.Context, pending *change, parent *pb.Table, dropped []Table, code sqlerror.Code, verb string) error {
	if allowsOrphans(ctx) {
		return nil
	}
	children, err := catalog.readChildTables(ctx, pending, parent)
	for _, child := range children {
		if !slices.ContainsFunc(dropped, func(table Table) bool { return table.TableId == child.TableId }) {
			return code.New("Cannot %s table '%s' referenced by a foreign key constraint '%s' on table '%s'.",
				verb, parent.Name, SelectForeignKeys(child.ListAllForeignKeys(), parent.GetTableName())[0].Name, child.Name)
		}
	}
	return err
}

// CheckDroppable returns the error with which a foreign key would fail DropTables.
func (catalog *Catalog) CheckDroppable(ctx context.Context, tables []Table) (err error) {
	for position := 0; position < len(tables) && err == nil; position++ {
		err = catalog.checkUnreferenced(ctx, &change{}, tables[position].Table, tables, sqlerror.ParentNotDropped, "drop")
	}
	return err
}
