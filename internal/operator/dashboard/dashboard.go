// Package dashboard serves a read-only web page about builds, workers and stores, and exports
// cluster-wide metrics.
//
// Invariants:
//   - The page loads nothing from another origin, and inserts all data as text.
//   - The size of the page's data does not depend on the number of ranges or subtasks.
//   - The load on the meta nodes does not depend on the number of viewers.
package dashboard

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"rangefill/internal/cluster/node"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/meta/events"
	"rangefill/internal/operator/admin"
	"rangefill/internal/platform/concurrency"
)

const (
	viewedInterval = time.Second
	// unviewedInterval keeps the metrics current and a history for the next viewer.
	unviewedInterval = 15 * time.Second
	refreshTimeout   = 5 * time.Second
	recorderCount    = 3
)

//go:embed static
var staticFiles embed.FS

// clusterState is the last answer of the meta nodes. err is set if a later request has failed.
type clusterState struct {
	status admin.Status
	jobs   []*queue.JobStatus
	events []events.Event
	err    error
}

// Dashboard collects the cluster's state and serves the page.
type Dashboard struct {
	client  *admin.Client
	scraper *trafficScraper

	// mutex is held during a refresh, so that concurrent viewers share it.
	mutex       sync.Mutex
	state       clusterState
	history     history
	refreshedAt time.Time
	encodedView []byte
}

// New returns a dashboard of the cluster. httpClient reads the gateways' metrics and must present
// the cluster's certificate.
func New(client *admin.Client, httpClient *http.Client) *Dashboard {
	return &Dashboard{client: client, scraper: &trafficScraper{client: httpClient}}
}

// RegisterHandlers adds the page to mux. The caller authenticates the requests.
func (dashboard *Dashboard) RegisterHandlers(mux *http.ServeMux) {
	files, _ := fs.Sub(staticFiles, "static") // The name is valid.
	mux.HandleFunc("GET /{$}", func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
		http.ServeFileFS(writer, request, files, "index.html")
	})
	mux.Handle("GET /static/", http.FileServerFS(staticFiles))
	mux.HandleFunc("GET /api/view", func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		writer.Header().Set("Cache-Control", "no-store")
		_, _ = writer.Write(dashboard.getView(context.WithoutCancel(request.Context())))
	})
	mux.HandleFunc("GET /api/builds/{id}", dashboard.serveBuildHistory)
	mux.HandleFunc("GET /api/jobs/{id}", dashboard.serveJob)
}

func (dashboard *Dashboard) serveBuildHistory(writer http.ResponseWriter, request *http.Request) {
	jobID, err := strconv.ParseUint(request.PathValue("id"), 10, 64)
	if err != nil {
		http.NotFound(writer, request)
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), refreshTimeout)
	defer cancel()
	points, _, err := readBuildHistory(ctx, dashboard.client.Meta.KV, jobID)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(points)
}

// getState returns the state from which getView makes its result.
func (dashboard *Dashboard) getState(ctx context.Context) clusterState {
	dashboard.getView(context.WithoutCancel(ctx))
	dashboard.mutex.Lock()
	defer dashboard.mutex.Unlock()
	return dashboard.state
}

// serveJob reports one job with its events, also one that the view omits.
func (dashboard *Dashboard) serveJob(writer http.ResponseWriter, request *http.Request) {
	state := dashboard.getState(request.Context())
	for _, job := range state.jobs {
		if strconv.FormatUint(job.ID, 10) == request.PathValue("id") {
			result := makeJobView(job, mapIndexesByKeyspace(state.status.Tables))
			writer.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(writer).Encode(result)
			return
		}
	}
	if state.err != nil {
		http.Error(writer, state.err.Error(), http.StatusServiceUnavailable)
		return
	}
	http.NotFound(writer, request)
}

// Run records the history, and stores that of builds, until ctx ends. A refresh reads all nodes and jobs and scrapes all
// gateways, so only the first recorderCount gateways refresh without a viewer. httpAddress is that of this one.
func (dashboard *Dashboard) Run(ctx context.Context, httpAddress string) {
	var isStandby atomic.Bool
	go node.WatchGateways(ctx, concurrency.System, dashboard.client.Meta.KV, func(addresses []string) {
		isStandby.Store(len(addresses) > recorderCount && !slices.Contains(addresses[:recorderCount], httpAddress))
		setMetricsExported(!isStandby.Load())
	})
	for concurrency.Sleep(ctx, concurrency.System, unviewedInterval) == nil {
		if !isStandby.Load() {
			dashboard.getView(ctx)
			dashboard.storeBuildHistories(ctx)
		}
	}
}

func (dashboard *Dashboard) storeBuildHistories(ctx context.Context) {
	dashboard.mutex.Lock()
	jobs, points := dashboard.state.jobs, dashboard.history.points
	dashboard.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	for _, job := range jobs {
		if time.Since(getEndTime(job)) < storeTimeout {
			if err := storeBuildHistory(ctx, dashboard.client.Meta.KV, job, points); err != nil {
				slog.Debug("failed to store the history of a build", "job_id", job.ID, "error", err)
			}
		}
	}
}

// getView returns the JSON of a view that is at most viewedInterval old.
func (dashboard *Dashboard) getView(ctx context.Context) []byte {
	dashboard.mutex.Lock()
	defer dashboard.mutex.Unlock()
	if time.Since(dashboard.refreshedAt) >= viewedInterval {
		if current := dashboard.readState(ctx); current.err == nil {
			dashboard.state = current
		} else {
			dashboard.state.err = current.err
		}
		measured := dashboard.scraper.measureTraffic(ctx, dashboard.state.status.Nodes)
		dashboard.history.recordSample(time.Now(), dashboard.state, measured)
		result := makeView(dashboard.state, dashboard.history.points)
		updateMetrics(result)
		dashboard.encodedView, _ = json.Marshal(result) // A view has no NaN and no unsupported type.
		dashboard.refreshedAt = time.Now()
	}
	return dashboard.encodedView
}

func (dashboard *Dashboard) readState(ctx context.Context) (state clusterState) {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	status, err := dashboard.client.GetStatus(ctx)
	if err != nil {
		return clusterState{err: err}
	} else if status.Warning != "" {
		return clusterState{err: errors.New(status.Warning)}
	}
	state.status = *status
	if state.jobs, state.err = dashboard.client.Jobs.ListAllStatuses(ctx); state.err == nil {
		// The status describes the binlog, whose job has no progress and no end.
		state.jobs = slices.DeleteFunc(state.jobs, (*queue.JobStatus).IsBinlog)
		state.events, state.err = events.ListEvents(ctx, dashboard.client.Meta.KV)
	}
	return state
}
