package catalog

// Every publication checks the foreign keys of its tables against the other side, and is conditional on that side's version.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
)

// versionChange replaces current, which is nil for a new table, with next.
type versionChange struct{ current, next *pb.Table }

func (version versionChange) hasNewName() bool {
	return !IsSameTable(version.current.GetTableName(), version.next.GetTableName())
}

// mayAffectForeignKeys is false for the steps of a job between its first and its last, and for its rollback.
func (version versionChange) mayAffectForeignKeys() bool {
	current, next := version.current, version.next
	return version.hasNewName() || current.SwitchTimestamp != next.SwitchTimestamp || current.Change == nil && next.Change != nil ||
		!slices.EqualFunc(current.ForeignKeys, next.ForeignKeys, (*pb.ForeignKey).EqualVT) ||
		slices.ContainsFunc(current.Indexes, func(index *pb.Index) bool {
			return hasPublicIndex(current, index.KeyspaceId) && !hasPublicIndex(next, index.KeyspaceId)
		})
}

// PrepareForeignKeys does the checks and the waits of the publication of next in advance. current is nil for a new table.
// A violated rule is a *pb.JobFailure with MySQL's error code.
func (catalog *Catalog) PrepareForeignKeys(ctx context.Context, current, next *pb.Table) error {
	return catalog.linkVersions(ctx, &change{}, []versionChange{{current, next.CloneVT()}})
}

// linker prepares the versions of one etcd transaction. If there are several, all are new, paused or dropped, or it is a repair.
type linker struct {
	catalog  *Catalog
	pending  *change
	versions []versionChange
}

// linkVersions sets the ChildTables of the next versions, and checks their foreign keys in both directions.
func (catalog *Catalog) linkVersions(ctx context.Context, pending *change, versions []versionChange) error {
	linker := linker{catalog, pending, versions}
	for _, version := range versions {
		if err := linker.inheritChildTables(ctx, version); err != nil {
			return err
		}
	}
	for _, runStep := range []func(context.Context, versionChange) error{linker.checkRename, linker.checkChildren, linker.linkParents} {
		for _, version := range versions {
			if !version.mayAffectForeignKeys() {
				continue
			}
			if err := runStep(ctx, version); err != nil {
				return err
			}
		}
	}
	return nil
}

func (linker linker) includesTable(table Table) bool {
	return slices.ContainsFunc(linker.versions, func(version versionChange) bool { return version.next.TableId == table.TableId })
}

func (linker linker) inheritChildTables(ctx context.Context, version versionChange) error {
	next := version.next
	if version.current != nil && !linker.pending.setsChildTables {
		next.ChildTables = version.current.ChildTables
	}
	for _, other := range linker.versions {
		if len(next.ChildTables) > 0 && other.hasNewName() {
			next.ChildTables = setMembership(next.ChildTables, other.current.GetTableName(), false)
		}
	}
	if !version.hasNewName() {
		return nil
	}
	adopted, err := linker.catalog.readMissingParent(ctx, linker.pending, next.GetTableName())
	for _, name := range adopted {
		next.ChildTables = setMembership(next.ChildTables, name, true)
	}
	if len(adopted) > 0 {
		linker.pending.operations = append(linker.pending.operations, writeMissingParent(next.GetTableName(), nil))
	}
	return err
}

// checkRename requires a switch of all related tables, because a transaction could otherwise miss a table under both its names.
func (linker linker) checkRename(ctx context.Context, version versionChange) error {
	if version.current == nil || !version.hasNewName() || len(version.next.ChildTables)+len(version.next.ListAllForeignKeys()) == 0 {
		return nil
	}
	related, err := linker.catalog.readRelatedTables(ctx, linker.pending, version.current)
	if err == nil && (!linker.pending.isSwitch && !linker.pending.isRepair || len(slices.DeleteFunc(related, linker.includesTable)) > 0) {
		return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_OUTDATED_DEFINITION, "the rename of %s omits a table that a foreign key relates to it", version.current.Name)
	}
	return err
}

// ListRelatedTables returns the children and the existing parents of a table. It may repeat one.
func (catalog *Catalog) ListRelatedTables(ctx context.Context, table *pb.Table) ([]Table, error) {
	return catalog.readRelatedTables(ctx, &change{}, table)
}

func (catalog *Catalog) readRelatedTables(ctx context.Context, pending *change, table *pb.Table) ([]Table, error) {
	related, err := catalog.readChildTables(ctx, pending, table)
	for _, key := range table.ListAllForeignKeys() {
		parent, parentError := catalog.readRelatedTable(ctx, pending, key.Parent)
		if err = cmp.Or(err, parentError); parent.Table != nil {
			related = append(related, parent)
		}
	}
	return related, err
}

// checkChildren leaves the children in the transaction to linkParents.
func (linker linker) checkChildren(ctx context.Context, version versionChange) error {
	if linker.pending.isRepair {
		return nil
	}
	tableChange := version.next.Change
	if switched := linker.pending.tableChange; switched.GetTarget().GetTableId() == version.next.TableId {
		tableChange = switched
	}
	children, err := linker.catalog.readChildTables(ctx, linker.pending, version.next)
	for _, child := range slices.DeleteFunc(children, linker.includesTable) {
		columnError := checkReferencedColumns(child.Table, version.current, tableChange)
		definitionError := checkDefinitions(child.Table, version.next.GetTableName(), version.next, !version.hasNewName())
		if failure, isFailure := errors.AsType[*pb.JobFailure](definitionError); isFailure && failure.ErrorCode == uint32(sqlerror.IncompatibleForeignKey) {
			// MySQL reports the type before the values.
			columnError = nil
		}
		err = cmp.Or(err, columnError, definitionError)
	}
	return err
}

func (linker linker) linkParents(ctx context.Context, version versionChange) error {
	var linked []*pb.TableName
	for _, key := range version.next.ListAllForeignKeys() {
		if containsTable(linked, key.Parent) {
			continue
		}
		linked = append(linked, key.Parent)
		hasNewKey := slices.ContainsFunc(SelectForeignKeys(version.next.ListAllForeignKeys(), key.Parent), func(key *pb.ForeignKey) bool {
			return key.NeedsValidation || !slices.ContainsFunc(SelectForeignKeys(version.current.ListAllForeignKeys(), key.Parent), func(existing *pb.ForeignKey) bool {
				return slices.Equal(existing.ParentColumnNames, key.ParentColumnNames)
			})
		})
		if err := linker.linkParent(ctx, version, key.Parent, hasNewKey); err != nil {
			return err
		}
	}
	return nil
}

func (linker linker) linkParent(ctx context.Context, version versionChange, parentName *pb.TableName, hasNewKey bool) error {
	child := version.next
	for _, parent := range linker.versions {
		if !IsSameTable(parent.next.GetTableName(), parentName) {
			continue
		}
		if parent.next != child {
			parent.next.ChildTables = setMembership(parent.next.ChildTables, child.GetTableName(), true)
		}
		if linker.pending.isRepair {
			return nil
		}
		return checkDefinitions(child, parentName, parent.next, !hasNewKey)
	}
	checkParent := func(parent Table, err error) error {
		if err != nil || linker.pending.isRepair {
			return err
		}
		// For an existing table, the validation requires the parent.
		if parent.Table == nil && version.current == nil && !allowsOrphans(ctx) {
			return convertToFailure(sqlerror.MissingParentTable.New("Failed to open the referenced table '%s'", parentName.Name))
		}
		return cmp.Or(checkDefinitions(child, parentName, parent.Table, !hasNewKey), checkReferencedColumns(child, parent.Table, parent.GetChange()))
	}
	// An invalid constraint must not change the parent.
	parent, err := linker.catalog.readRelatedTable(ctx, &change{}, parentName)
	if err = checkParent(parent, err); err == nil && hasNewKey {
		err = linker.catalog.republishOlderParent(ctx, parent, child.GetTableName())
	}
	if err != nil {
		return err
	}
	parent, err = linker.catalog.linkParent(ctx, linker.pending, parentName, child.GetTableName())
	if err := checkParent(parent, err); err != nil || parent.Table == nil || !hasNewKey || faults.IsDisabled(faults.ParentLeaseWait) {
		return err
	}
	_, err = linker.catalog.waitForWriters(ctx, []Table{parent})
	return err
}

// convertToFailure makes a violated rule roll a job back.
func convertToFailure(cause error) error {
	code, message := rowcodec.DescribeError(cause)
	failure := pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_FOREIGN_KEY, "%s", message)
	failure.ErrorCode = uint32(code)
	return failure
}

// listDefinitions returns the codec of a table, and that of the target of its change. table may be nil.
func listDefinitions(table *pb.Table) ([]*rowcodec.Table, error) {
	if table == nil {
		return nil, nil
	}
	current, err := rowcodec.NewTable(table)
	if err != nil || table.Change == nil {
		return []*rowcodec.Table{current}, err
	}
	target, err := rowcodec.NewCompletedTarget(table)
	return []*rowcodec.Table{current, target}, err
}

// checkDefinitions checks the foreign keys from child to parentName for every outcome of the tables' changes. parent is nil if it is missing.
func checkDefinitions(child *pb.Table, parentName *pb.TableName, parent *pb.Table, hadParentKeys bool) error {
	childDefinitions, childError := listDefinitions(child)
	parentDefinitions, parentError := listDefinitions(parent)
	if err := cmp.Or(childError, parentError); err != nil {
		return convertToFailure(err)
	}
	for _, definition := range childDefinitions {
		if child == parent {
			parentDefinitions = []*rowcodec.Table{definition}
		}
		for _, key := range SelectForeignKeys(definition.Descriptor.ForeignKeys, parentName) {
			if err := checkForeignKey(key, definition, parentDefinitions, hadParentKeys); err != nil {
				return convertToFailure(err)
			}
		}
	}
	return nil
}

func checkForeignKey(key *pb.ForeignKey, child *rowcodec.Table, parents []*rowcodec.Table, hadParentKey bool) error {
	if child.FindLookup(key.ColumnNames, false) == nil {
		return rowcodec.MakeMissingIndexError(child.Descriptor, key)
	}
	for _, parent := range parents {
		if _, err := rowcodec.NewForeignKey(key, child, parent); err != nil {
			if code, _ := rowcodec.DescribeError(err); code == sqlerror.MissingParentKey && hadParentKey {
				return sqlerror.IndexNeededByForeignKey.New("Cannot drop the unique key of table '%s' on (%s): needed in the foreign key constraint '%s' of table '%s'",
					key.Parent.Name, strings.Join(key.ParentColumnNames, ", "), key.Name, child.Descriptor.Name)
			}
			return err
		}
	}
	return nil
}

// checkReferencedColumns fails unless tableChange, which may be nil, keeps the values and the names of the columns of parent that child references.
func checkReferencedColumns(child, parent *pb.Table, tableChange *pb.TableChange) error {
	if tableChange == nil {
		return nil
	}
	followed, err := FollowParentChange(child, parent, tableChange)
	if err == nil && !followed.EqualVT(child) {
		return convertToFailure(sqlerror.NewNotSupported("renaming a column that table %s references in a statement that reads the rows; use separate statements", child.Name))
	}
	return err
}

// FollowParentChange returns a copy of child that references the columns of parent by their names after tableChange. It fails
// if one of them is dropped or gets other values.
func FollowParentChange(child, parent *pb.Table, tableChange *pb.TableChange) (*pb.Table, error) {
	child, parent = child.CloneVT(), parent.CloneVT()
	parent.Change = tableChange
	conversion, err := rowcodec.NewConversion(parent)
	if err != nil {
		return nil, convertToFailure(err)
	}
	for _, key := range SelectForeignKeys(child.ListAllForeignKeys(), parent.GetTableName()) {
		for position, name := range key.ParentColumnNames {
			switch successor, keepsFields := conversion.FindSuccessor(name); {
			case successor == nil:
				err = sqlerror.ReferencedColumnNotDropped.New("Cannot drop column '%s': needed in a foreign key constraint '%s' of table '%s'", name, key.Name, child.Name)
			case !keepsFields:
				err = sqlerror.ReferencedColumnNotChanged.New("Cannot change column '%s': used in a foreign key constraint '%s' of table '%s.%s'", name, key.Name, child.Database, child.Name)
			case !strings.EqualFold(successor.Name, name):
				key.ParentColumnNames[position] = successor.Name
			}
			if err != nil {
				return nil, convertToFailure(err)
			}
		}
	}
	return child, nil
}

// followRenames makes the foreign keys of next follow their parents.
func followRenames(next *pb.Table, formerVersions []Table, nextVersions []*pb.Table) {
	for _, key := range next.ListAllForeignKeys() {
		if position := slices.IndexFunc(formerVersions, func(former Table) bool { return IsSameTable(former.GetTableName(), key.Parent) }); position >= 0 {
			key.Parent = nextVersions[position].GetTableName()
		}
	}
}
