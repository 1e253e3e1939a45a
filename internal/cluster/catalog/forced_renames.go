package catalog

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"rangefill/internal/cluster/metakv"
)

// incompletePrefix maps a keyspace of rows to the name that ForceRename or RenameIncompleteHistory gave its table. The key outlives the table, as readers may.
const incompletePrefix = catalogPrefix + "incomplete-keyspaces/"

func makeIncompleteKey(keyspaceID uint32) string {
	return makeIDKey(incompletePrefix, uint64(keyspaceID))
}

// ForceRename gives the first of tables the name, and publishes the others, which are its distinct related tables, with it. Unlike
// RenameTables, it waits for no open transaction and no table lock. One that commits before the older leases end can therefore
// miss a foreign key of that table, so only an accepted loss of its rows may use it. It fails with ErrConflict or ErrTableExists.
func (catalog *Catalog) ForceRename(ctx context.Context, tables []Table, name string) error {
	renames := make([]Rename, len(tables))
	for position, table := range tables {
		renames[position] = Rename{Table: table, Database: table.Database, Name: table.Name}
	}
	renames[0].Name = name
	pending, nextVersions, err := catalog.prepareNames(ctx, renames)
	if err != nil {
		return err
	}
	renamed := tables[0]
	pending.isRepair = true
	pending.operations = append(pending.operations, metakv.Put(makeFormerNameKey(renamed.Database, renamed.Name), fmt.Append(nil, renamed.TableId, renamed.Version+1)),
		metakv.Put(makeIncompleteKey(renamed.KeyspaceId), []byte(name)))
	for position, next := range nextVersions {
		current := tables[position]
		if err := catalog.EndRetention(ctx, current.TableId); err != nil {
			return err
		}
		followRenames(next, tables, nextVersions)
		next.Version, next.IsPaused = current.Version+1, false
		if pending.conditions = append(pending.conditions, current.RequireCurrent()); position > 0 {
			pending.otherVersions = append(pending.otherVersions, versionChange{current.Table, next})
		}
	}
	if _, err := catalog.waitForWriters(ctx, tables); err != nil {
		return err
	}
	_, err = catalog.commitVersion(ctx, renamed.Table, nextVersions[0], pending)
	return err
}

// RenameHistory gives table's name to its former versions with the same rows, so that no past snapshot has those under another one.
func (catalog *Catalog) RenameHistory(ctx context.Context, table Table) error {
	history, err := catalog.listHistoryWithPrefix(ctx, makeIDKey(historyPrefix, table.TableId)+"/")
	for _, former := range history {
		if err != nil || former.Table.KeyspaceId != table.KeyspaceId || IsSameTable(former.Table.GetTableName(), table.GetTableName()) {
			continue
		}
		err = catalog.renameFormerTable(ctx, former, table.Database, table.Name)
	}
	return err
}

// renameFormerTable has no effect if the record has been pruned or written since it was read.
func (catalog *Catalog) renameFormerTable(ctx context.Context, former formerTable, database, name string, operations ...metakv.Operation) error {
	key := makeHistoryKey(former.Table)
	former.Table.Database, former.Table.Name = database, name
	value, _ := former.MarshalVT() // A FormerTable always encodes.
	_, _, err := catalog.commitOperations(ctx, []metakv.Condition{metakv.RequireModifiedAt(key, former.revision)}, append(operations, metakv.Put(key, value))...)
	return err
}

// RenameIncompleteHistory gives MakeIncompleteName to the former versions whose rows are in one of keyspaceIDs, and fails their open readers.
// It returns the former and the new name of each such table, or only the new one after an earlier call.
func (catalog *Catalog) RenameIncompleteHistory(ctx context.Context, keyspaceIDs []uint32) (outcomes []string, _ error) {
	outcomeByID := map[uint64]string{}
	// The last iteration confirms that every rename had an effect.
	for hasRenamed := len(keyspaceIDs) > 0; hasRenamed; {
		history, err := catalog.listHistory(ctx)
		if hasRenamed = false; err != nil {
			return nil, err
		}
		for _, former := range history {
			table, name := Table{Table: former.Table}, MakeIncompleteName(former.Table.TableId)
			switch {
			case !slices.Contains(keyspaceIDs, table.KeyspaceId):
			case table.HasNamePrefix(name):
				outcomeByID[table.TableId] = cmp.Or(outcomeByID[table.TableId], table.GetQualifiedName())
			default:
				outcomeByID[table.TableId], hasRenamed = fmt.Sprint(table.GetQualifiedName(), " to ", name), true
				if err := catalog.renameFormerTable(ctx, former, table.Database, name, metakv.Put(makeIncompleteKey(table.KeyspaceId), []byte(name))); err != nil {
					return nil, err
				}
			}
		}
	}
	return slices.Sorted(maps.Values(outcomeByID)), nil
}

// MakeIncompleteName returns the start of the name that a table gets once it has lost the rows of the job that filled it.
func MakeIncompleteName(tableID uint64) string { return fmt.Sprint("incomplete_", tableID) }

// HasNamePrefix reports whether the table's name is prefix, or continues it with an underscore.
func (table Table) HasNamePrefix(prefix string) bool {
	return strings.HasPrefix(table.Name+"_", prefix+"_")
}
