package meta

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/rpc/pb"
)

// maxRenameAttemptCount bounds the attempts of one AcceptOldDisk to rename a table.
const maxRenameAttemptCount = 5

// errRenameRefused means that the rename cannot succeed until the stores serve.
var errRenameRefused = errors.New("not renamed")

// renameIncompleteTable returns the table's new name, which is namePrefix unless that is in use.
func (leader *leader) renameIncompleteTable(ctx context.Context, tableID uint64, namePrefix string) (newName string, err error) {
	var pause catalog.Pause
	newName = namePrefix
	for attemptIndex := range maxRenameAttemptCount {
		switch err = leader.renameWithRelatedTables(ctx, tableID, newName, &pause); {
		case errors.Is(err, catalog.ErrTableExists):
			newName = fmt.Sprint(namePrefix, "_", attemptIndex+2)
		case !errors.Is(err, catalog.ErrConflict):
			if _, isFailure := errors.AsType[*pb.JobFailure](err); isFailure {
				err = fmt.Errorf("%w: %w", errRenameRefused, err)
			}
			return newName, err
		}
	}
	return newName, err
}

// renameWithRelatedTables makes one attempt. As in RENAME TABLE, a foreign key requires a switch of both its sides.
func (leader *leader) renameWithRelatedTables(ctx context.Context, tableID uint64, newName string, pause *catalog.Pause) error {
	table, err := leader.catalog.GetTableByID(ctx, tableID)
	if err != nil || table.Name == newName {
		return err
	}
	if len(table.ChildTables)+len(table.ListAllForeignKeys()) == 0 {
		_, err = leader.catalog.RenameTable(ctx, table, table.Database, newName)
		return err
	}
	related, err := leader.catalog.ListRelatedTables(ctx, table.Table)
	if err != nil {
		return err
	}
	var tables []catalog.Table
	for _, member := range append([]catalog.Table{table}, related...) {
		// A job has its own copy of the names, and needs the stores to end.
		if member.IsOffline || member.Change != nil && len(member.ListAllForeignKeys()) > 0 {
			return fmt.Errorf("%w: a job is changing %s", errRenameRefused, member.GetQualifiedName())
		}
		if !slices.ContainsFunc(tables, func(other catalog.Table) bool { return other.TableId == member.TableId }) {
			tables = append(tables, member)
		}
	}
	if tables, err = leader.catalog.PrepareSwitches(ctx, tables); err != nil {
		return err
	}
	renames := make([]catalog.Rename, len(tables))
	for position, member := range tables {
		renames[position] = catalog.Rename{Table: member, Database: member.Database, Name: member.Name}
	}
	renames[0].Name = newName
	return leader.catalog.RenameTables(ctx, renames, pause)
}
