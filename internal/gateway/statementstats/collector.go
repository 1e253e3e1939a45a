package statementstats

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/node"
	"rangefill/internal/rpc"
)

const (
	reportPath                = "/internal/statements"
	requestTimeout            = 3 * time.Second
	maxConcurrentRequestCount = 8
	// maxVariantCount bounds a report however many gateways have different variants.
	maxVariantCount = 4 * setCount * setSize
)

// Report holds the statistics of one or all gateways.
type Report struct {
	// ObservedSince is the latest start of a gateway that has answered. Earlier statements may be missing.
	ObservedSince time.Time
	// FirstStartTime is the earliest start of such a gateway. Only CollectReport sets it.
	FirstStartTime time.Time `json:"-"`
	Variants       []*Variant
	// EvictedCount counts the variants that gateways have discarded for lack of space.
	EvictedCount uint64
	// Warnings say what the report lacks.
	Warnings []string
}

// RegisterHandler serves the recorder to collectors. The caller authenticates the requests.
func (recorder *Recorder) RegisterHandler(mux *http.ServeMux) {
	mux.HandleFunc("GET "+reportPath, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(recorder.MakeReport())
	})
}

// Collector reads the statistics of all gateways. It is safe for concurrent use.
type Collector struct {
	metadata metakv.Store
	client   *http.Client
	// semaphore admits one collection at a time, which bounds the memory of the responses.
	semaphore chan struct{}
}

// NewCollector returns a collector for the gateways that are registered in metadata.
func NewCollector(metadata metakv.Store, credentials *rpc.Credentials) *Collector {
	transport := &http.Transport{TLSClientConfig: credentials.MakeTLSConfig(), DisableKeepAlives: true}
	return &Collector{metadata, &http.Client{Transport: transport, Timeout: requestTimeout}, make(chan struct{}, 1)}
}

// CollectReport sums the gateways that answer, and has a warning for each of the others.
func (collector *Collector) CollectReport(ctx context.Context) (*Report, error) {
	select {
	case collector.semaphore <- struct{}{}:
		defer func() { <-collector.semaphore }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	records, err := node.ListRecords(ctx, collector.metadata)
	if err != nil {
		return nil, fmt.Errorf("list the gateways: %w", err)
	}
	total, variantsByID := &Report{FirstStartTime: time.Now(), Warnings: []string{}}, map[uint64]*Variant{}
	var mutex sync.Mutex
	var requests errgroup.Group
	requests.SetLimit(maxConcurrentRequestCount)
	for _, record := range slices.DeleteFunc(records, func(record node.Record) bool { return record.Role != node.RoleGateway }) {
		requests.Go(func() error {
			report, err := collector.requestReport(ctx, record)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				total.Warnings = append(total.Warnings, fmt.Sprintf("%s did not answer, so its statements are missing: %v", record.Name, err))
			} else {
				total.addReport(report, variantsByID)
			}
			return ctx.Err()
		})
	}
	err = requests.Wait()
	total.ObservedSince = cmp.Or(total.ObservedSince, total.FirstStartTime)
	if slices.ContainsFunc(total.Variants, func(variant *Variant) bool { return variant.FirstSeen.Before(total.ObservedSince) }) {
		total.Warnings = append(total.Warnings, fmt.Sprintf("a gateway started at %s, so earlier statements are counted only for the others", total.ObservedSince.UTC().Format(time.RFC3339)))
	}
	if slices.Sort(total.Warnings); total.EvictedCount > 0 {
		total.Warnings = append(total.Warnings, fmt.Sprintf("a gateway keeps %d entries, and %d with little total latency were evicted", setCount*setSize, total.EvictedCount))
	}
	return total, err
}

func (collector *Collector) requestReport(ctx context.Context, gateway node.Record) (*Report, error) {
	if !gateway.IsAlive {
		return nil, errors.New("it is not alive")
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+gateway.HTTPAddress+reportPath, nil)
	if err != nil {
		return nil, err
	}
	response, err := collector.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("version %s returned HTTP status %d", gateway.Version, response.StatusCode)
	}
	report := new(Report)
	return report, json.NewDecoder(response.Body).Decode(report)
}

func (report *Report) addReport(other *Report, variantsByID map[uint64]*Variant) {
	if report.EvictedCount += other.EvictedCount; other.ObservedSince.After(report.ObservedSince) {
		report.ObservedSince = other.ObservedSince
	}
	if other.ObservedSince.Before(report.FirstStartTime) {
		report.FirstStartTime = other.ObservedSince
	}
	for _, variant := range other.Variants {
		if known := variantsByID[variant.ID]; known != nil {
			known.Text = min(known.Text, variant.Text)
			known.addCounters(&variant.Counters)
			known.addCandidates(variant.Candidates)
		} else {
			variantsByID[variant.ID], report.Variants = variant, append(report.Variants, variant)
		}
	}
	if len(report.Variants) > maxVariantCount {
		slices.SortFunc(report.Variants, func(left, right *Variant) int { return cmp.Compare(right.TotalLatency, left.TotalLatency) })
		for _, evicted := range report.Variants[maxVariantCount:] {
			delete(variantsByID, evicted.ID)
			report.EvictedCount++
		}
		report.Variants = slices.Delete(report.Variants, maxVariantCount, len(report.Variants))
	}
}
