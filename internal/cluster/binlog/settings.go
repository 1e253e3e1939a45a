package binlog

import (
	"context"
	"fmt"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// settingsKey holds the pb.BinlogSettings in etcd.
const settingsKey = "binlog/settings"

// ReadSettings returns empty settings if the binlog has never been enabled, and the condition that they have not changed.
func ReadSettings(ctx context.Context, metadata metakv.Store) (settings *pb.BinlogSettings, isUnchanged metakv.Condition, _ error) {
	entry, err := metadata.Get(ctx, settingsKey)
	if err != nil {
		return nil, isUnchanged, err
	}
	settings, isUnchanged = new(pb.BinlogSettings), metakv.RequireModifiedAt(settingsKey, entry.ModRevision)
	if err := settings.UnmarshalVT(entry.Value); err != nil {
		return nil, isUnchanged, fmt.Errorf("decode key=%q: %w", settingsKey, err)
	}
	if settings.KeyspaceId == 0 {
		return settings, isUnchanged, nil
	}
	// Every command that accepts a loss of rows, or an old copy of meta, advances this timestamp first.
	lossTimestamp, err := metakv.ReadLossTimestamp(ctx, metadata)
	if lossTimestamp > settings.StartTimestamp && !faults.IsDisabled(faults.BinlogLossCheck) {
		settings.Failure, settings.IsUnreliable = "an operator has accepted a loss of data since the log was enabled", true
	}
	return settings, isUnchanged, err
}

// PutSettings returns the operation that stores settings. The caller makes it conditional on the settings that it has read.
func PutSettings(settings *pb.BinlogSettings) metakv.Operation {
	stored := settings.CloneVT()
	stored.IsUnreliable = false
	value, _ := stored.MarshalVT() // The settings always encode.
	return metakv.Put(settingsKey, value)
}
