package dashboard

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/admin"
)

const (
	metricPrefix  = "rangefill_gateway_"
	scrapeTimeout = time.Second
)

// traffic describes the statements of all gateways since the previous measurement.
type traffic struct {
	statementCount, errorCount                float64
	readP99Milliseconds, writeP99Milliseconds float64
	stalledCount, longestStallMilliseconds    float64
}

// buckets maps an upper bound in seconds to the number of statements that took at most as long.
type buckets map[float64]float64

// gatewayMetrics is one scrape of one gateway.
type gatewayMetrics struct {
	// histograms is keyed by statement kind.
	histograms                                    map[string]buckets
	errorCount, stalledCount, longestStallSeconds float64
}

// trafficScraper reads the gateways' metrics. It is not safe for concurrent use.
type trafficScraper struct {
	client *http.Client
	// previous is keyed by process.
	previous map[string]*gatewayMetrics
}

// measureTraffic leaves out the gateways that do not answer.
func (scraper *trafficScraper) measureTraffic(ctx context.Context, nodes []admin.NodeStatus) (total traffic) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	current := map[string]*gatewayMetrics{}
	var mutex sync.Mutex
	var scraping sync.WaitGroup
	for _, member := range nodes {
		if member.Role == node.RoleGateway && member.IsAlive {
			scraping.Go(func() {
				if metrics := scraper.scrapeMetrics(ctx, member.HTTPAddress); metrics != nil {
					mutex.Lock()
					defer mutex.Unlock()
					current[fmt.Sprint(member.Name, " ", member.PID)] = metrics
				}
			})
		}
	}
	scraping.Wait()
	increases := map[string]buckets{"read": {}, "write": {}, "other": {}}
	for process, metrics := range current {
		previous := cmp.Or(scraper.previous[process], metrics)
		for kind, increase := range increases {
			for bound, previousCount := range previous.histograms[kind] {
				increase[bound] += max(metrics.histograms[kind][bound]-previousCount, 0)
			}
		}
		total.errorCount += max(metrics.errorCount-previous.errorCount, 0)
		total.stalledCount += metrics.stalledCount
		total.longestStallMilliseconds = max(total.longestStallMilliseconds, 1000*metrics.longestStallSeconds)
	}
	scraper.previous = current
	for _, increase := range increases {
		total.statementCount += increase[math.Inf(1)]
	}
	total.readP99Milliseconds, total.writeP99Milliseconds = 1000*increases["read"].getQuantile(0.99), 1000*increases["write"].getQuantile(0.99)
	return total
}

// scrapeMetrics returns nil after an error.
func (scraper *trafficScraper) scrapeMetrics(ctx context.Context, address string) *gatewayMetrics {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+"/metrics", nil)
	if err != nil {
		return nil
	}
	response, err := scraper.client.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return nil
	}
	histograms := map[string]buckets{}
	for _, metric := range families[metricPrefix+"statement_seconds"].GetMetric() {
		histogram := buckets{}
		for _, bucket := range metric.GetHistogram().GetBucket() {
			histogram[bucket.GetUpperBound()] = float64(bucket.GetCumulativeCount())
		}
		for _, label := range metric.GetLabel() {
			if label.GetName() == "kind" {
				histograms[label.GetValue()] = histogram
			}
		}
	}
	getValue := func(name string) (sum float64) {
		for _, metric := range families[metricPrefix+name].GetMetric() {
			sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
		}
		return sum
	}
	return &gatewayMetrics{
		histograms: histograms, errorCount: getValue("statement_errors_total"),
		stalledCount: getValue("stalled_statements"), longestStallSeconds: getValue("longest_stall_seconds"),
	}
}

// getQuantile interpolates within a bucket, as Prometheus does. It returns 0 without statements.
func (histogram buckets) getQuantile(quantile float64) float64 {
	rank := quantile * histogram[math.Inf(1)]
	var lowerBound, lowerCount float64
	for _, bound := range slices.Sorted(maps.Keys(histogram)) {
		count := histogram[bound]
		if rank == 0 || math.IsInf(bound, 1) {
			break
		}
		if count >= rank {
			return lowerBound + (bound-lowerBound)*(rank-lowerCount)/(count-lowerCount)
		}
		lowerBound, lowerCount = bound, count
	}
	return lowerBound
}
