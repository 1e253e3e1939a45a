package advisor

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/gateway/statementstats"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlparse"
)

// Removal is an index to drop.
type Removal struct {
	Statement string `json:"statement"`
	Table     string `json:"table"`
	Index     string `json:"index"`
	// ReplacedBy names the key that begins with the parts of a redundant index.
	ReplacedBy string `json:"replaced_by,omitempty"`
	// UnusedSince starts the period in which no statement has read an unused index.
	UnusedSince time.Time `json:"unused_since,omitzero"`
	// IsTentative is set if that period is too short for Statement to be offered as runnable.
	IsTentative bool `json:"is_tentative,omitempty"`
}

// indexUsage says when and how statements have read indexes.
type indexUsage struct {
	// readTimes is keyed by metakv.MakeReadTimeKey, and isReadInOrder by keyspace id.
	readTimes     map[string]time.Time
	isReadInOrder map[uint32]bool
	// candidates is keyed by table id.
	candidates    map[uint64][]statementstats.Candidate
	observedSince time.Time
	// An index without a read after minReadTime is unused.
	minReadTime time.Time
}

func readIndexUsage(ctx context.Context, metadata metakv.Store, tables []catalog.Table, report *statementstats.Report, unusedDuration time.Duration) (*indexUsage, error) {
	usage := &indexUsage{map[string]time.Time{}, map[uint32]bool{}, map[uint64][]statementstats.Candidate{}, report.FirstStartTime, time.Now().Add(-unusedDuration)}
	entries, _, err := metadata.List(ctx, metakv.ReadTimePrefix)
	for _, entry := range entries {
		seconds, _ := metakv.DecodeNumber(entry)
		usage.readTimes[entry.Key] = time.Unix(int64(seconds), 0)
	}
	tablesByID := map[uint64]catalog.Table{}
	for _, table := range tables {
		tablesByID[table.TableId] = table
	}
	// The stored times survive restarts, and the statistics are more recent.
	for _, variant := range report.Variants {
		for _, candidate := range variant.Candidates {
			usage.candidates[candidate.TableID] = append(usage.candidates[candidate.TableID], candidate)
		}
		for _, key := range variant.Keys {
			keyspaceID := findCurrentKeyspace(tablesByID[key.TableID], key)
			timeKey := metakv.MakeReadTimeKey(keyspaceID)
			usage.readTimes[timeKey] = getLatestTime(usage.readTimes[timeKey], variant.LastSeen)
			usage.isReadInOrder[keyspaceID] = usage.isReadInOrder[keyspaceID] || key.IsOrdered
		}
	}
	return usage, err
}

// findCurrentKeyspace returns the keyspace of key, or if table no longer has that, the one of the index with the same name.
func findCurrentKeyspace(table catalog.Table, key statementstats.Key) uint32 {
	keyspaceID := key.KeyspaceID
	for _, index := range table.GetIndexes() {
		if index.KeyspaceId == key.KeyspaceID {
			return key.KeyspaceID
		} else if index.Name == key.Index {
			keyspaceID = index.KeyspaceId
		}
	}
	return keyspaceID
}

// mayHaveLostReadTime reports whether a rewrite or a bulk load may have moved index to a new keyspace, which has no read time.
func mayHaveLostReadTime(table catalog.Table, index *pb.Index) bool {
	return index.PublicTimestamp <= table.SwitchTimestamp && table.SwitchTimestamp > 0 ||
		index.PublicTimestamp <= table.ReadableTimestamp && uint64(table.KeyspaceId) != table.TableId
}

func getLatestTime(times ...time.Time) time.Time {
	return slices.MaxFunc(times, time.Time.Compare).UTC()
}

// listForeignKeyColumns returns the columns of table in each foreign key of which it is the child or the parent.
func listForeignKeyColumns(table catalog.Table, tables []catalog.Table) (columnLists [][]string) {
	for _, key := range table.ListAllForeignKeys() {
		columnLists = append(columnLists, key.ColumnNames)
	}
	for _, child := range tables {
		for _, key := range catalog.SelectForeignKeys(child.ListAllForeignKeys(), table.GetTableName()) {
			columnLists = append(columnLists, key.ParentColumnNames)
		}
	}
	return columnLists
}

// mayEnforceConstraint is true even if another index could enforce the same constraint.
func mayEnforceConstraint(table catalog.Table, index *pb.Index, foreignKeyColumns [][]string) bool {
	parts := convertParts(table, index.Parts)
	needsAutoIncrementIndex := !table.CopyWithoutIndexes(table.Indexes).IsAutoIncrementIndexed()
	return index.IsUnique || needsAutoIncrementIndex && parts[0].Column != "" && table.Columns[index.Parts[0].ColumnIndex].IsAutoIncrement ||
		slices.ContainsFunc(foreignKeyColumns, func(names []string) bool {
			return slices.EqualFunc(parts[:min(len(parts), len(names))], names, func(part statementstats.Part, name string) bool { return strings.EqualFold(part.Column, name) })
		})
}

func isReadable(table catalog.Table, index *pb.Index) bool {
	return index.State == pb.IndexState_INDEX_STATE_PUBLIC && table.FindUnverifiedIndex(index) == nil
}

// canReplace reports whether key serves every read of index. A longer index lacks the order of the primary key after the parts of index.
func (usage *indexUsage) canReplace(key, index *pb.Index) bool {
	return !key.IsInvisible && key.ShardCount == index.ShardCount && (len(key.Parts) == len(index.Parts) || !usage.isReadInOrder[index.KeyspaceId]) &&
		slices.EqualFunc(key.Parts[:min(len(key.Parts), len(index.Parts))], index.Parts, (*pb.KeyPart).EqualVT)
}

func (usage *indexUsage) listRemovals(table catalog.Table, foreignKeyColumns [][]string) (redundant, unused []Removal) {
	kept := []*pb.Index{{Name: accesspath.PrimaryKeyName, Parts: table.PrimaryKey, ShardCount: table.ShardCount}}
	var optional []*pb.Index
	for _, index := range table.Indexes {
		switch {
		case !isReadable(table, index):
		case mayEnforceConstraint(table, index, foreignKeyColumns):
			kept = append(kept, index)
		default:
			optional = append(optional, index)
		}
	}
	requiredCount := len(kept)
	slices.SortStableFunc(optional, func(left, right *pb.Index) int { return len(right.Parts) - len(left.Parts) })
	// A replacement inherits the reads of a redundant index.
	readTimes := map[*pb.Index]time.Time{}
	for _, index := range optional {
		position := slices.IndexFunc(kept, func(key *pb.Index) bool { return usage.canReplace(key, index) })
		if position < 0 {
			position, kept = len(kept), append(kept, index)
		} else {
			redundant = append(redundant, makeRemoval(table, index, kept[position].Name, time.Time{}))
		}
		readTimes[kept[position]] = getLatestTime(readTimes[kept[position]], usage.readTimes[metakv.MakeReadTimeKey(index.KeyspaceId)])
	}
	for _, index := range kept[requiredCount:] {
		switch readTime := readTimes[index]; {
		case readTime.IsZero() && slices.ContainsFunc(usage.candidates[table.TableId], func(candidate statementstats.Candidate) bool {
			return isServedBy(candidate, convertParts(table, index.Parts))
		}):
			// The statement that needs the index has not run since its build.
		case readTime.IsZero():
			removal := makeRemoval(table, index, "", getLatestTime(usage.observedSince, keys.GetWallTime(max(index.PublicTimestamp, table.ReadableTimestamp))))
			removal.IsTentative = removal.UnusedSince.After(usage.minReadTime)
			if !mayHaveLostReadTime(table, index) || keys.GetWallTime(index.PublicTimestamp).Before(usage.minReadTime) {
				unused = append(unused, removal)
			}
		case readTime.Before(usage.minReadTime):
			unused = append(unused, makeRemoval(table, index, "", readTime))
		}
	}
	return redundant, unused
}

func makeRemoval(table catalog.Table, index *pb.Index, replacedBy string, unusedSince time.Time) Removal {
	statement := fmt.Sprintf("DROP INDEX %s ON %s", sqlparse.QuoteIdentifier(index.Name), quoteTableName(table))
	return Removal{Statement: statement, Table: table.GetQualifiedName(), Index: index.Name, ReplacedBy: replacedBy, UnusedSince: unusedSince}
}
