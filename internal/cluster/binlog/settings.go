package binlog

import (
	"context"
	"fmt"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc/pb"
)

// settingsKey holds the pb.BinlogSettings in etcd.
const settingsKey = "binlog/settings"

// Settings are the stored settings, with the failure that other keys of etcd imply.
type Settings struct {
	*pb.BinlogSettings
	// IsUnchanged holds while the stored settings stay the same.
	IsUnchanged metakv.Condition
	// Protection is that of the job, as read after them. It is never created again, so one that exists has never been absent.
	Protection metakv.Entry
}

// ReadSettings returns empty settings if the binlog has never been enabled.
func ReadSettings(ctx context.Context, metadata metakv.Store) (Settings, error) {
	for {
		entry, err := metadata.Get(ctx, settingsKey)
		if err != nil {
			return Settings{}, err
		}
		settings := Settings{BinlogSettings: new(pb.BinlogSettings), IsUnchanged: metakv.RequireModifiedAt(settingsKey, entry.ModRevision)}
		if err := settings.UnmarshalVT(entry.Value); err != nil {
			return Settings{}, fmt.Errorf("decode key=%q: %w", settingsKey, err)
		}
		if settings.KeyspaceId == 0 {
			return settings, nil
		}
		if settings.Protection, err = metadata.Get(ctx, metakv.MakeProtectionKey(settings.JobId)); err != nil {
			return Settings{}, err
		}
		if !settings.Protection.Exists() && settings.Failure == "" {
			// The transaction that disables or fails the log deletes the protection too.
			if current, err := metadata.Get(ctx, settingsKey); err != nil {
				return Settings{}, err
			} else if current.ModRevision != entry.ModRevision {
				continue
			}
			settings.Failure = fmt.Sprintf("its recording has fallen more than max_lag=%s behind, so the stores have released the history that it needs", settings.GetMaxLag())
		}
		// Every command that accepts a loss of rows, or an old copy of meta, advances this timestamp first.
		lossTimestamp, err := metakv.ReadLossTimestamp(ctx, metadata)
		if lossTimestamp > settings.StartTimestamp {
			settings.Failure, settings.IsUnreliable = "an operator has accepted a loss of data since the log was enabled", true
		}
		return settings, err
	}
}

// GetMaxLag requires a binlog that is enabled.
func (settings Settings) GetMaxLag() time.Duration {
	return time.Duration(settings.Options.MaxLagSeconds) * time.Second
}

// GetRetention requires a binlog that is enabled.
func (settings Settings) GetRetention() time.Duration {
	return time.Duration(settings.Options.RetentionSeconds) * time.Second
}

// PutSettings returns the operation that stores settings. The caller makes it conditional on Settings.IsUnchanged.
func PutSettings(settings *pb.BinlogSettings) metakv.Operation {
	stored := settings.CloneVT()
	stored.IsUnreliable = false
	value, _ := stored.MarshalVT() // The settings always encode.
	return metakv.Put(settingsKey, value)
}
