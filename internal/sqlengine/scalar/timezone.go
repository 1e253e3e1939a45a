package scalar

import (
	"path"
	"slices"
	"strings"
	"sync"
	"time"
	_ "time/tzdata" // The rules for a host that has none.
)

// namedZones maps a name to its *time.Location.
var namedZones sync.Map

// findTimeZone returns UTC after an error.
func (in *invocation) findTimeZone(name string) *time.Location {
	if offset, isValid := parseOffset(name); isValid {
		return time.FixedZone("", int(offset.Seconds()))
	} else if slices.Contains([]string{"UTC", "GMT", "SYSTEM"}, strings.ToUpper(name)) {
		return time.UTC
	}
	// An index expression has no client session. Its entries must not depend on rules that differ between hosts or versions.
	if _, hasClient := in.ctx.Session.(WritingSession); !hasClient {
		in.rejectValue("the time zone %.64q in an index; write an offset such as '+02:00'", name)
		return time.UTC
	}
	if zone, isLoaded := namedZones.Load(name); isLoaded {
		return zone.(*time.Location)
	}
	zone, err := time.LoadLocation(name)
	if err != nil || zone == time.Local || name != path.Clean(name) {
		in.rejectValue("the time zone %.64q in CONVERT_TZ; write a name such as 'Europe/London' or an offset such as '+02:00'", name)
		return time.UTC
	}
	namedZones.Store(strings.Clone(name), zone)
	return zone
}

func getZoneOffset(instant time.Time, zone *time.Location) time.Duration {
	_, seconds := instant.In(zone).Zone()
	return time.Duration(seconds) * time.Second
}

// convertToUniversal follows MySQL: a repeated local time is its first occurrence, and a skipped one is the transition.
func convertToUniversal(local time.Time, zone *time.Location) time.Time {
	earlierOffset, laterOffset := getZoneOffset(local.AddDate(0, 0, -1), zone), getZoneOffset(local.AddDate(0, 0, 1), zone)
	for _, offset := range []time.Duration{earlierOffset, laterOffset} {
		if universal := local.Add(-offset); getZoneOffset(universal, zone) == offset {
			return universal
		}
	}
	transition, _ := local.Add(-earlierOffset).In(zone).ZoneBounds()
	return transition.UTC().Add(time.Duration(local.Nanosecond()))
}

func convertTimeZone(in *invocation) any {
	universal, target := convertToUniversal(in.getInstant(0), in.findTimeZone(in.getText(1))), in.findTimeZone(in.getText(2))
	if universal.Unix() < 1 || universal.Unix() > maxUnixSeconds {
		return in.values[0]
	}
	return universal.Add(getZoneOffset(universal, target))
}
