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
	"io/fs"
	"net/http"
	"sync"
	"time"

	"rangefill/internal/admin"
	"rangefill/internal/concurrency"
)

const (
	viewedInterval = time.Second
	// unviewedInterval keeps the metrics current and a history for the next viewer.
	unviewedInterval = 15 * time.Second
	refreshTimeout   = 5 * time.Second
)

//go:embed static
var staticFiles embed.FS

// Dashboard collects the cluster's state and serves the page.
type Dashboard struct {
	client  *admin.Client
	scraper *latencyScraper

	// mutex is held during a refresh, so that concurrent viewers share it.
	mutex       sync.Mutex
	history     history
	refreshedAt time.Time
	encodedView []byte
}

// New returns a dashboard of the cluster. httpClient reads the gateways' metrics and must present
// the cluster's certificate.
func New(client *admin.Client, httpClient *http.Client) *Dashboard {
	return &Dashboard{client: client, scraper: &latencyScraper{client: httpClient}}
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
}

// Run records the history until ctx ends.
func (dashboard *Dashboard) Run(ctx context.Context) {
	for concurrency.Sleep(ctx, concurrency.System, unviewedInterval) == nil {
		dashboard.getView(ctx)
	}
}

// getView returns the JSON of a view that is at most viewedInterval old.
func (dashboard *Dashboard) getView(ctx context.Context) []byte {
	dashboard.mutex.Lock()
	defer dashboard.mutex.Unlock()
	if time.Since(dashboard.refreshedAt) >= viewedInterval {
		ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
		defer cancel()
		result, err := dashboard.collectView(ctx)
		if err != nil {
			result = &view{Error: err.Error()}
		}
		updateMetrics(result)
		dashboard.encodedView, _ = json.Marshal(result) // A view has no NaN and no unsupported type.
		dashboard.refreshedAt = time.Now()
	}
	return dashboard.encodedView
}

func (dashboard *Dashboard) collectView(ctx context.Context) (*view, error) {
	status, err := dashboard.client.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	jobs, err := dashboard.client.Jobs.ListStatuses(ctx)
	if err != nil {
		return nil, err
	}
	latency := dashboard.scraper.measureLatency(ctx, status.Nodes)
	dashboard.history.recordSample(time.Now(), status.Nodes, jobs, latency)
	return makeView(status, jobs, &dashboard.history), nil
}
