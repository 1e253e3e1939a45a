package metakv

import (
	"context"
	"fmt"
	"strconv"

	"rangefill/internal/platform/concurrency"
)

// EncodeNumber returns the decimal form in which counters and timestamps are stored.
func EncodeNumber(number uint64) []byte {
	return strconv.AppendUint(nil, number, 10)
}

// DecodeNumber returns the decimal value of entry, or 0 if the key is missing.
func DecodeNumber(entry Entry) (uint64, error) {
	if !entry.Exists() {
		return 0, nil
	}
	number, err := strconv.ParseUint(string(entry.Value), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("decode etcd key %q: %w", entry.Key, err)
	}
	return number, nil
}

// GetNumber returns the number at key, or 0 if there is none.
func GetNumber(ctx context.Context, store Store, key string) (uint64, error) {
	entry, err := store.Get(ctx, key)
	if err != nil {
		return 0, err
	}
	return DecodeNumber(entry)
}

// AllocateIDs reserves [firstID, firstID + count) from the counter at key, retrying until ctx ends.
// Ids start at 1 and are never issued twice; a failure may leave a gap.
func AllocateIDs(ctx context.Context, runtime concurrency.Runtime, store Store, key string, count uint64) (firstID uint64, err error) {
	var backoff concurrency.Backoff
	for {
		entry, err := store.Get(ctx, key)
		if err != nil {
			return 0, err
		}
		lastID, err := DecodeNumber(entry)
		if err != nil {
			return 0, err
		}
		result, err := store.Commit(ctx, []Condition{RequireModifiedAt(key, entry.ModRevision)}, Put(key, EncodeNumber(lastID+count)))
		if err == nil && result.IsApplied {
			return lastID + 1, nil
		}
		if err := backoff.Wait(ctx, runtime); err != nil {
			return 0, fmt.Errorf("allocate %d ids from %q: %w", count, key, err)
		}
	}
}
