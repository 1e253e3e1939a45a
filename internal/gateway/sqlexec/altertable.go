package sqlexec

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// MySQL's limits.
const (
	maxColumnCount  = 4096
	maxKeyPartCount = 16
	maxPrefixBytes  = 3072
)

const redundantIndexCode = 1831

var errUnsupportedIndexType = sqlerror.NewNotSupported("FULLTEXT, SPATIAL, VECTOR, HASH and partial indexes")

// alterTable runs one kind of change, because each kind is atomic only by itself: any number of
// added indexes, one dropped index, or any number of renames and visibility changes.
func (session *Session) alterTable(ctx *sql.Context, alter *ast.AlterTable, visibilityChanges []sqlparse.VisibilityChange) error {
	table, err := session.getAuthorizedTable(ctx, alter.Table, ast.AuthType_INDEX)
	if err != nil {
		return err
	}
	clauses := map[string][]*ast.DDL{}
	for _, clause := range alter.Statements {
		if clause.IndexSpec.Type == ast.PrimaryStr {
			return sqlerror.NewNotSupported("changing the primary key")
		}
		action := strings.ToLower(clause.IndexSpec.Action)
		clauses[action] = append(clauses[action], clause)
	}
	switch clauseCount := len(alter.Statements) + len(visibilityChanges); clauseCount {
	case 0:
		return nil
	case len(clauses[ast.CreateStr]):
		return session.account.hideFurtherDuplicates(table.Table, session.addIndexes(ctx, table, alter.Statements))
	case len(clauses[ast.RenameStr]) + len(visibilityChanges):
		_, err := session.executor.cluster.Catalog.UpdateNamedTable(ctx, table, func(next *pb.Table) error {
			return changeIndexes(table, next, alter.Statements, visibilityChanges)
		})
		return err
	case len(clauses["disable"]) + len(clauses["enable"]):
		// As in InnoDB. mysqldump writes these clauses around the rows of every table.
		return downgradeError(ctx, true, sqlerror.IllegalOption, fmt.Errorf("the indexes of %s are always maintained", table.Name))
	case 1:
		if len(clauses[ast.DropStr]) == 1 {
			return session.dropIndex(ctx, table, alter.Statements[0])
		}
	}
	return sqlerror.NewNotSupported("DROP INDEX or ADD INDEX together with other changes; use separate statements")
}

func (session *Session) dropIndex(ctx *sql.Context, table catalog.Table, clause *ast.DDL) error {
	name := clause.IndexSpec.ToName.String()
	if strings.EqualFold(name, accesspath.PrimaryKeyName) {
		return sqlerror.NewNotSupported("changing the primary key")
	}
	remaining := table.CloneVT()
	remaining.Indexes = slices.DeleteFunc(remaining.Indexes, func(index *pb.Index) bool { return strings.EqualFold(index.Name, name) })
	if !remaining.IsAutoIncrementIndexed() {
		return sql.ErrWrongAutoKey.New()
	}
	err := session.executor.jobs.DropIndex(ctx, table.Table, name)
	if failure, ok := errors.AsType[*pb.JobFailure](err); ok {
		return downgradeError(ctx, clause.IfExists && failure.Kind == pb.FailureKind_FAILURE_KIND_INDEX_NOT_FOUND, sqlerror.KeyNotDropped, err)
	} else if err != nil {
		return err
	}
	return session.waitForGateways(ctx, table.TableId)
}

// waitForGateways returns once every new transaction, on any gateway, uses the current version.
func (session *Session) waitForGateways(ctx *sql.Context, tableID uint64) error {
	tables := session.executor.cluster.Catalog
	current, err := tables.GetTableByID(ctx, tableID)
	if errors.Is(err, catalog.ErrTableNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	return tables.WaitForOlderLeases(ctx, tableID, current.Version)
}

// changeIndexes edits table. It fails if a name has passed to another index since the statement read resolved.
func changeIndexes(resolved catalog.Table, table *pb.Table, renames []*ast.DDL, visibilityChanges []sqlparse.VisibilityChange) error {
	current := catalog.Table{Table: table.CloneVT()}
	findPublic := func(name string) (*pb.Index, error) {
		if earlier := resolved.FindIndex(name); earlier != nil && current.FindSameIndex(earlier) == nil {
			return nil, sqlerror.UnknownKey.New("Key '%s' of table '%s' was renamed or dropped by a concurrent statement", name, table.Name)
		}
		if index := (catalog.Table{Table: table}).FindIndex(name); index != nil && index.State == pb.IndexState_INDEX_STATE_PUBLIC {
			return index, nil
		}
		return nil, sqlerror.UnknownKey.New("Key '%s' doesn't exist in table '%s'", name, table.Name)
	}
	for _, change := range visibilityChanges {
		index, err := findPublic(change.IndexName)
		if err != nil {
			return err
		}
		index.IsInvisible = change.IsInvisible
	}
	for _, rename := range renames {
		index, err := findPublic(rename.IndexSpec.FromName.String())
		if err != nil {
			return err
		}
		index.Name = ""
		if err := checkIndexName(table, rename.IndexSpec.ToName.String()); err != nil {
			return err
		}
		index.Name = rename.IndexSpec.ToName.String()
	}
	return nil
}

func checkIndexName(table *pb.Table, name string) error {
	if strings.EqualFold(name, accesspath.PrimaryKeyName) {
		return sqlerror.WrongIndexName.New("Incorrect index name '%s'", name)
	}
	if (catalog.Table{Table: table}).FindIndex(name) != nil {
		return sqlerror.DuplicateKeyName.New("Duplicate key name '%s'", name)
	}
	return checkIdentifier(name)
}

// makeIndex returns the descriptor of a new index. An unnamed one is named after its first column.
func makeIndex(ctx *sql.Context, table *pb.Table, spec *ast.IndexSpec) (*pb.Index, error) {
	index := &pb.Index{Name: spec.ToName.String(), IsUnique: strings.EqualFold(spec.Type, ast.UniqueStr), Encoding: pb.CurrentKeyEncoding}
	if spec.Type != "" && !index.IsUnique {
		return nil, errUnsupportedIndexType
	}
	if err := defineIndex(ctx, index, table, spec); err != nil {
		return nil, err
	}
	if index.Name == "" {
		base := "functional_index"
		if first := index.Parts[0]; first.Expression == "" {
			base = fmt.Sprintf("%.60s", table.Columns[first.ColumnIndex].Name)
		}
		index.Name = base
		for suffix := 2; checkIndexName(table, index.Name) != nil; suffix++ {
			index.Name = fmt.Sprintf("%s_%d", base, suffix)
		}
	}
	return index, checkIndexName(table, index.Name)
}

// warnAboutRedundantIndexes examines the indexes of table after the first existingCount.
func warnAboutRedundantIndexes(ctx *sql.Context, table *pb.Table, existingCount int) {
	for offset, index := range table.Indexes[existingCount:] {
		if slices.ContainsFunc(table.Indexes[:existingCount+offset], index.HasSameKey) {
			ctx.Warn(redundantIndexCode, "Duplicate index '%s' defined on the table '%s.%s'", index.Name, table.Database, table.Name)
		}
	}
}

// defineIndex sets the parts and options of an index or a primary key.
func defineIndex(ctx *sql.Context, index *pb.Index, table *pb.Table, spec *ast.IndexSpec) error {
	isOrderedType := func(name string) bool { return name == "" || strings.EqualFold(name, "btree") }
	if spec.Predicate != nil || !isOrderedType(spec.Using.String()) {
		return errUnsupportedIndexType
	}
	for _, option := range spec.Options {
		switch name := strings.ToLower(option.Name); {
		case name == "comment":
			index.Comment = string(option.Value.Val)
		case name == "visible" || name == "invisible":
			index.IsInvisible = name == "invisible"
		case name != "using" || !isOrderedType(option.Using):
			return sqlerror.NewNotSupported("the index option %s %s", option.Name, option.Using)
		}
	}
	if len(spec.Fields) > maxKeyPartCount {
		return sqlerror.TooManyKeyParts.New("Too many key parts specified; max %d parts allowed", maxKeyPartCount)
	}
	for _, field := range spec.Fields {
		part, err := makeKeyPart(ctx, table, field)
		if err != nil {
			return err
		}
		if part.Expression == "" && slices.ContainsFunc(index.Parts, func(other *pb.KeyPart) bool {
			return other.Expression == "" && other.ColumnIndex == part.ColumnIndex
		}) {
			return sqlerror.DuplicateColumn.New("Duplicate column name '%s'", field.Column)
		}
		index.Parts = append(index.Parts, part)
	}
	return nil
}

func makeKeyPart(ctx *sql.Context, table *pb.Table, field *ast.IndexField) (*pb.KeyPart, error) {
	part := &pb.KeyPart{IsDescending: strings.EqualFold(field.Order, ast.DescScr)}
	if field.Expression != nil {
		var err error
		part.Expression, err = formatKeyExpression(ctx, table, field.Expression)
		return part, err
	}
	columnIndex := slices.IndexFunc(table.Columns, func(column *pb.Column) bool { return !column.IsHidden && field.Column.EqualString(column.Name) })
	if columnIndex < 0 {
		return nil, sqlerror.UnknownKeyColumn.New("Key column '%s' doesn't exist in table", field.Column)
	}
	part.ColumnIndex = uint32(columnIndex)
	if field.Length == nil {
		return part, nil
	}
	column, err := rowcodec.NewColumn(table.Columns[columnIndex])
	if err != nil {
		return nil, err
	}
	length, err := strconv.ParseInt(string(field.Length.Val), 10, 32)
	switch stringType, isString := column.Type.(sql.StringType); {
	case err == nil && length == 0:
		return nil, sqlerror.EmptyKeyPart.New("Key part '%s' length cannot be 0", field.Column)
	case err != nil || !isString || length > stringType.MaxCharacterLength():
		return nil, sqlerror.WrongPrefix.New("Incorrect prefix key: column '%s' is not a string, or is shorter than %s", field.Column, field.Length.Val)
	case length*stringType.CharacterSet().MaxLength() > maxPrefixBytes:
		return nil, sqlerror.KeyTooLong.New("Specified key was too long; max prefix length is %d bytes", maxPrefixBytes)
	}
	part.PrefixLength = uint32(length)
	return part, nil
}
