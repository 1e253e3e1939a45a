package metakv

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"rangefill/internal/platform/concurrency"
)

// ErrFenced means that another ExclusiveWriter has acquired the key.
var ErrFenced = errors.New("another writer has taken over")

// ExclusiveWriter commits transactions exactly once and in order, until another writer acquires its
// key. Each transaction compares and swaps the key, so a delayed attempt cannot apply later, and
// reading the key resolves an unknown outcome.
type ExclusiveWriter struct {
	runtime concurrency.Runtime
	store   Store
	key     string
	token   []byte

	revision    int64
	commitCount uint64
}

// AcquireExclusiveWriter fences all earlier writers of key.
func AcquireExclusiveWriter(ctx context.Context, runtime concurrency.Runtime, store Store, key string) (*ExclusiveWriter, error) {
	for {
		entry, err := store.Get(ctx, key)
		if err != nil {
			return nil, err
		}
		writer := &ExclusiveWriter{
			runtime: runtime, store: store, key: key, revision: entry.ModRevision,
			token: fmt.Appendf(nil, "%016x/", runtime.Uint64()),
		}
		if err := writer.Commit(ctx); !errors.Is(err, ErrFenced) {
			return writer, err
		}
	}
}

// IsOwner reports whether value, read from the writer's key, was written by this writer. It is safe
// for concurrent use.
func (writer *ExclusiveWriter) IsOwner(value []byte) bool {
	return bytes.HasPrefix(value, writer.token)
}

// GetRevision returns the revision of the last Commit.
func (writer *ExclusiveWriter) GetRevision() int64 { return writer.revision }

// Commit retries until the operations are applied, the writer is fenced or ctx ends. Calls must not
// overlap, and the writer must not be used after an error.
func (writer *ExclusiveWriter) Commit(ctx context.Context, operations ...Operation) error {
	writer.commitCount++
	value := fmt.Appendf(nil, "%s%d", writer.token, writer.commitCount)
	operations = append([]Operation{Put(writer.key, value)}, operations...)
	for backoff := (concurrency.Backoff{}); ; {
		result, err := writer.store.Commit(ctx, []Condition{RequireModifiedAt(writer.key, writer.revision)}, operations...)
		if err == nil && result.IsApplied {
			writer.revision = result.Revision
			return nil
		}
		if errors.Is(err, ErrInvalidTransaction) {
			return err
		}
		entry, err := writer.store.Get(ctx, writer.key)
		switch {
		case err != nil:
			return err
		case bytes.Equal(entry.Value, value):
			writer.revision = entry.ModRevision
			return nil
		case entry.ModRevision != writer.revision:
			return fmt.Errorf("write etcd key %q: %w", writer.key, ErrFenced)
		}
		if err := backoff.Wait(ctx, writer.runtime); err != nil {
			return err
		}
	}
}
