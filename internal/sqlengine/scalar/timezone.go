package scalar

import (
	"cmp"
	"path"
	"slices"
	"strings"
	"sync"
	"time"
	_ "time/tzdata" // The rules for a host that has none.

	"github.com/dolthub/go-mysql-server/sql/types"
)

// namedZones maps a name to its *time.Location.
var namedZones sync.Map

// loadTimeZone returns nil for an unknown name. Only the zone of an offset has an empty name.
func loadTimeZone(name string) *time.Location {
	if offset, isValid := parseOffset(name); isValid {
		return time.FixedZone("", int(offset.Seconds()))
	} else if slices.Contains([]string{"UTC", "GMT", "SYSTEM"}, strings.ToUpper(name)) {
		return time.UTC
	} else if zone, isLoaded := namedZones.Load(name); isLoaded {
		return zone.(*time.Location)
	}
	name = strings.Clone(name)
	zone, err := time.LoadLocation(name)
	if err != nil || zone == time.Local || name == "localtime" || name != path.Clean(name) {
		return nil
	}
	namedZones.Store(name, zone)
	return zone
}

// findTimeZone returns UTC after an error.
func (in *invocation) findTimeZone(name string) *time.Location {
	zone := loadTimeZone(name)
	// An index expression has no client session. Its entries must not depend on rules that differ between hosts or versions.
	if _, hasClient := in.ctx.Session.(WritingSession); !hasClient && zone != time.UTC && zone.String() != "" {
		in.rejectValue("the time zone %.64q in an index; write an offset such as '+02:00'", name)
	} else if zone == nil {
		in.rejectValue("the time zone %.64q in CONVERT_TZ; write a name such as 'Europe/London' or an offset such as '+02:00'", name)
	}
	return cmp.Or(zone, time.UTC)
}

func getZoneOffset(instant time.Time, zone *time.Location) time.Duration {
	_, seconds := instant.In(zone).Zone()
	return time.Duration(seconds) * time.Second
}

// getAdjacentOffsets returns the offsets of zone a day before and a day after a local time.
func getAdjacentOffsets(local time.Time, zone *time.Location) (earlier, later time.Duration) {
	return getZoneOffset(local.AddDate(0, 0, -1), zone), getZoneOffset(local.AddDate(0, 0, 1), zone)
}

// ConvertToUniversal is the inverse of ConvertToLocal. As in MySQL, a repeated local time is its first occurrence, and a skipped one is the transition.
func ConvertToUniversal(local time.Time, zone *time.Location) time.Time {
	if zone == nil || local.Equal(types.ZeroTime) {
		return local
	}
	earlierOffset, laterOffset := getAdjacentOffsets(local, zone)
	for _, offset := range []time.Duration{earlierOffset, laterOffset} {
		if universal := local.Add(-offset); getZoneOffset(universal, zone) == offset {
			return universal
		}
	}
	transition, _ := local.Add(-earlierOffset).In(zone).ZoneBounds()
	return transition.UTC().Add(time.Duration(local.Nanosecond()))
}

func convertTimeZone(in *invocation) any {
	universal, target := ConvertToUniversal(in.getInstant(0), in.findTimeZone(in.getText(1))), in.findTimeZone(in.getText(2))
	if universal.Unix() < 1 || universal.Unix() > maxUnixSeconds {
		return in.values[0]
	}
	return ConvertToLocal(universal, target)
}
