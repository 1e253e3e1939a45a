package metakv

import "context"

// ReadLossTimestamp returns the value of LossTimestampKey, or 0.
func ReadLossTimestamp(ctx context.Context, store Store) (uint64, error) {
	entries, _, err := store.List(ctx, LossTimestampKey)
	if err != nil || len(entries) == 0 {
		return 0, err
	}
	return DecodeNumber(entries[0])
}
