package catalog

import (
	"context"
	"slices"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc/pb"
)

// Rename gives a table, which is a result of PrepareSwitch, its final name.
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
	pausedVersions := make([]Table, len(renames))
	for position, rename := range renames {
		if pausedVersions[position], err = catalog.pauseTable(ctx, &pending, rename.Table, pause); err != nil {
			catalog.cancelPauses(ctx, pausedVersions...)
			return err
		}
	}
	pending.activationTimestamp, err = catalog.cluster.GetTimestamp(ctx)
	for position := 1; position < len(renames) && err == nil; position++ {
		nextVersions[position].Version = pausedVersions[position].Version + 1
		err = catalog.addVersion(ctx, &pending, pausedVersions[position].Table, nextVersions[position], pending.activationTimestamp)
	}
	if err == nil {
		_, err = catalog.commitSwitch(ctx, pausedVersions[0], nextVersions[0], pending, pause)
	}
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
		next.Database, next.Name, nextVersions = rename.Database, rename.Name, append(nextVersions, next)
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
