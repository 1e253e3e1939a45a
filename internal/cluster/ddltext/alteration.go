package ddltext

import (
	"fmt"
	"slices"
	"strings"

	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlparse"
)

// alteration collects the clauses that turn one definition of a table into another.
type alteration struct {
	printer       *Printer
	before, after *pb.Table
	origins       []*pb.ColumnOrigin
	// The clauses of three consecutive statements. MySQL cannot drop and add a foreign key of one name together.
	firstClauses, mainClauses, lastClauses []string
}

// listAlterations returns the clauses of each ALTER TABLE. Without origins, only the indexes can differ in more than
// the names that follow a renamed table or column, which MySQL changes by itself.
func listAlterations(printer *Printer, before *pb.Table, difference *pb.TableDifference) [][]string {
	change := alteration{printer: printer, before: before, after: printer.codec.Descriptor, origins: difference.Origins}
	if len(change.origins) > 0 {
		change.addColumns()
		change.addPrimaryKey()
		change.addChecks()
		change.addForeignKeys()
		change.addOptions()
	}
	change.addIndexes()
	if difference.IsCopy && len(change.mainClauses) > 0 {
		change.addClause("ALGORITHM=COPY")
	}
	return [][]string{change.firstClauses, change.mainClauses, change.lastClauses}
}

func (change *alteration) addClause(words ...string) {
	// The printer omits a clause that an earlier release has stored, and that MySQL would reject.
	if !slices.Contains(words, "") {
		change.mainClauses = append(change.mainClauses, strings.Join(words, " "))
	}
}

// findOrigin returns the index that a column had before the change, or -1.
func (change *alteration) findOrigin(columnIndex int) int {
	if len(change.origins) == 0 || columnIndex < 0 {
		return columnIndex
	}
	return int(change.origins[columnIndex].ColumnIndex)
}

func (change *alteration) addColumns() {
	for columnIndex, column := range change.before.Columns {
		if !column.IsHidden && !slices.ContainsFunc(change.origins, func(origin *pb.ColumnOrigin) bool { return int(origin.ColumnIndex) == columnIndex }) {
			change.addClause("DROP COLUMN", sqlparse.QuoteIdentifier(column.Name))
		}
	}
	position, lastFixedOrigin := "FIRST", -1
	for columnIndex, column := range change.after.Columns[:len(change.printer.columns)] {
		switch origin := change.findOrigin(columnIndex); {
		case origin < 0:
			change.addClause("ADD COLUMN", change.formatNewColumn(columnIndex), position)
		case origin < lastFixedOrigin:
			change.addClause(change.formatChangedColumn(columnIndex), position)
		default:
			if lastFixedOrigin = origin; !hasSameDeclaration(change.before.Columns[origin], column) {
				change.addClause(change.formatChangedColumn(columnIndex))
			}
		}
		position = "AFTER " + sqlparse.QuoteIdentifier(column.Name)
	}
}

func hasSameDeclaration(before, after *pb.Column) bool {
	expected := before.CloneVT()
	expected.FieldIndex, expected.MissingValue, expected.LacksDefault = after.FieldIndex, after.MissingValue, after.LacksDefault
	return expected.EqualVT(after)
}

func (change *alteration) formatChangedColumn(columnIndex int) string {
	column, oldName := change.after.Columns[columnIndex], change.before.Columns[change.findOrigin(columnIndex)].Name
	return selectValue(oldName == column.Name, "MODIFY COLUMN ", "CHANGE COLUMN "+sqlparse.QuoteIdentifier(oldName)+" ") + change.printer.FormatColumn(columnIndex, column)
}

// formatNewColumn gives the existing rows the value that they have here. If the default is an expression, such as
// CURRENT_TIMESTAMP, the column first has that value as its default.
func (change *alteration) formatNewColumn(columnIndex int) string {
	column, printer := change.after.Columns[columnIndex], change.printer
	definition := printer.FormatColumn(columnIndex, column)
	if declared := printer.columns[columnIndex].Default; declared == nil || declared.IsLiteral() || change.origins[columnIndex].IsComputedDefault {
		return definition
	}
	change.lastClauses = append(change.lastClauses, "MODIFY COLUMN "+definition)
	bare := column.CloneVT()
	bare.DefaultExpression, bare.OnUpdateExpression = "", ""
	return printer.FormatColumn(columnIndex, bare) + " DEFAULT " + formatLiteral(printer.codec.Columns[columnIndex], column.MissingValue)
}

// keepsParts reports whether parts, which are those of the new definition, index the same values as oldParts.
func (change *alteration) keepsParts(oldParts, parts []*pb.KeyPart) bool {
	return slices.EqualFunc(oldParts, parts, func(oldPart, part *pb.KeyPart) bool {
		return oldPart.Expression == part.Expression && oldPart.PrefixLength == part.PrefixLength && oldPart.IsDescending == part.IsDescending &&
			(part.Expression != "" || change.findOrigin(int(part.ColumnIndex)) == int(oldPart.ColumnIndex))
	})
}

func (change *alteration) addPrimaryKey() {
	if change.keepsParts(change.before.PrimaryKey, change.after.PrimaryKey) {
		return
	}
	if len(change.before.PrimaryKey) > 0 {
		change.addClause("DROP PRIMARY KEY")
	}
	if len(change.after.PrimaryKey) > 0 {
		change.addClause("ADD PRIMARY KEY", formatKeyParts(change.after, change.after.PrimaryKey))
	}
}

func (change *alteration) addIndexes() {
	dropped, added := slices.Clone(change.before.Indexes), []*pb.Index(nil)
	for _, index := range change.after.Indexes {
		position := slices.IndexFunc(dropped, func(old *pb.Index) bool {
			// A rewrite gives an index a new keyspace. MySQL cannot change the name and the visibility together.
			isSame := old.Name == index.Name || old.HasSameKeyspace(index) && old.IsInvisible == index.IsInvisible
			return isSame && old.IsUnique == index.IsUnique && old.Comment == index.Comment && change.keepsParts(old.Parts, index.Parts)
		})
		if position < 0 {
			added = append(added, index)
			continue
		}
		if old := dropped[position]; old.Name != index.Name {
			change.addClause("RENAME INDEX", sqlparse.QuoteIdentifier(old.Name), "TO", sqlparse.QuoteIdentifier(index.Name))
		} else if old.IsInvisible != index.IsInvisible {
			change.addClause("ALTER INDEX", sqlparse.QuoteIdentifier(index.Name), selectValue(index.IsInvisible, "INVISIBLE", "VISIBLE"))
		}
		dropped = slices.Delete(dropped, position, position+1)
	}
	for _, index := range dropped {
		change.addClause("DROP INDEX", sqlparse.QuoteIdentifier(index.Name))
	}
	for _, index := range added {
		change.addClause("ADD", change.printer.formatIndex(index))
	}
}

func (change *alteration) addChecks() {
	for _, old := range change.before.Checks {
		if !slices.ContainsFunc(change.after.Checks, makeCheckMatcher(old)) {
			change.firstClauses = append(change.firstClauses, "DROP CHECK "+formatCheckName(old))
		}
	}
	for _, check := range change.after.Checks {
		if !slices.ContainsFunc(change.before.Checks, makeCheckMatcher(check)) {
			change.addClause("ADD", change.printer.formatCheck(check))
		}
	}
}

func makeCheckMatcher(check *pb.Check) func(*pb.Check) bool {
	return func(other *pb.Check) bool {
		return other.Name == check.Name && other.Expression == check.Expression && other.IsEnforced == check.IsEnforced
	}
}

func (change *alteration) addForeignKeys() {
	isKept := func(old, key *pb.ForeignKey) bool {
		return old.EqualVT(key) && !slices.ContainsFunc(key.ColumnNames, func(name string) bool {
			return change.findOrigin(change.after.FindColumn(name)) != change.before.FindColumn(name)
		})
	}
	for _, old := range change.before.ForeignKeys {
		if !slices.ContainsFunc(change.after.ForeignKeys, func(key *pb.ForeignKey) bool { return isKept(old, key) }) {
			change.firstClauses = append(change.firstClauses, "DROP FOREIGN KEY "+sqlparse.QuoteIdentifier(old.Name))
		}
	}
	for _, key := range change.after.ForeignKeys {
		if !slices.ContainsFunc(change.before.ForeignKeys, func(old *pb.ForeignKey) bool { return isKept(old, key) }) {
			change.lastClauses = append(change.lastClauses, "ADD "+rowcodec.FormatForeignKey(change.after, key))
		}
	}
}

func (change *alteration) addOptions() {
	before, after := change.before, change.after
	if collation := change.printer.Collation; collation != ParseCollation(before.Collation) {
		change.addClause("DEFAULT CHARACTER SET", collation.CharacterSet().Name(), "COLLATE", collation.Name())
	}
	if before.Comment != after.Comment {
		change.addClause("COMMENT", sqlparse.QuoteString(strings.ToValidUTF8(after.Comment, "?")))
	}
	if before.MinAutoIncrement != after.MinAutoIncrement && after.MinAutoIncrement != 0 {
		change.addClause("AUTO_INCREMENT", fmt.Sprint(after.MinAutoIncrement))
	}
}
