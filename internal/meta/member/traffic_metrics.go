package member

import (
	"context"
	"path"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/stats"
)

var (
	messageCounts = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "rangefill_meta_messages_total", Help: "Messages of etcd's API and the Meta service, by method and direction.",
	}, []string{"method", "direction"})
	messageBytes = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "rangefill_meta_message_bytes_total", Help: "Payload bytes of those messages.",
	}, []string{"method", "direction"})
)

// trafficMetrics implements stats.Handler.
type trafficMetrics struct {
	// countersByMethod holds a *methodCounters for each full method name.
	countersByMethod sync.Map
}

type methodCounters struct{ receivedCount, receivedBytes, sentCount, sentBytes prometheus.Counter }

type methodCountersKey struct{}

func (metrics *trafficMetrics) TagRPC(ctx context.Context, info *stats.RPCTagInfo) context.Context {
	counters, isPresent := metrics.countersByMethod.Load(info.FullMethodName)
	if !isPresent {
		method := path.Base(info.FullMethodName)
		counters, _ = metrics.countersByMethod.LoadOrStore(info.FullMethodName, &methodCounters{
			messageCounts.WithLabelValues(method, "received"), messageBytes.WithLabelValues(method, "received"),
			messageCounts.WithLabelValues(method, "sent"), messageBytes.WithLabelValues(method, "sent"),
		})
	}
	return context.WithValue(ctx, methodCountersKey{}, counters)
}

func (*trafficMetrics) HandleRPC(ctx context.Context, event stats.RPCStats) {
	counters, isTagged := ctx.Value(methodCountersKey{}).(*methodCounters)
	if !isTagged {
		return
	}
	switch payload := event.(type) {
	case *stats.InPayload:
		counters.receivedCount.Inc()
		counters.receivedBytes.Add(float64(payload.WireLength))
	case *stats.OutPayload:
		counters.sentCount.Inc()
		counters.sentBytes.Add(float64(payload.WireLength))
	}
}

func (*trafficMetrics) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }

func (*trafficMetrics) HandleConn(context.Context, stats.ConnStats) {}
