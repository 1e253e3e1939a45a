package bulklimit

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"rangefill/internal/platform/concurrency"
)

const (
	// MaxLinkUnitBytes is the most that a socket writes at once. Under a limit, a unit takes about linkUnitDuration.
	MaxLinkUnitBytes = 128 << 10
	minLinkUnitBytes = 16 << 10
	linkUnitDuration = time.Millisecond
	// A socket charges smaller transfers together, so that a request or an update of a window rarely waits.
	MinChargedBytes = 4 << 10
	// assumedLinkBytesPerSecond sizes the receive windows of a link whose capacity is unknown.
	assumedLinkBytesPerSecond = 128e6
	// A faster link needs several connections to fill it.
	maxWindowBytesPerSecond = 2 * assumedLinkBytesPerSecond
	// pausePollInterval is how often a transfer checks whether a pause has ended early.
	pausePollInterval = 2 * time.Millisecond
)

// Direction is Inbound or Outbound.
type Direction int

// The directions of a link.
const (
	Inbound Direction = iota
	Outbound
	directionCount
)

// linkState is shared by the processes that use one link. Its times are those of Machine.getTime.
type linkState struct {
	directions     [directionCount]directionState
	trafficEndTime atomic.Int64
	// No bulk data passes until pauseEndTime.
	pauseEndTime atomic.Int64
	// roundTrip is the typical one without bulk data, or 0.
	roundTrip atomic.Int64
	// Only the LinkLearner with learnerID changes the limits until learnerEndTime.
	learnerID      atomic.Uint64
	learnerEndTime atomic.Int64
}

type directionState struct {
	bucket tokenBucket
	// learnedBytesPerSecond is 0 unless the direction has been full.
	learnedBytesPerSecond atomic.Int64
	// transferredBytes and delayCount only increase.
	transferredBytes, delayCount atomic.Int64
}

// LinkLimit paces all bulk connections of a machine to a rate below the link's capacity, so that no queue forms before it.
//
// A sender waits before it writes. A receiver waits before it reads, and keeps a small socket buffer, so that TCP's
// receive window opens at the same rate. It also bounds the bytes in flight (link_window.go). It is safe for concurrent use.
type LinkLimit struct {
	limits                *Limits
	state                 *linkState
	credits, fetchCredits *SlotLimit
	sendWindow            sendWindow
}

func newLinkLimit(limits *Limits) *LinkLimit {
	runtime := limits.machine.runtime
	link := &LinkLimit{limits: limits, state: limits.machine.link, sendWindow: sendWindow{mutex: concurrency.NewMutex(runtime)}}
	newCredits := func() *SlotLimit {
		credits := NewSlotLimit(runtime)
		credits.MaxWait, credits.meter = maxCreditWait, &limits.meters[InboundLink]
		return credits
	}
	link.credits, link.fetchCredits = newCredits(), newCredits()
	return link
}

func (link *LinkLimit) hasTraffic(now time.Duration) bool {
	return link.state.trafficEndTime.Load() > int64(now)
}

// getRate returns the bytes per second that apply under traffic, or 0 for no limit.
func (link *LinkLimit) getRate(direction Direction) float64 {
	return cmp.Or(float64(link.limits.getSetting(LinkBytesPerSecond)), float64(link.state.directions[direction].learnedBytesPerSecond.Load()))
}

// GetUnitBytes returns how many bytes a socket may write after one call of WaitForTransfer.
func (link *LinkLimit) GetUnitBytes() int {
	if rate := link.getRate(Outbound); rate > 0 && link.hasTraffic(link.limits.machine.getTime()) {
		return min(max(int(rate*linkUnitDuration.Seconds()), minLinkUnitBytes), MaxLinkUnitBytes)
	}
	return MaxLinkUnitBytes
}

// GetWindowBytes returns the receive window of one connection, which is about the bandwidth-delay product.
// It is 0 without traffic.
func (link *LinkLimit) GetWindowBytes() int { return link.computeWindowBytes(Inbound) }

func (link *LinkLimit) computeWindowBytes(direction Direction) int {
	if !link.hasTraffic(link.limits.machine.getTime()) {
		return 0
	}
	rate := min(cmp.Or(link.getRate(direction), assumedLinkBytesPerSecond), maxWindowBytesPerSecond)
	return int(rate * (time.Duration(link.state.roundTrip.Load()) + linkUnitDuration).Seconds())
}

// WaitForTransfer charges sizeBytes that the caller is about to write or has just read, and waits until the limit admits them.
func (link *LinkLimit) WaitForTransfer(direction Direction, sizeBytes int) {
	machine, state := link.limits.machine, &link.state.directions[direction]
	now := machine.getTime()
	if !link.hasTraffic(now) {
		return
	}
	defer state.transferredBytes.Add(int64(sizeBytes))
	sleep := func(delay time.Duration) {
		meter := &link.limits.meters[InboundLink+Resource(direction)]
		meter.addWaiters(1)
		defer meter.addWaiters(-1)
		_ = concurrency.Sleep(context.Background(), machine.runtime, delay)
	}
	for endTime := now + maxPauseDuration; now < min(time.Duration(link.state.pauseEndTime.Load()), endTime); now = machine.getTime() {
		sleep(pausePollInterval)
	}
	if rate := link.getRate(direction); rate > 0 {
		if delay := state.bucket.reserve(now, computeCost(sizeBytes, rate)); delay > 0 {
			state.delayCount.Add(1)
			sleep(delay)
		}
	}
}
