package advisor

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/gateway/statementstats"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// makeTable returns a table with the columns a to e and the primary key (e). The letters of an index's name are its columns.
func makeTable(indexNames ...string) catalog.Table {
	table := &pb.Table{Database: "d", Name: "t", PrimaryKey: []*pb.KeyPart{{ColumnIndex: 4}}, IsVerificationTracked: true}
	for name := range strings.SplitSeq("abcde", "") {
		table.Columns = append(table.Columns, &pb.Column{Name: name})
	}
	for position, name := range indexNames {
		index := &pb.Index{Name: name, KeyspaceId: uint32(position), State: pb.IndexState_INDEX_STATE_PUBLIC}
		for _, letter := range strings.ToLower(name) {
			index.Parts = append(index.Parts, &pb.KeyPart{ColumnIndex: uint32(letter - 'a')})
		}
		table.Indexes = append(table.Indexes, index)
	}
	return catalog.Table{Table: table}
}

func setRewriteTime(table *pb.Table, rewriteTime time.Time) {
	table.Indexes[0].PublicTimestamp = keys.MakeTimestamp(rewriteTime)
	table.SwitchTimestamp = table.Indexes[0].PublicTimestamp + 1
}

func TestRemovals(t *testing.T) {
	for name, test := range map[string]struct {
		indexNames, expected string
		adjustInput          func(*pb.Table, *indexUsage)
	}{
		"duplicates":     {"a A e", "A:a e:PRIMARY a:", func(*pb.Table, *indexUsage) {}},
		"chain":          {"a ab abc", "ab:abc a:abc", func(_ *pb.Table, usage *indexUsage) { usage.readTimes[metakv.MakeReadTimeKey(0)] = time.Now() }},
		"old read":       {"a", "a:", func(_ *pb.Table, usage *indexUsage) { usage.readTimes[metakv.MakeReadTimeKey(0)] = time.Unix(1, 0) }},
		"order":          {"a ab", "ab: a:", func(_ *pb.Table, usage *indexUsage) { usage.isReadInOrder[0] = true }},
		"unique":         {"a ab", "ab:", func(table *pb.Table, _ *indexUsage) { table.Indexes[0].IsUnique = true }},
		"invisible":      {"a ab", "ab: a:", func(table *pb.Table, _ *indexUsage) { table.Indexes[1].IsInvisible = true }},
		"sharded":        {"a ab", "ab: a:", func(table *pb.Table, _ *indexUsage) { table.Indexes[1].ShardCount = 8 }},
		"being built":    {"a ab", "a:", func(table *pb.Table, _ *indexUsage) { table.Indexes[1].State = pb.IndexState_INDEX_STATE_WRITE_ONLY }},
		"counter":        {"a b", "b:", func(table *pb.Table, _ *indexUsage) { table.Columns[0].IsAutoIncrement = true }},
		"recent rewrite": {"a", "", func(table *pb.Table, _ *indexUsage) { setRewriteTime(table, time.Now()) }},
		"old rewrite":    {"a", "a:", func(table *pb.Table, _ *indexUsage) { setRewriteTime(table, time.Now().Add(-2*time.Hour)) }},
		"foreign key": {"a ab b c", "c:", func(table *pb.Table, _ *indexUsage) {
			table.ForeignKeys = []*pb.ForeignKey{{ColumnNames: []string{"A"}, Parent: table.GetTableName(), ParentColumnNames: []string{"b"}}}
		}},
	} {
		table := makeTable(strings.Fields(test.indexNames)...)
		usage := &indexUsage{readTimes: map[string]time.Time{}, isReadInOrder: map[uint32]bool{}, minReadTime: time.Now().Add(-time.Hour)}
		test.adjustInput(table.Table, usage)
		redundant, unused := usage.listRemovals(table, listForeignKeyColumns(table, []catalog.Table{table}))
		var actual []string
		for _, removal := range append(redundant, unused...) {
			actual = append(actual, removal.Index+":"+removal.ReplacedBy)
		}
		require.Equal(t, test.expected, strings.Join(actual, " "), name)
	}
}

func TestRewrittenIndexKeepsItsReadsInOrder(t *testing.T) {
	table := makeTable("a", "ab")
	report := &statementstats.Report{Variants: []*statementstats.Variant{{
		Keys: []statementstats.Key{{Index: "a", KeyspaceID: 99, IsOrdered: true}}, Counters: statementstats.Counters{LastSeen: time.Now()},
	}}}
	usage, err := readIndexUsage(t.Context(), metakvtest.NewMemory(concurrency.System), []catalog.Table{table}, report, time.Hour)
	require.NoError(t, err)
	redundant, unused := usage.listRemovals(table, nil)
	require.Empty(t, redundant)
	require.Len(t, unused, 1)
	require.Equal(t, "ab", unused[0].Index)
}

func TestMergedIndexesServeEveryCandidate(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var candidates []statementstats.Candidate
		var requirements []*requirement
		for range rapid.IntRange(1, 12).Draw(t, "candidate_count") {
			parts := rapid.Permutation([]statementstats.Part{{Column: "a"}, {Column: "b"}, {Column: "c"}}).Draw(t, "parts")[:rapid.IntRange(1, 3).Draw(t, "part_count")]
			candidate := statementstats.Candidate{Parts: parts, EqualPartCount: rapid.IntRange(0, len(parts)).Draw(t, "equal_count"), NeedsExactParts: rapid.Bool().Draw(t, "is_exact")}
			candidates, requirements = append(candidates, candidate), append(requirements, &requirement{candidate, []*statementstats.Variant{{}}})
		}
		merged := mergeRequirements(requirements)
		for _, candidate := range candidates {
			isServed := false
			for _, index := range merged {
				isServed = isServed || isServedBy(candidate, index.Parts)
			}
			require.True(t, isServed, candidate)
		}
	})
}

func TestProposalEndsOnceAnotherIndexServesItsStatement(t *testing.T) {
	table, buildTime := makeTable("a"), time.Now()
	table.Indexes[0].PublicTimestamp = keys.MakeTimestamp(buildTime)
	scan := &statementstats.Variant{
		Candidates: []statementstats.Candidate{{Parts: []statementstats.Part{{Column: "a"}, {Column: "b"}}}},
		Counters:   statementstats.Counters{FirstSeen: buildTime.Add(-time.Hour), LastSeen: buildTime.Add(time.Second)},
	}
	lookup := &statementstats.Variant{Keys: []statementstats.Key{{}}, Counters: statementstats.Counters{FirstSeen: buildTime, LastSeen: buildTime.Add(time.Minute)}}
	require.Empty(t, listProposals([]catalog.Table{table}, []*statementstats.Variant{scan, lookup}))
	scan.LastSeen = lookup.LastSeen
	require.Len(t, listProposals([]catalog.Table{table}, []*statementstats.Variant{scan, lookup}), 1)
}
