package queue

import (
	"context"
	"math"
	"slices"
	"strconv"
	"strings"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/bulklimit"
)

// Settings lists the cluster-wide limits of jobs, which SET GLOBAL changes.
var Settings = append([]bulklimit.Definition{{Name: RowLimitSetting, Max: math.MaxInt64}}, bulklimit.Definitions[:]...)

// FindSetting returns the element of Settings with the name in any letter case, or nil.
func FindSetting(name string) *bulklimit.Definition {
	if index := slices.IndexFunc(Settings, func(setting bulklimit.Definition) bool { return strings.EqualFold(setting.Name, name) }); index >= 0 {
		return &Settings[index]
	}
	return nil
}

// ReadSettings returns the value of each of Settings by name.
func (client *Client) ReadSettings(ctx context.Context) (map[string]uint64, error) {
	entries, _, err := client.store.List(ctx, metakv.SettingPrefix)
	if err != nil {
		return nil, err
	}
	texts, values := map[string]string{}, map[string]uint64{}
	for _, entry := range entries {
		texts[strings.TrimPrefix(entry.Key, metakv.SettingPrefix)] = string(entry.Value)
	}
	for _, setting := range Settings {
		values[setting.Name] = setting.ParseValue(texts[setting.Name])
	}
	return values, nil
}

// WriteSetting durably changes one of Settings. Running jobs follow it at once.
func (client *Client) WriteSetting(ctx context.Context, name string, value uint64) error {
	key := metakv.SettingPrefix + name
	entry, err := client.store.Get(ctx, key)
	if err != nil {
		return err
	}
	// If the condition fails, either an earlier attempt was applied or a concurrent call overwrites this one.
	_, err = CommitUntilKnown(ctx, client.runtime, client.store,
		[]metakv.Condition{metakv.RequireModifiedAt(key, entry.ModRevision)}, metakv.Put(key, strconv.AppendUint(nil, value, 10)))
	return err
}
