package meta

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"rangefill/internal/cluster/catalog"
)

const (
	// maxRenameAttemptCount bounds the attempts of one AcceptOldDisk to rename a table.
	maxRenameAttemptCount = 5
	// incompleteTableTimeout bounds each wait for a related table, and is below the timeout of the command's request.
	incompleteTableTimeout = 3 * time.Second
)

// renameIncompleteTable returns the table's former and new name, once no transaction can use the former. The new one
// starts with namePrefix. It can be repeated, but only the leader that has renamed the table knows the former name.
func (leader *leader) renameIncompleteTable(ctx context.Context, tableID uint64, namePrefix string) (outcome string, _ error) {
	for newName, attemptIndex := namePrefix, 0; ; attemptIndex++ {
		table, err := leader.catalog.GetTableByID(ctx, tableID)
		if err != nil {
			return "", err
		}
		if table.HasNamePrefix(namePrefix) {
			outcome = table.GetQualifiedName()
			if formerName, isKnown := leader.incompleteTableNames.Load(tableID); isKnown {
				outcome = fmt.Sprint(formerName, " to ", table.Name)
			}
			return outcome, errors.Join(leader.catalog.RenameHistory(ctx, table), leader.catalog.WaitForOlderLeases(ctx, tableID, table.Version))
		}
		leader.incompleteTableNames.Store(tableID, table.GetQualifiedName())
		switch err = leader.renameWithRelatedTables(ctx, table, newName); {
		case err == nil:
		case attemptIndex >= maxRenameAttemptCount:
			return "", err
		case errors.Is(err, catalog.ErrTableExists):
			newName = fmt.Sprint(namePrefix, "_", attemptIndex+2)
		case !errors.Is(err, catalog.ErrConflict):
			return "", err
		}
	}
}

// waitUntilOnline needs neither the stores nor a worker. The command has cancelled the jobs, so the lease of a replacement ends.
func (leader *leader) waitUntilOnline(ctx context.Context, table catalog.Table) error {
	ctx, cancel := leader.runtime.WithTimeout(ctx, incompleteTableTimeout)
	defer cancel()
	err := leader.catalog.ReleaseTable(ctx, table.TableId)
	if err == nil {
		_, err = leader.catalog.WaitUntilOnline(ctx, table.TableId)
	}
	if err != nil && !errors.Is(err, catalog.ErrTableNotFound) {
		return fmt.Errorf("%w; repeat the command in 30 s", err)
	}
	return fmt.Errorf("%w: %s was offline", catalog.ErrConflict, table.GetQualifiedName())
}

// renameWithRelatedTables makes one attempt. The job of a pending change has its own copy of the names, but is cancelled.
func (leader *leader) renameWithRelatedTables(ctx context.Context, table catalog.Table, newName string) error {
	related, err := leader.catalog.ListRelatedTables(ctx, table.Table)
	if err != nil {
		return err
	}
	var tables []catalog.Table
	for _, member := range append([]catalog.Table{table}, related...) {
		if member.IsOffline {
			return leader.waitUntilOnline(ctx, member)
		}
		if !slices.ContainsFunc(tables, func(other catalog.Table) bool { return other.TableId == member.TableId }) {
			tables = append(tables, member)
		}
	}
	return leader.catalog.ForceRename(ctx, tables, newName)
}
