package bulklimit

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/platform/concurrency"
)

// Resource is a part of a machine that bulk work can fill.
type Resource int

// The resources.
const (
	Cores Resource = iota
	Disk
	InboundLink
	OutboundLink
	ResourceCount
)

func (resource Resource) String() string {
	return [ResourceCount]string{"cores", "disk", "inbound link", "outbound link"}[resource]
}

var (
	waitSeconds = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "rangefill_bulk_wait_seconds_total", Help: "Time that units of bulk work waited for a resource's limit, summed over the units.",
	}, []string{"resource"})
	limitedSeconds = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "rangefill_bulk_limited_seconds_total", Help: "Time during which at least one unit of bulk work waited for a resource's limit.",
	}, []string{"resource"})
)

// waitMeter measures the waits for one resource. A nil *waitMeter measures nothing.
type waitMeter struct {
	runtime                     concurrency.Runtime
	waitSeconds, limitedSeconds prometheus.Counter

	mutex        sync.Mutex
	waiterCount  int
	changeUptime time.Duration
	// limitedDuration is the time with a waiter since the last TakeBottleneck, which was at takeUptime.
	limitedDuration, takeUptime time.Duration
}

func (meter *waitMeter) initialize(runtime concurrency.Runtime, resource Resource) {
	meter.runtime = runtime
	meter.waitSeconds, meter.limitedSeconds = waitSeconds.WithLabelValues(resource.String()), limitedSeconds.WithLabelValues(resource.String())
}

func (meter *waitMeter) addWaiters(count int) {
	if meter == nil {
		return
	}
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	uptime := meter.runtime.GetUptime()
	if elapsed := uptime - meter.changeUptime; meter.waiterCount > 0 {
		meter.limitedDuration += elapsed
		meter.limitedSeconds.Add(elapsed.Seconds())
		meter.waitSeconds.Add(elapsed.Seconds() * float64(meter.waiterCount))
	}
	meter.waiterCount, meter.changeUptime = meter.waiterCount+count, uptime
}

func (meter *waitMeter) takeLimitedShare() float64 {
	meter.addWaiters(0)
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	share := float64(meter.limitedDuration) / float64(max(meter.changeUptime-meter.takeUptime, 1))
	meter.limitedDuration, meter.takeUptime = 0, meter.changeUptime
	return share
}

// TakeBottleneck returns the resource for which bulk work has waited during the greatest share of the time since the last call, and that share.
func (limits *Limits) TakeBottleneck() (bottleneck Resource, limitedShare float64) {
	for resource := range limits.meters {
		if share := limits.meters[resource].takeLimitedShare(); share > limitedShare {
			bottleneck, limitedShare = Resource(resource), share
		}
	}
	return bottleneck, limitedShare
}
