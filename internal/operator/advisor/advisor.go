// Package advisor turns the statement statistics of all gateways into indexes to create and to drop. It changes nothing.
//
// Invariants:
//   - Every proposal serves a candidate that a gateway's planner has chosen.
//   - After all proposed drops, every constraint has its index, and each redundant index has a replacement.
package advisor

import (
	"context"
	"fmt"
	"time"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/gateway/statementstats"
	"rangefill/internal/operator/admin"
	"rangefill/internal/sqlengine/sqlparse"
)

// DefaultUnusedDuration exceeds the period of a monthly report.
const DefaultUnusedDuration = 35 * 24 * time.Hour

// Advice is the result of `index advise`.
type Advice struct {
	// ObservedSince is the time since which the statistics include all gateways.
	ObservedSince  time.Time `json:"observed_since"`
	ExecutionCount uint64    `json:"execution_count"`
	// Proposals are ordered by descending RowsSaved.
	Proposals []*Proposal `json:"proposals"`
	Redundant []Removal   `json:"redundant_indexes"`
	Unused    []Removal   `json:"unused_indexes"`
	Warnings  []string    `json:"warnings"`
}

// MakeAdvice regards an index as unused if no statement has ever read it, or none for unusedDuration.
func MakeAdvice(ctx context.Context, client *admin.Client, report *statementstats.Report, unusedDuration time.Duration) (*Advice, error) {
	tables, err := listTables(ctx, client.Catalog)
	if err != nil {
		return nil, fmt.Errorf("list the tables: %w", err)
	}
	usage, err := readIndexUsage(ctx, client.Meta.KV, tables, report, unusedDuration)
	if err != nil {
		return nil, fmt.Errorf("list the read times of indexes: %w", err)
	}
	advice := &Advice{ObservedSince: report.ObservedSince.UTC(), Redundant: []Removal{}, Unused: []Removal{}, Warnings: append([]string{}, report.Warnings...)}
	for _, variant := range report.Variants {
		advice.ExecutionCount += variant.ExecutionCount
	}
	for _, table := range tables {
		redundant, unused := usage.listRemovals(table, listForeignKeyColumns(table, tables))
		advice.Redundant, advice.Unused = append(advice.Redundant, redundant...), append(advice.Unused, unused...)
	}
	if advice.Proposals = listProposals(tables, report.Variants); len(advice.Proposals) > maxProposalCount {
		advice.Warnings = append(advice.Warnings, fmt.Sprintf("only the first %d of %d proposals are listed", maxProposalCount, len(advice.Proposals)))
		advice.Proposals = advice.Proposals[:maxProposalCount]
	}
	for _, proposal := range advice.Proposals {
		proposal.EntryWritesPerSecond = float64(proposal.countEntryWrites(report.Variants)) / time.Since(report.FirstStartTime).Abs().Seconds()
		if err := proposal.estimateBuild(ctx, client.Meta); err != nil {
			advice.Warnings = append(advice.Warnings, fmt.Sprintf("no estimate for %s: %v", proposal.Statement, err))
		}
	}
	return advice, ctx.Err()
}

func listTables(ctx context.Context, schemas *catalog.Catalog) (tables []catalog.Table, _ error) {
	databases, err := schemas.ListDatabases(ctx)
	for index := 0; index < len(databases) && err == nil; index++ {
		var listed []catalog.Table
		listed, err = schemas.ListTables(ctx, databases[index].Name)
		tables = append(tables, listed...)
	}
	return tables, err
}

func quoteTableName(table catalog.Table) string {
	return sqlparse.QuoteIdentifier(table.Database) + "." + sqlparse.QuoteIdentifier(table.Name)
}
