package dashboard

import (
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

	"rangefill/internal/admin"
	"rangefill/internal/node"
)

const (
	statementMetricName = "rangefill_gateway_statement_seconds"
	scrapeTimeout       = time.Second
)

// latency describes the statements of all gateways since the previous measurement.
type latency struct {
	statementCount                            float64
	readP99Milliseconds, writeP99Milliseconds float64
}

// buckets maps an upper bound in seconds to the number of statements that took at most as long.
type buckets map[float64]float64

// latencyScraper reads the gateways' histograms. It is not safe for concurrent use.
type latencyScraper struct {
	client *http.Client
	// previous holds the histograms by process and statement kind.
	previous map[string]map[string]buckets
}

// measureLatency leaves out the gateways that do not answer.
func (scraper *latencyScraper) measureLatency(ctx context.Context, nodes []admin.NodeStatus) latency {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	current := map[string]map[string]buckets{}
	var mutex sync.Mutex
	var scraping sync.WaitGroup
	for _, member := range nodes {
		if member.Role == node.RoleGateway && member.IsAlive {
			scraping.Go(func() {
				histograms := scraper.scrapeHistograms(ctx, member.HTTPAddress)
				mutex.Lock()
				defer mutex.Unlock()
				current[fmt.Sprint(member.Name, " ", member.PID)] = histograms
			})
		}
	}
	scraping.Wait()
	increases := map[string]buckets{"read": {}, "write": {}}
	for process, histograms := range current {
		for kind, increase := range increases {
			for bound, previousCount := range scraper.previous[process][kind] {
				increase[bound] += max(histograms[kind][bound]-previousCount, 0)
			}
		}
	}
	scraper.previous = current
	return latency{
		statementCount:      increases["read"][math.Inf(1)] + increases["write"][math.Inf(1)],
		readP99Milliseconds: 1000 * increases["read"].getQuantile(0.99), writeP99Milliseconds: 1000 * increases["write"].getQuantile(0.99),
	}
}

// scrapeHistograms returns a gateway's histograms by statement kind, or nil.
func (scraper *latencyScraper) scrapeHistograms(ctx context.Context, address string) map[string]buckets {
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
	for _, metric := range families[statementMetricName].GetMetric() {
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
	return histograms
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
