package ddltext

// The binlog's statements derive from the descriptors before and after a change, and not from a client's text. That text may
// have clauses that MySQL lacks, leaves names to be generated, and does not exist for an import or a restore.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlparse"
)

// Statement is a schema change that MySQL accepts with foreign_key_checks off.
type Statement struct {
	// Database is the default database. With IsAboutDatabase, it need not exist.
	Database        string
	IsAboutDatabase bool
	Text            string
	// Collation is that of the connection.
	Collation sql.CollationID
}

type statementList []Statement

func (statements *statementList) addText(database, text string) {
	*statements = append(*statements, Statement{Database: database, Text: text, Collation: sql.Collation_utf8mb4_0900_ai_ci})
}

// ListStatements returns the statements that repeat a change on a replica. A table that has bulk rows is empty after them.
func ListStatements(change *pb.SchemaChange) ([]Statement, error) {
	var statements statementList
	if database := change.CreatedDatabase; database != nil {
		statements.addText(database.Name, FormatCreateDatabase(database.Name, ParseCollation(database.Collation), false))
		statements[0].IsAboutDatabase = true
	} else if name := change.DroppedDatabase; name != "" {
		statements.addText(name, "DROP DATABASE IF EXISTS "+sqlparse.QuoteIdentifier(name))
		statements[0].IsAboutDatabase = true
	} else if view := change.WrittenView.CloneVT(); view != nil {
		// A replica does not have the accounts, and would stop at the next view that reads one whose definer is missing.
		view.Security = "INVOKER"
		statements.addText(view.Database, "CREATE OR REPLACE "+FormatCreateView(view, view.ColumnNames, view.Query))
		statements[0].Collation = ParseCollation(view.Collation)
	}
	for _, view := range change.DroppedViews {
		statements.addText(view.Database, "DROP VIEW IF EXISTS "+sqlparse.QuoteIdentifier(view.Name))
	}
	// Under a filter, a rename is a drop or a creation, and another table may take the dropped one's name.
	for _, difference := range change.Tables {
		if difference.After == nil {
			statements.addDrop(difference.Before)
		}
	}
	statements.addRenames(change.Tables)
	for _, difference := range change.Tables {
		if err := statements.addTable(difference); err != nil {
			return nil, fmt.Errorf("print the change of table %s.%s: %w", difference.After.GetDatabase(), difference.After.GetName(), err)
		}
	}
	return statements, nil
}

func formatQualifiedName(database, name string) string {
	return sqlparse.QuoteIdentifier(database) + "." + sqlparse.QuoteIdentifier(name)
}

// addRenames renames all tables in one statement. A table whose new name is still taken passes through a temporary one.
func (statements *statementList) addRenames(differences []*pb.TableDifference) {
	renamed := slices.DeleteFunc(slices.Clone(differences), func(difference *pb.TableDifference) bool {
		return difference.Before == nil || difference.After == nil || difference.Before.GetTableName().EqualVT(difference.After.GetTableName())
	})
	var pairs, finalPairs []string
	for position, difference := range renamed {
		before, after := difference.Before, difference.After
		newName := formatQualifiedName(after.Database, after.Name)
		if slices.ContainsFunc(renamed[position+1:], func(later *pb.TableDifference) bool {
			return strings.EqualFold(formatQualifiedName(later.Before.Database, later.Before.Name), newName)
		}) {
			temporaryName := formatQualifiedName(after.Database, fmt.Sprintf("_rangefill_rename_%d", after.TableId))
			finalPairs, newName = append(finalPairs, temporaryName+" TO "+newName), temporaryName
		}
		pairs = append(pairs, formatQualifiedName(before.Database, before.Name)+" TO "+newName)
	}
	if len(pairs) > 0 {
		statements.addText(renamed[0].After.Database, "RENAME TABLE "+strings.Join(append(pairs, finalPairs...), ", "))
	}
}

func (statements *statementList) addDrop(table *pb.Table) {
	statements.addText(table.Database, "DROP TABLE IF EXISTS "+sqlparse.QuoteIdentifier(table.Name))
}

// addTable ignores a dropped table.
func (statements *statementList) addTable(difference *pb.TableDifference) error {
	if difference.After == nil {
		return nil
	}
	before := difference.Before
	isRecreated := before != nil && difference.HasBulkRows && len(difference.Origins) > 0
	if isRecreated {
		statements.addDrop(before)
	}
	codec, err := makeReplicaDefinition(difference.After)
	if err != nil {
		return err
	}
	printer, after := NewPrinter(sql.NewEmptyContext(), codec), codec.Descriptor
	if before == nil || isRecreated {
		statements.addText(after.Database, printer.FormatTable(after.Indexes, ""))
		return nil
	}
	if difference.HasBulkRows {
		statements.addText(after.Database, "TRUNCATE TABLE "+sqlparse.QuoteIdentifier(after.Name))
	}
	oldCodec, err := makeReplicaDefinition(before)
	if err != nil {
		return err
	}
	for _, clauses := range listAlterations(printer, oldCodec.Descriptor, difference) {
		if clauses = slices.DeleteFunc(clauses, func(clause string) bool { return clause == "" }); len(clauses) > 0 {
			statements.addText(after.Database, "ALTER TABLE "+sqlparse.QuoteIdentifier(after.Name)+" "+strings.Join(clauses, ", "))
		}
	}
	return nil
}
