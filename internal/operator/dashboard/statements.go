package dashboard

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/gateway/statementstats"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/operator/advisor"
)

const (
	maxListedShapeCount = 50
	reportTTL           = 5 * time.Second
	// Advice samples the table of each proposal.
	adviceTTL = time.Minute
	// computationTimeout allows for gateways and ranges that do not answer.
	computationTimeout = time.Minute
)

// cachedResult shares one computation among all viewers.
type cachedResult[Value any] struct {
	ttl          time.Duration
	computeValue func(context.Context) (Value, error)

	mutex   sync.Mutex
	version uint64
	expiry  time.Time
	value   Value
	err     error
}

func (cache *cachedResult[Value]) getValue(ctx context.Context) (Value, error) {
	return cache.getValueAt(ctx, 0)
}

// getValueAt also discards a value that was computed for another version of its input.
func (cache *cachedResult[Value]) getValueAt(ctx context.Context, version uint64) (Value, error) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if time.Now().After(cache.expiry) || version != cache.version {
		cache.version = version
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), computationTimeout)
		defer cancel()
		cache.value, cache.err = cache.computeValue(ctx)
		if cache.expiry = time.Now().Add(cache.ttl); cache.err != nil {
			cache.expiry = time.Now().Add(reportTTL)
		}
	}
	return cache.value, cache.err
}

// RegisterStatementHandlers adds the data of statements.js to mux. The caller authenticates the requests.
func (dashboard *Dashboard) RegisterStatementHandlers(mux *http.ServeMux, collector *statementstats.Collector) {
	client := dashboard.client
	reports := &cachedResult[*statementstats.Report]{ttl: reportTTL, computeValue: collector.CollectReport}
	advice := &cachedResult[*advisor.Advice]{ttl: adviceTTL, computeValue: func(ctx context.Context) (*advisor.Advice, error) {
		report, err := reports.getValue(ctx)
		if err != nil {
			return nil, err
		}
		return advisor.MakeAdvice(ctx, client, report, advisor.DefaultUnusedDuration)
	}}
	registerJSONHandler(mux, "GET /api/advice", func(request *http.Request) (any, error) {
		return advice.getValueAt(request.Context(), hashTableVersions(dashboard.getState(request.Context()).status.Tables))
	})
	registerJSONHandler(mux, "GET /api/statements", func(request *http.Request) (any, error) {
		report, err := reports.getValue(request.Context())
		if err != nil {
			return nil, err
		}
		return makeShapeList(statementstats.SummarizeShapes(report.Variants), report), nil
	})
	registerJSONHandler(mux, "GET /api/builds/{id}/statements", func(request *http.Request) (any, error) {
		jobID, _ := strconv.ParseUint(request.PathValue("id"), 10, 64) // No job has the id of an invalid number.
		job, err := client.Jobs.GetStatus(request.Context(), jobID)
		if errors.Is(err, queue.ErrJobNotFound) {
			return nil, nil // The job's own request reports that.
		} else if err != nil || job.State != "public" {
			return nil, err
		}
		report, err := reports.getValue(request.Context())
		if err != nil {
			return nil, err
		}
		return makeShapeList(advisor.ListEffects(report.Variants, job.IndexKeyspaceIDs, getEndTime(job)), report), nil
	})
}

// hashTableVersions returns a value that changes when a table is created, altered or dropped.
func hashTableVersions(tables []catalog.Table) (hash uint64) {
	for _, table := range tables {
		hash = xxh3.HashStringSeed(fmt.Sprint(table.TableId, table.Version), hash)
	}
	return hash
}

func makeShapeList[Shape any](shapes []Shape, report *statementstats.Report) any {
	return map[string]any{"shapes": shapes[:min(len(shapes), maxListedShapeCount)], "observed_since": report.ObservedSince, "warnings": report.Warnings}
}

func registerJSONHandler(mux *http.ServeMux, pattern string, computeResponse func(*http.Request) (any, error)) {
	mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		response, err := computeResponse(request)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		writer.Header().Set("Cache-Control", "no-store")
		_ = json.NewEncoder(writer).Encode(response)
	})
}
