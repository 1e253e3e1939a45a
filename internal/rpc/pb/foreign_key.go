package pb

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"
)

// These separate the table's name from the number in the generated name of a constraint.
const (
	ForeignKeyNameInfix = "_ibfk_"
	CheckNameInfix      = "_chk_"
)

// MakeConstraintName returns a generated name. It shortens tableName to keep the limit of an identifier.
func MakeConstraintName(tableName, infix, suffix string) string {
	const maxNameLength = 64
	return fmt.Sprintf("%.*s%s%s", maxNameLength-len(infix)-utf8.RuneCountInString(suffix), tableName, infix, suffix)
}

// ChangesChildren reports whether the action is CASCADE or SET NULL. All others reject the change of the parent row.
func (action ReferentialAction) ChangesChildren() bool {
	return action == ReferentialAction_REFERENTIAL_ACTION_CASCADE || action == ReferentialAction_REFERENTIAL_ACTION_SET_NULL
}

// FormatKeywords returns the action in SQL.
func (action ReferentialAction) FormatKeywords() string {
	return strings.ReplaceAll(strings.TrimPrefix(action.String(), "REFERENTIAL_ACTION_"), "_", " ")
}

// GetAction returns the action for the deletion or the update of a parent row.
func (key *ForeignKey) GetAction(isDeletion bool) ReferentialAction {
	if isDeletion {
		return key.OnDelete
	}
	return key.OnUpdate
}

// GetTableName returns the table's database and name.
func (table *Table) GetTableName() *TableName {
	return &TableName{Database: table.GetDatabase(), Name: table.GetName()}
}

// FindColumn returns the index of a declared column, or -1.
func (table *Table) FindColumn(name string) int {
	return slices.IndexFunc(table.Columns, func(column *Column) bool { return !column.IsHidden && strings.EqualFold(column.Name, name) })
}

// ListAllForeignKeys returns the table's foreign keys, and then those of the target of its change.
func (table *Table) ListAllForeignKeys() []*ForeignKey {
	return slices.Concat(table.GetForeignKeys(), table.GetChange().GetTarget().GetForeignKeys())
}

// ListUnvalidatedForeignKeys returns the foreign keys that the job of the change must validate.
func (change *TableChange) ListUnvalidatedForeignKeys() []*ForeignKey {
	return slices.DeleteFunc(slices.Clone(change.GetTarget().GetForeignKeys()), func(key *ForeignKey) bool { return !key.NeedsValidation })
}
