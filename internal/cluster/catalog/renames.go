package catalog

import (
	"context"
	"slices"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc/pb"
)

// Rename gives a table, which is a result of PrepareSwitch, its final name. The results of ListRelatedTables need one too.
type Rename struct {
	Table          Table
	Database, Name string
}

// RenameTables renames distinct tables in one switch, so they may take each other's names. It fails
// with ErrConflict as SwitchTable does, with ErrDatabaseNotFound or with ErrTableExists.
func (catalog *Catalog) RenameTables(ctx context.Context, renames []Rename, pause *Pause) error {
	pending, nextVersions, err := catalog.prepareNames(ctx, renames)
	if err != nil {
		return err
	}
	var prepared []Table
	for _, rename := range renames {
		prepared = append(prepared, rename.Table)
	}
	_, err = catalog.attemptSwitch(ctx, prepared, pending, pause, func(_ *change, pausedVersions []Table) ([]*pb.Table, error) {
		for _, next := range nextVersions {
			followRenames(next, pausedVersions, nextVersions)
		}
		return nextVersions, nil
	})
	return err
}

// prepareNames returns the change of the names' keys. No gateway has a lease under a former name after a switch.
func (catalog *Catalog) prepareNames(ctx context.Context, renames []Rename) (pending change, nextVersions []*pb.Table, err error) {
	for _, rename := range renames {
		oldKey, newKey := makeNameKey(rename.Table.Database, rename.Table.Name), makeNameKey(rename.Database, rename.Name)
		if !slices.ContainsFunc(renames, func(other Rename) bool { return makeNameKey(other.Database, other.Name) == oldKey }) {
			for _, operation := range releaseName(oldKey) {
				// Two names may share a key under nameReleasePrefix.
				if !slices.ContainsFunc(pending.operations, func(other metakv.Operation) bool { return other.Key == operation.Key }) {
					pending.operations = append(pending.operations, operation)
				}
			}
		}
		next := rename.Table.CloneVT()
		setTableName(next, rename.Database, rename.Name)
		nextVersions = append(nextVersions, next)
		naming := change{operations: []metakv.Operation{metakv.Put(newKey, metakv.EncodeNumber(next.TableId))}}
		if holder := slices.IndexFunc(renames, func(other Rename) bool { return makeNameKey(other.Table.Database, other.Table.Name) == newKey }); holder >= 0 {
			next.Database = renames[holder].Table.Database
		} else if naming, err = catalog.prepareName(ctx, next); err != nil {
			return change{}, nil, err
		}
		pending.conditions, pending.operations = append(pending.conditions, naming.conditions...), append(pending.operations, naming.operations...)
	}
	return pending, nextVersions, nil
}
