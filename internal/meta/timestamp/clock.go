package timestamp

// The methods of this file require Oracle.mutex.

import (
	"time"

	"rangefill/internal/cluster/clockhistory"
)

// readClock returns the timestamp of the current physical time, which approaches the wall time at a limited rate.
func (oracle *Oracle) readClock() uint64 {
	wallTime, uptime := readClocks(oracle.config.Runtime)
	// A step of the wall clock counts from its detection, as it does for the issuers.
	elapsed, offset := uptime-oracle.uptime, oracle.physicalTime.Sub(oracle.wallTime)
	oracle.physicalTime = oracle.physicalTime.Add(elapsed + clockhistory.SlewOffset(offset, elapsed) - offset)
	oracle.wallTime, oracle.uptime = wallTime, uptime
	if (oracle.physicalTime.Sub(wallTime) - oracle.getRecordedOffset(wallTime)).Abs() > maxAnchorError {
		oracle.addAnchor(0)
		oracle.recordStep()
	}
	return clockhistory.MakePreciseTimestamp(oracle.physicalTime)
}

func (oracle *Oracle) getRecordedOffset(wallTime time.Time) time.Duration {
	return oracle.history.Anchors[len(oracle.history.Anchors)-1].GetOffset(wallTime)
}

// addAnchor records the last read of the clocks.
func (oracle *Oracle) addAnchor(stallTimestamp uint64) {
	oracle.history.AddAnchor(clockhistory.Anchor{WallNanoseconds: oracle.wallTime.UnixNano(), Offset: oracle.physicalTime.Sub(oracle.wallTime), StallTimestamp: stallTimestamp})
	oracle.hasNewAnchor, oracle.anchorUptime = true, oracle.uptime
}

// recordStep keeps the clock from the issuers until etcd has the anchors.
func (oracle *Oracle) recordStep() {
	oracle.stepCount++
	oracle.hasNewAnchor = true
	oracle.isWriteDue.Notify()
}

// recordStall is readClock, and adds an anchor if the mark is holding timestamps back.
func (oracle *Oracle) recordStall() uint64 {
	timestamp := oracle.readClock()
	if limit := getStallLimit(oracle.effectiveMark); oracle.effectiveMark != 0 && timestamp > limit {
		oracle.addAnchor(limit)
	}
	return timestamp
}

// skipTo makes all later timestamps, and the clock, at least minTimestamp.
func (oracle *Oracle) skipTo(minTimestamp uint64) {
	oracle.minTimestamp = max(oracle.minTimestamp, minTimestamp)
	if minTimestamp > oracle.recordStall() {
		oracle.physicalTime = clockhistory.GetPrecisePhysicalTime(minTimestamp)
		oracle.addAnchor(0)
		oracle.recordStep()
		// The timestamps that the clock has skipped are no stall.
		oracle.effectiveMark = 0
	}
}
