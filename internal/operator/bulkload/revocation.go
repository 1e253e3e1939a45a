package bulkload

import (
	"context"
	"errors"
	"fmt"

	"rangefill/internal/cluster/metakv"
)

// ErrLeaseEnded means that the load's keyspaces are dropped unless they were already published.
var ErrLeaseEnded = errors.New("the bulk load's lease has expired, or a command that accepts data loss has revoked it")

// RevokeAll ends the lease of every running load. None of them can publish afterwards, or keep a table offline.
func RevokeAll(ctx context.Context, store metakv.Store) error {
	claims, _, err := store.List(ctx, claimPrefix)
	if err != nil {
		return err
	}
	for _, claim := range claims {
		if err := store.RevokeLease(ctx, claim.Lease); err != nil {
			return fmt.Errorf("revoke the lease of %s: %w", claim.Key, err)
		}
	}
	return nil
}

// AnnotateError adds ErrLeaseEnded to the error of a load whose claim no longer exists. It must precede Close.
func (load *Load) AnnotateError(ctx context.Context, cause error) error {
	if cause == nil {
		return nil
	}
	ctx, cancel := load.meta.Runtime.WithTimeout(ctx, closeTimeout)
	defer cancel()
	if claim, err := load.meta.KV.Get(ctx, load.options.Claim.Key); err == nil && !claim.Exists() {
		return fmt.Errorf("%w: %w", ErrLeaseEnded, cause)
	}
	return cause
}
