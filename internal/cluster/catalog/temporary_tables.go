package catalog

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc/pb"
)

const (
	// temporaryNamePrefix maps DATABASE/TABLE to the pb.TableName of a table that is dropped once its claimantPrefix key is absent.
	temporaryNamePrefix = "temporary-table-names/"
	claimantPrefix      = "temporary-table-claimants/"
)

var temporaryNamePattern = regexp.MustCompile(`^_rangefill_copy_[0-9a-f]{16}$`)

// MakeTemporaryName returns the name of a table that a statement fills before it gives the table its own.
func MakeTemporaryName(randomID uint64) string { return fmt.Sprintf("_rangefill_copy_%016x", randomID) }

// IsTemporaryName recognizes a result of MakeTemporaryName.
func IsTemporaryName(name string) bool { return temporaryNamePattern.MatchString(name) }

// IsUnfinishedCopy reports whether a statement was filling a past version of a table. A copy that the acceptance of an old meta has
// kept has such a name too, and no claim.
func (catalog *Catalog) IsUnfinishedCopy(ctx context.Context, version *pb.Table) (bool, error) {
	if !IsTemporaryName(version.Name) {
		return false, nil
	}
	claim, err := catalog.store.Get(ctx, temporaryNamePrefix+escapeName(version.Database)+"/"+escapeName(version.Name))
	if err != nil || claim.Exists() {
		return true, err
	}
	// A claim is deleted only after its table has lost the name.
	if _, err = catalog.GetTable(ctx, version.Database, version.Name); errors.Is(err, ErrTableNotFound) || errors.Is(err, ErrDatabaseNotFound) {
		return true, nil
	}
	return false, err
}

// ClaimTemporaryName makes the gateways drop the table that has a name after endClaim, or after the death of this process.
// The name must be random, so that no other table ever has it.
func (catalog *Catalog) ClaimTemporaryName(ctx context.Context, database, name string) (endClaim func(), _ error) {
	session, err := metakv.NewSession(context.WithoutCancel(ctx), catalog.runtime, catalog.store, sessionTTL)
	if err != nil {
		return nil, err
	}
	endClaim = func() {
		closeContext, cancel := catalog.runtime.WithTimeout(context.WithoutCancel(ctx), commitTimeout)
		defer cancel()
		// If this fails, the lease expires.
		_ = session.Close(closeContext)
	}
	suffix := escapeName(database) + "/" + escapeName(name)
	value, _ := (&pb.TableName{Database: database, Name: name}).MarshalVT() // A TableName always encodes.
	if _, _, err := catalog.commitOperations(ctx, nil, metakv.Put(temporaryNamePrefix+suffix, value), metakv.PutWithLease(claimantPrefix+suffix, nil, session.GetLease())); err != nil {
		endClaim()
		return nil, err
	}
	return endClaim, nil
}

// dropTemporaryTables drops the tables whose claims have ended. A drop is conditional on the name, so it spares a table that its claimant has renamed.
func (catalog *Catalog) dropTemporaryTables(ctx context.Context) error {
	entries, _, err := catalog.store.List(ctx, temporaryNamePrefix)
	for _, entry := range entries {
		err = errors.Join(err, catalog.dropTemporaryTable(ctx, entry))
	}
	return err
}

func (catalog *Catalog) dropTemporaryTable(ctx context.Context, entry metakv.Entry) error {
	// A table lock must not delay the other recoveries.
	ctx, cancel := catalog.runtime.WithTimeout(ctx, sessionTTL)
	defer cancel()
	if claimant, err := catalog.store.Get(ctx, claimantPrefix+strings.TrimPrefix(entry.Key, temporaryNamePrefix)); err != nil || claimant.Exists() {
		return err
	}
	name := new(pb.TableName)
	if err := name.UnmarshalVT(entry.Value); err != nil {
		return fmt.Errorf("decode %s: %w", entry.Key, err)
	}
	if err := catalog.DropTable(ctx, name.Database, name.Name); err != nil && !errors.Is(err, ErrTableNotFound) {
		return err
	}
	_, _, err := catalog.commitOperations(ctx, nil, metakv.Delete(entry.Key))
	return err
}
