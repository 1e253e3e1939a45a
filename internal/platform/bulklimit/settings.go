package bulklimit

import (
	"strconv"
)

// Setting is a cluster-wide value that an operator can change at any time.
type Setting int

// The settings.
const (
	CorePercent Setting = iota
	settingCount
)

// SettingPrefix starts the name of every Setting.
const SettingPrefix = "bulk_"

// Definition describes a Setting.
type Definition struct {
	Name              string
	Default, Min, Max uint64
}

// Definitions is indexed by Setting.
var Definitions = [settingCount]Definition{
	CorePercent: {Name: SettingPrefix + "cpu_percent", Default: 50, Min: 1, Max: 100},
}

// Settings holds a value for each Setting.
type Settings [settingCount]uint64

// ParseSettings takes decimal values by name. A missing or invalid one selects the default.
func ParseSettings(valuesByName map[string]string) (settings Settings) {
	for setting, definition := range Definitions {
		value, err := strconv.ParseUint(valuesByName[definition.Name], 10, 64)
		if err != nil || value < definition.Min || value > definition.Max {
			value = definition.Default
		}
		settings[setting] = value
	}
	return settings
}
