package bench

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/tools/workload"
)

const servedRowsMetric = "rangefill_store_build_rows_served_total"

// getIndexNames returns the names of the indexes that the statement adds.
func (options Options) getIndexNames() []string {
	if len(options.IndexDefinitions) == 0 {
		return []string{workload.IndexName}
	}
	names := make([]string, len(options.IndexDefinitions))
	for position := range names {
		names[position] = fmt.Sprint(cmp.Or(options.indexNamePrefix, "index_"), position+1)
	}
	return names
}

// formatStatement returns the statement that is timed.
func (options Options) formatStatement() string {
	if options.Alteration != "" {
		return "ALTER TABLE " + workload.QualifiedTableName + " " + options.Alteration
	}
	return options.formatIndexStatement()
}

func (options Options) formatIndexStatement() string {
	if len(options.IndexDefinitions) == 0 {
		return workload.CreateIndexStatement
	}
	var clauses []string
	for position, name := range options.getIndexNames() {
		kind, parts, _ := strings.Cut(options.IndexDefinitions[position], "(")
		clauses = append(clauses, fmt.Sprintf("%s INDEX %s (%s", strings.TrimSpace("ADD "+kind), name, parts))
	}
	return "ALTER TABLE " + workload.QualifiedTableName + " " + strings.Join(clauses, ", ")
}

// countServedRows returns the rows that the stores have sent to builds since they last started.
func countServedRows(ctx context.Context, cluster *localcluster.Cluster) (rowCount uint64, err error) {
	password, err := node.ReadRootPassword(cluster.CertsDirectory)
	if err != nil {
		return 0, err
	}
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	for _, store := range cluster.GetNodes(node.RoleStore) {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+store.HTTPAddress+"/metrics", nil)
		if err != nil {
			return 0, err
		}
		request.SetBasicAuth(node.RootUser, password)
		response, err := client.Do(request)
		if err != nil {
			return 0, err
		}
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(response.Body)
		response.Body.Close()
		if err != nil {
			return 0, fmt.Errorf("parse the metrics of %s: %w", store.Name, err)
		}
		for _, metric := range families[servedRowsMetric].GetMetric() {
			rowCount += uint64(metric.GetCounter().GetValue())
		}
	}
	return rowCount, nil
}
