package advisor

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/gateway/ddl"
	"rangefill/internal/gateway/statementstats"
	"rangefill/internal/jobs"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlparse"
)

const (
	maxProposalCount        = 20
	maxListedStatementCount = 5
	// estimateTimeout bounds the delay that an unavailable range causes.
	estimateTimeout = 10 * time.Second
)

// Proposal is an index to create.
type Proposal struct {
	Statement string   `json:"statement"`
	Table     string   `json:"table"`
	Columns   []string `json:"columns"`
	// RowsSaved estimates how many fewer rows the observed executions would have examined.
	RowsSaved uint64 `json:"rows_saved"`
	// Build is nil if the estimate has failed.
	Build *sizing.Estimate `json:"build"`
	// EntryWritesPerSecond is the rate at which the observed writes would have added and removed entries.
	EntryWritesPerSecond float64 `json:"entry_writes_per_second"`
	// Statements are the shapes that need the index, and have the most total latency.
	Statements []statementstats.Summary `json:"statements"`

	table catalog.Table
	parts []statementstats.Part
}

func listProposals(tables []catalog.Table, variants []*statementstats.Variant) []*Proposal {
	proposals, requirementsByTable := []*Proposal{}, listRequirements(tables, variants)
	for _, table := range tables {
		var indexNames []string
		for _, merged := range mergeRequirements(requirementsByTable[table.TableId]) {
			proposal := &Proposal{Table: table.GetQualifiedName(), RowsSaved: uint64(merged.RowsSaved), table: table, parts: merged.Parts}
			for _, part := range merged.Parts {
				proposal.Columns = append(proposal.Columns, part.Column)
			}
			name, statements := chooseIndexName(table, proposal.Columns, indexNames), statementstats.SummarizeShapes(merged.variants)
			proposal.Statement = fmt.Sprintf("CREATE INDEX %s ON %s (%s)", sqlparse.QuoteIdentifier(name), quoteTableName(table), formatParts(merged.Parts))
			proposal.Statements = statements[:min(len(statements), maxListedStatementCount)]
			proposals, indexNames = append(proposals, proposal), append(indexNames, name)
		}
	}
	slices.SortStableFunc(proposals, func(left, right *Proposal) int { return cmp.Compare(right.RowsSaved, left.RowsSaved) })
	return proposals
}

func chooseIndexName(table catalog.Table, columns, proposedNames []string) string {
	const maxSuffixLength = 4
	base := fmt.Sprintf("%.*s", sqlparse.MaxIdentifierLength-maxSuffixLength, strings.ToLower("idx_"+strings.Join(columns, "_")))
	name := strings.TrimSpace(base)
	for number := 2; table.FindIndex(name) != nil || slices.Contains(proposedNames, name); number++ {
		name = fmt.Sprint(base, "_", number)
	}
	return name
}

func formatParts(parts []statementstats.Part) string {
	texts := make([]string, len(parts))
	for index, part := range parts {
		if texts[index] = sqlparse.QuoteIdentifier(part.Column); part.PrefixLength > 0 {
			texts[index] += fmt.Sprintf("(%d)", part.PrefixLength)
		}
		if part.IsDescending {
			texts[index] += " DESC"
		}
	}
	return strings.Join(texts, ", ")
}

// countEntryWrites counts one entry for each inserted or deleted row, and two for each update that assigns an indexed column.
func (proposal *Proposal) countEntryWrites(variants []*statementstats.Variant) (entryCount uint64) {
	for _, variant := range variants {
		for _, write := range variant.Writes {
			switch {
			case write.Database != proposal.table.Database || write.Table != proposal.table.Name:
			case write.UpdatedColumns == nil:
				entryCount += variant.RowsAffected
			case slices.ContainsFunc(write.UpdatedColumns, func(name string) bool { return slices.Contains(proposal.Columns, name) }):
				entryCount += 2 * variant.RowsAffected
			}
		}
	}
	return entryCount
}

func (proposal *Proposal) estimateBuild(ctx context.Context, meta *metaclient.Client) error {
	ctx, cancel := context.WithTimeout(ctx, estimateTimeout)
	defer cancel()
	index, err := ddl.ParseIndex(ctx, proposal.table.Table, formatParts(proposal.parts))
	if err == nil {
		proposal.Build, err = jobs.EstimateBuild(ctx, meta, proposal.table.Table, []*pb.Index{index})
	}
	return err
}
