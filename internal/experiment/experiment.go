// Package experiment selects the alternative designs that journal/design-comparisons.md compares.
// RANGEFILL_EXPERIMENT is a comma-separated list. The next commit removes the package.
package experiment

import (
	"os"
	"slices"
	"strings"
)

// The alternative designs.
var (
	// HasWholeRows keeps large columns inline.
	HasWholeRows = isSelected("whole_rows")
	// HasLeaderScans sends every scan to the range's leader.
	HasLeaderScans = isSelected("leader_scans")
	// HasForwarding sends a segment only to the leader, which streams it to the followers.
	HasForwarding = isSelected("forwarding")
	// HasPlainRows disables bit packing in scan responses, runs and segments.
	HasPlainRows = isSelected("plain_rows")
)

// The conditions of a comparison.
var (
	// HasUnevenLeaders makes the voter with the lowest store id the leader of each table range.
	HasUnevenLeaders = isSelected("uneven_leaders")
	// HasReadLimit limits each store's large reads to 150 MB/s, as if it had its own disk.
	HasReadLimit = isSelected("read_limit")
)

func isSelected(name string) bool {
	return slices.Contains(strings.Split(os.Getenv("RANGEFILL_EXPERIMENT"), ","), name)
}
