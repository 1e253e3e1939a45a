package catalog

// The name of a foreign key is unique in its database, and that of a CHECK in its table.

import (
	"context"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
)

// constraintClaimPrefix holds constraintClaimKeyCount keys without values, by the hash of a database's name.
// The transaction that gives a foreign key of that database a new name rewrites one.
const (
	constraintClaimPrefix   = "constraint-name-claims/"
	constraintClaimKeyCount = 4096
)

func makeConstraintClaimKey(database string) string {
	return fmt.Sprint(constraintClaimPrefix, crc32.ChecksumIEEE([]byte(escapeName(database)))%constraintClaimKeyCount)
}

// setTableName renames next. As in MySQL, the generated names of its constraints follow, also in the target of its change.
func setTableName(next *pb.Table, database, name string) {
	isChangeValid := next.Change != nil && next.Change.SourceHash == Table{Table: next}.HashDefinition()
	followTable := func(constraintName, infix string) string {
		if suffix, isGenerated := strings.CutPrefix(constraintName, next.Name+infix); isGenerated {
			return pb.MakeConstraintName(name, infix, suffix)
		}
		return constraintName
	}
	for _, key := range next.ListAllForeignKeys() {
		key.Name = followTable(key.Name, pb.ForeignKeyNameInfix)
	}
	checks := slices.Concat(next.Checks, next.Change.GetTarget().GetChecks())
	// Format 6 could leave a table with names of another one. A name that such a constraint has or would take is not adopted.
	holderByName := map[string]*pb.Check{}
	for _, check := range checks {
		holderByName[strings.ToUpper(check.Name)] = check.CloneVT()
	}
	for _, check := range checks {
		newName := followTable(check.Name, pb.CheckNameInfix)
		if holder := holderByName[strings.ToUpper(newName)]; holder == nil || holder.Name == check.Name || holder.HasMysqlName && check.HasMysqlName {
			holderByName[strings.ToUpper(newName)], check.Name = check.CloneVT(), newName
		}
	}
	if next.Database, next.Name = database, name; isChangeValid {
		next.Change.SourceHash = Table{Table: next}.HashDefinition()
	}
}

func countNamedKeys(foreignKeys []*pb.ForeignKey, name string) (keyCount int) {
	for _, key := range foreignKeys {
		if strings.EqualFold(key.Name, name) {
			keyCount++
		}
	}
	return keyCount
}

// listNewlyNamedKeys returns the foreign keys of next with a name that current did not have in that database, or had less often.
func (version versionChange) listNewlyNamedKeys() []*pb.ForeignKey {
	current, next := version.current, version.next
	return slices.DeleteFunc(next.ListAllForeignKeys(), func(key *pb.ForeignKey) bool {
		return IsSameName(current.GetDatabase(), next.Database) &&
			countNamedKeys(current.ListAllForeignKeys(), key.Name) >= max(countNamedKeys(next.ForeignKeys, key.Name), 1)
	})
}

// checkRenamedChecks fails if setTableName has given two CHECK constraints one name.
func (version versionChange) checkRenamedChecks() error {
	if version.current == nil || version.current.Name == version.next.Name {
		return nil
	}
	for _, checks := range [][]*pb.Check{version.next.Checks, version.next.Change.GetTarget().GetChecks()} {
		for position, check := range checks {
			if check.HasMysqlName && slices.ContainsFunc(checks[:position], func(other *pb.Check) bool { return strings.EqualFold(other.Name, check.Name) }) {
				return convertToFailure(sqlerror.DuplicateCheckName.New("Duplicate check constraint name '%s'", check.Name))
			}
		}
	}
	return nil
}

// claimForeignKeyNames fails unless the new names in versions are unused, and makes pending conditional on that.
func (catalog *Catalog) claimForeignKeyNames(ctx context.Context, pending *change, versions []versionChange) error {
	var nextVersions []*pb.Table
	var claimKeys []string
	for _, version := range versions {
		if err := version.checkRenamedChecks(); err != nil {
			return err
		}
		nextVersions = append(nextVersions, version.next)
		if key := makeConstraintClaimKey(version.next.Database); len(version.listNewlyNamedKeys()) > 0 && !slices.Contains(claimKeys, key) {
			claimKeys = append(claimKeys, key)
		}
	}
	if len(claimKeys) == 0 {
		return nil
	}
	// A claim that the list of tables lacks changes one of these keys after it was read.
	for _, key := range claimKeys {
		claim, err := catalog.store.Get(ctx, key)
		if err != nil {
			return err
		}
		pending.addCondition(metakv.RequireModifiedAt(key, claim.ModRevision))
		pending.operations = append(pending.operations, metakv.Put(key, nil))
	}
	stored, err := catalog.ListTables(ctx, "")
	tables := slices.Clone(nextVersions)
	for _, table := range stored {
		if !slices.ContainsFunc(nextVersions, func(next *pb.Table) bool { return next.TableId == table.TableId }) {
			tables = append(tables, table.Table)
		}
	}
	for position := 0; position < len(versions) && err == nil; position++ {
		err = checkUnusedNames(versions[position].next, versions[position].listNewlyNamedKeys(), tables)
	}
	return err
}

// CheckForeignKeyNames returns the error with which a name of added, which belong to table, would fail its publication.
func (catalog *Catalog) CheckForeignKeyNames(ctx context.Context, table *pb.Table, added []*pb.ForeignKey) error {
	stored, err := catalog.ListTables(ctx, table.Database)
	if err != nil {
		return err
	}
	var tables []*pb.Table
	for _, sibling := range stored {
		tables = append(tables, sibling.Table)
	}
	return checkUnusedNames(table, added, tables)
}

func checkUnusedNames(table *pb.Table, added []*pb.ForeignKey, tables []*pb.Table) error {
	for _, key := range added {
		if countNamedKeys(table.ForeignKeys, key.Name) > 1 || slices.ContainsFunc(tables, func(other *pb.Table) bool {
			return IsSameName(other.Database, table.Database) && !IsSameName(other.Name, table.Name) && countNamedKeys(other.ListAllForeignKeys(), key.Name) > 0
		}) {
			return convertToFailure(sqlerror.DuplicateForeignKeyName.New("Duplicate foreign key constraint name '%s'", key.Name))
		}
	}
	return nil
}
