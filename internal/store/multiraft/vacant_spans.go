package multiraft

import "rangefill/internal/rpc/pb"

// vacantSpanID is the key of the reserved span in Core.installs. No range has this id.
const vacantSpanID = 0

// ReserveVacantSpan returns false if the store has or installs data in span, or another span is reserved.
// Otherwise it creates no replica there until ReleaseVacantSpan.
func (core *Core) ReserveVacantSpan(span *pb.Span) (isReserved bool) {
	if retained, _ := core.findRetainedSpans(span); len(retained) > 0 || core.installs[vacantSpanID] != nil ||
		core.isBeingInstalled(&pb.RangeDescriptor{Span: span}) || len(core.ListOverlappingReplicas(span, 1)) > 0 {
		return false
	}
	core.installs[vacantSpanID] = span
	return true
}

// ReleaseVacantSpan ends a successful ReserveVacantSpan.
func (core *Core) ReleaseVacantSpan() {
	delete(core.installs, vacantSpanID)
}
