package bulklimit

import (
	"fmt"
	"math"
	"strconv"
)

// Setting is a cluster-wide value that an operator can change at any time.
type Setting int

// The settings.
const (
	CorePercent Setting = iota
	DiskBytesPerSecond
	DiskOperationsPerSecond
	DiskDelayMicroseconds
	LinkBytesPerSecond
	LinkDelayMicroseconds
	LinkWindowCount
	settingCount
)

// SettingPrefix starts the name of every Setting.
const SettingPrefix = "bulk_"

// Definition describes a Setting.
type Definition struct {
	Name              string
	Default, Min, Max uint64
	// CanBeLearned means that 0 is valid too, and lets each machine find its own value.
	CanBeLearned bool
}

// IsValid reports whether the setting may have the value.
func (definition Definition) IsValid(value uint64) bool {
	return definition.Min <= value && value <= definition.Max || value == 0 && definition.CanBeLearned
}

// DescribeValues returns the valid values, for an error message.
func (definition Definition) DescribeValues() string {
	description := fmt.Sprintf("an integer from %d to %d", definition.Min, definition.Max)
	if definition.CanBeLearned {
		return description + ", or 0 to learn it"
	} else if definition.Min == 0 {
		return description + ", where 0 is no limit"
	}
	return description
}

// ParseValue returns the default unless text is a valid decimal value.
func (definition Definition) ParseValue(text string) uint64 {
	if value, err := strconv.ParseUint(text, 10, 64); err == nil && definition.IsValid(value) {
		return value
	}
	return definition.Default
}

// Definitions is indexed by Setting.
var Definitions = [settingCount]Definition{
	CorePercent:             {Name: SettingPrefix + "cpu_percent", Default: 50, Min: 1, Max: 100},
	DiskBytesPerSecond:      {Name: SettingPrefix + "disk_bytes_per_second", Min: minBytesPerSecond, Max: math.MaxInt64, CanBeLearned: true},
	DiskOperationsPerSecond: {Name: SettingPrefix + "disk_operations_per_second", Min: 50, Max: math.MaxInt64, CanBeLearned: true},
	DiskDelayMicroseconds:   {Name: SettingPrefix + "disk_delay_microseconds", Default: 1200, Min: 100, Max: 1_000_000},
	LinkBytesPerSecond:      {Name: SettingPrefix + "link_bytes_per_second", Min: minBytesPerSecond, Max: math.MaxInt64, CanBeLearned: true},
	LinkWindowCount:         {Name: SettingPrefix + "link_window_count", Default: 6, Min: 1, Max: 10_000},
	LinkDelayMicroseconds:   {Name: SettingPrefix + "link_delay_microseconds", Default: 1000, Min: 100, Max: 1_000_000},
}

// Settings holds a value for each Setting.
type Settings [settingCount]uint64

// ParseSettings applies ParseValue to the texts of all settings.
func ParseSettings(valuesByName map[string]string) (settings Settings) {
	for setting, definition := range Definitions {
		settings[setting] = definition.ParseValue(valuesByName[definition.Name])
	}
	return settings
}
