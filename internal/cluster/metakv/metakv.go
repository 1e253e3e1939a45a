// Package metakv is the subset of etcd that the catalog, the queue and the stores use, and its
// implementation on the etcd client. Package metakvtest has one in memory.
//
// Invariants:
//   - Reads are linearizable and are retried until ctx ends.
//   - Commit is attempted once. After an error its outcome is unknown, and it may apply later.
//   - A lease does not expire within its TTL after a successful grant or renewal was sent.
package metakv

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// MaxOperationCount limits the conditions, and separately the operations, of a Commit whose work can be divided.
const MaxOperationCount = 1024

// MaxAtomicOperationCount limits those of any Commit. A change of a table needs up to four for each table that references it.
// A meta node of 23a1ea9f accepts only MaxOperationCount.
const MaxAtomicOperationCount = 16384

// MaxTransactionBytes limits the keys and values of one Commit.
const MaxTransactionBytes = 8 << 20

// ErrInvalidTransaction means that a Commit exceeds a limit or writes a key twice. It had no effect.
var ErrInvalidTransaction = errors.New("invalid etcd transaction")

// ErrLeaseNotFound means that a lease has expired or was revoked. A Commit that returns it had no effect.
var ErrLeaseNotFound = errors.New("etcd lease not found")

// ErrCompacted means that a watch's revision is no longer available; the caller lists again.
var ErrCompacted = errors.New("etcd revision compacted")

// LeaseID identifies a lease. 0 = none.
type LeaseID int64

// Entry is a key with its metadata. A missing or deleted key has CreateRevision 0.
type Entry struct {
	Key            string
	Value          []byte
	CreateRevision int64
	ModRevision    int64
	Lease          LeaseID
}

// Exists reports whether the key is present.
func (entry Entry) Exists() bool { return entry.CreateRevision != 0 }

// Condition requires that a key's create or modification revision equals Revision (0 = absent).
type Condition struct {
	Key              string
	Revision         int64
	IsCreateRevision bool
	// IsPrefix applies the condition to every key with the prefix Key.
	IsPrefix bool
}

// RequireAbsent holds if key does not exist.
func RequireAbsent(key string) Condition { return Condition{Key: key, IsCreateRevision: true} }

// RequireEmptyPrefix holds if no key has the prefix.
func RequireEmptyPrefix(prefix string) Condition {
	return Condition{Key: prefix, IsCreateRevision: true, IsPrefix: true}
}

// RequireCreatedAt holds if key exists since revision.
func RequireCreatedAt(key string, revision int64) Condition {
	return Condition{Key: key, Revision: revision, IsCreateRevision: true}
}

// RequireModifiedAt holds if key was last written at revision, or is absent and revision is 0.
func RequireModifiedAt(key string, revision int64) Condition {
	return Condition{Key: key, Revision: revision}
}

// Operation is a put or a delete.
type Operation struct {
	Key      string
	Value    []byte
	Lease    LeaseID
	IsDelete bool
	IsPrefix bool
}

// Put writes a key and detaches it from any lease.
func Put(key string, value []byte) Operation { return Operation{Key: key, Value: value} }

// PutWithLease writes a key that is deleted when lease ends.
func PutWithLease(key string, value []byte, lease LeaseID) Operation {
	return Operation{Key: key, Value: value, Lease: lease}
}

// Delete removes a key.
func Delete(key string) Operation { return Operation{Key: key, IsDelete: true} }

// DeletePrefix removes every key with the prefix.
func DeletePrefix(prefix string) Operation {
	return Operation{Key: prefix, IsDelete: true, IsPrefix: true}
}

// CommitResult is the outcome of a transaction.
type CommitResult struct {
	// IsApplied is false if a condition failed.
	IsApplied bool
	Revision  int64
}

// Store is a linearizable key-value store with leases and watches.
type Store interface {
	Get(ctx context.Context, key string) (Entry, error)
	// List returns the keys with the prefix in key order, all at the returned revision.
	List(ctx context.Context, prefix string) (entries []Entry, revision int64, err error)
	// ListPage returns the first limit keys with the prefix that follow afterKey, which may be empty.
	ListPage(ctx context.Context, prefix, afterKey string, limit int) ([]Entry, error)
	// Commit applies the operations atomically if all conditions hold.
	Commit(ctx context.Context, conditions []Condition, operations ...Operation) (CommitResult, error)
	// Watch calls onChange with the changes under prefix after afterRevision, in order and never
	// with part of a revision. It returns when ctx ends, the watch fails or onChange returns false.
	Watch(ctx context.Context, prefix string, afterRevision int64, onChange func(changes []Entry) bool) error
	GrantLease(ctx context.Context, ttl time.Duration) (LeaseID, error)
	// RenewLease restarts the lease's TTL, or returns ErrLeaseNotFound.
	RenewLease(ctx context.Context, lease LeaseID) error
	// RevokeLease deletes the lease's keys. It returns nil for a lease that has ended.
	RevokeLease(ctx context.Context, lease LeaseID) error
}

// ValidateTransaction applies etcd's rules, so that both implementations reject the same transactions.
func ValidateTransaction(conditions []Condition, operations []Operation) error {
	if len(conditions) > MaxAtomicOperationCount || len(operations) > MaxAtomicOperationCount {
		return fmt.Errorf("%w: %d conditions and %d operations (expected at most %d each)",
			ErrInvalidTransaction, len(conditions), len(operations), MaxAtomicOperationCount)
	}
	sizeBytes := 0
	for _, condition := range conditions {
		sizeBytes += len(condition.Key)
	}
	operationCounts := make(map[string]int, len(operations))
	var deletedPrefixes []string
	for _, operation := range operations {
		sizeBytes += len(operation.Key) + len(operation.Value)
		if operationCounts[operation.Key]++; operation.IsPrefix {
			deletedPrefixes = append(deletedPrefixes, operation.Key)
		}
	}
	for _, operation := range operations {
		isCovered := func(prefix string) bool { return strings.HasPrefix(operation.Key, prefix) }
		if !operation.IsDelete && (operationCounts[operation.Key] > 1 || slices.ContainsFunc(deletedPrefixes, isCovered)) {
			return fmt.Errorf("%w: key %q is put, and also put or deleted by another operation", ErrInvalidTransaction, operation.Key)
		}
	}
	if sizeBytes > MaxTransactionBytes {
		return fmt.Errorf("%w: %d bytes (expected at most %d)", ErrInvalidTransaction, sizeBytes, MaxTransactionBytes)
	}
	return nil
}
