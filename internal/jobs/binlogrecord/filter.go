package binlogrecord

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"rangefill/internal/rpc/pb"
)

// tableFilter selects the tables, views and databases of the log. Without patterns it selects all.
type tableFilter []tablePattern

type tablePattern struct{ database, table *regexp.Regexp }

// parseFilter takes DATABASE.TABLE patterns, in which * and % match any text. Like names, they ignore case.
func parseFilter(patterns []string) (filter tableFilter, _ error) {
	compile := func(pattern string) *regexp.Regexp {
		return regexp.MustCompile("(?is)^" + strings.NewReplacer(`\*`, ".*", "%", ".*").Replace(regexp.QuoteMeta(strings.ToValidUTF8(pattern, "?"))) + "$")
	}
	for _, pattern := range patterns {
		database, table, _ := strings.Cut(strings.TrimSpace(pattern), ".")
		if database == "" || table == "" {
			return nil, fmt.Errorf("table pattern %q must have the form DATABASE.TABLE, such as shop.orders or shop.*", pattern)
		}
		filter = append(filter, tablePattern{compile(database), compile(table)})
	}
	return filter, nil
}

func (filter tableFilter) hasDatabase(database string) bool {
	return len(filter) == 0 || slices.ContainsFunc(filter, func(pattern tablePattern) bool { return pattern.database.MatchString(database) })
}

func (filter tableFilter) hasTable(database, name string) bool {
	return len(filter) == 0 || slices.ContainsFunc(filter, func(pattern tablePattern) bool {
		return pattern.database.MatchString(database) && pattern.table.MatchString(name)
	})
}

// selectChange returns the part of change that concerns the selected names. A table that is renamed to such a name
// is created with its rows, and one that is renamed from it is dropped.
func (filter tableFilter) selectChange(change *pb.SchemaChange) *pb.SchemaChange {
	change = change.CloneVT()
	change.Tables = slices.DeleteFunc(change.Tables, func(difference *pb.TableDifference) bool {
		if after := difference.After; after != nil && !filter.hasTable(after.Database, after.Name) {
			difference.After, difference.Origins, difference.HasBulkRows = nil, nil, false
		}
		if before := difference.Before; before != nil && !filter.hasTable(before.Database, before.Name) {
			difference.Before, difference.Origins, difference.HasBulkRows = nil, nil, difference.After != nil
		}
		return difference.Before == nil && difference.After == nil
	})
	if created := change.CreatedDatabase; created != nil && !filter.hasDatabase(created.Name) {
		change.CreatedDatabase = nil
	}
	if !filter.hasDatabase(change.DroppedDatabase) {
		change.DroppedDatabase = ""
	}
	// A replica rejects a view of a table that it lacks.
	isOmitted := func(source *pb.ViewSource) bool { return !filter.hasTable(source.Database, source.Name) }
	if view := change.WrittenView; view != nil && (!filter.hasTable(view.Database, view.Name) || slices.ContainsFunc(view.Sources, isOmitted)) {
		change.WrittenView, change.DroppedViews = nil, append(change.DroppedViews, &pb.TableName{Database: view.Database, Name: view.Name})
	}
	change.DroppedViews = slices.DeleteFunc(change.DroppedViews, func(view *pb.TableName) bool { return !filter.hasTable(view.Database, view.Name) })
	return change
}
