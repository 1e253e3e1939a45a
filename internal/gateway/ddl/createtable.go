package ddl

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// rowIDColumnName is the hidden primary key of a table that declares none.
const rowIDColumnName = "_row_id"

// The parser does not export the values of ast.ColumnKeyOption.
const (
	columnKeyNone ast.ColumnKeyOption = iota
	columnKeyPrimary
	columnKeySpatial
	columnKeyUnique
	columnKeyUniqueKey
	columnKeyBare
)

func (change *Change) createTable(ctx *sql.Context, statement *sqlparse.Statement, create *ast.DDL) error {
	databaseName, err := change.CheckTablePrivilege(ctx, create.Table, ast.AuthType_CREATE)
	if err != nil {
		return err
	}
	database, err := change.Catalog.GetDatabase(ctx, databaseName)
	if err != nil {
		return err
	}
	if err := change.checkCreationUnderLocks(ctx, databaseName, create.Table.Name.String()); err != nil {
		return err
	}
	var definition *pb.Table
	var firstValue uint64
	if create.OptLike != nil {
		definition, err = change.copyDefinition(ctx, create.OptLike, create.Table.Name.String())
	} else {
		definition, firstValue, err = makeDefinition(ctx, change.PlanStatement, statement, database)
	}
	if err != nil {
		return err
	}
	definition.Database, definition.Name = database.Name, create.Table.Name.String()
	if err := cmp.Or(sqlparse.CheckIdentifier(definition.Name), applyPartitioning(definition, statement.Partitioning), checkDefinition(definition)); err != nil {
		return err
	}
	if err := cmp.Or(change.checkShardsEnabled(ctx, definition), change.checkModifiersEnabled(ctx, definition), change.checkExpressionsEnabled(ctx, definition)); err != nil {
		return err
	}
	if slices.ContainsFunc(definition.Columns, (*pb.Column).IsGenerated) {
		if err := change.RequireFeature(ctx, clusterversion.GeneratedColumns); err != nil {
			return err
		}
	}
	if err := change.dropImplicitDefaults(ctx, definition, statement.ColumnsWithoutDefault); err != nil {
		return err
	}
	if err := change.resolveParents(ctx, definition, false); err != nil {
		return err
	}
	if err := checkTableRoundTrip(ctx, change.PlanStatement, definition, database); err != nil {
		return err
	}
	warnAboutRedundantIndexes(ctx, definition, 0)
	err = change.repeatAttempts(ctx, func() error {
		_, err := change.Catalog.CreateTableWithCounter(allowOrphans(ctx), definition, firstValue)
		return err
	})
	return sqlerror.DowngradeError(ctx, create.IfNotExists && errors.Is(err, catalog.ErrTableExists), sqlerror.TableExists, err)
}

// dropImplicitDefaults applies DROP DEFAULT to the named columns, which are nullable.
func (change *Change) dropImplicitDefaults(ctx *sql.Context, definition *pb.Table, columnNames []string) error {
	if len(columnNames) == 0 {
		return nil
	}
	isEnabled, err := change.Catalog.IsFeatureEnabled(ctx, clusterversion.DroppedDefaults)
	for _, column := range definition.Columns {
		column.LacksDefault = isEnabled && slices.Contains(columnNames, column.Name)
	}
	return err
}

func (change *Change) copyDefinition(ctx *sql.Context, like *ast.OptLike, tableName string) (*pb.Table, error) {
	if len(like.LikeTables) != 1 {
		return nil, sqlerror.NewNotSupported("LIKE with several tables")
	}
	source, err := change.getAuthorizedTable(ctx, like.LikeTables[0], ast.AuthType_SELECT)
	if err != nil {
		return nil, err
	}
	copied := source.CloneVT()
	// As in MySQL, the constraints get generated names, in the order of their previous ones.
	slices.SortStableFunc(copied.Checks, func(left, right *pb.Check) int {
		return strings.Compare(strings.ToUpper(left.Name), strings.ToUpper(right.Name))
	})
	for position, check := range copied.Checks {
		check.Name, check.HasMysqlName = pb.MakeConstraintName(tableName, pb.CheckNameInfix, strconv.Itoa(position+1)), true
	}
	if err := normalizeKeyParts(copied); err != nil {
		return nil, err
	}
	return &pb.Table{
		Columns: copied.Columns, PrimaryKey: copied.PrimaryKey, Checks: copied.Checks, Collation: copied.Collation, Comment: copied.Comment,
		ShardCount: copied.ShardCount,
		Indexes:    slices.DeleteFunc(copied.Indexes, func(index *pb.Index) bool { return index.State != pb.IndexState_INDEX_STATE_PUBLIC }),
	}, nil
}

// makeDefinition has the engine resolve the types of the columns. It takes the expressions from the
// syntax tree, and the keys too because the engine drops their order and visibility.
func makeDefinition(ctx *sql.Context, planStatement Planner, statement *sqlparse.Statement, database *pb.Database) (_ *pb.Table, firstValue uint64, err error) {
	declared, err := resolveDeclarations(ctx, planStatement, statement, database.Collation)
	if err != nil {
		return nil, 0, err
	}
	definition := declared.definition
	if err := declared.expressions.addToDefinition(ctx, definition); err != nil {
		return nil, 0, err
	}
	if err := addKeys(ctx, definition, declared); err != nil {
		return nil, 0, err
	}
	definition.Database = database.Name
	return definition, declared.autoIncrement, addForeignKeys(ctx, definition, declared.foreignKeys, 0)
}

// declarations are the parts of a CREATE TABLE.
type declarations struct {
	// definition has the columns and the options, but no expression and no key.
	definition    *pb.Table
	spec          *ast.TableSpec
	expressions   tableExpressions
	keys          []*ast.IndexSpec
	foreignKeys   []*ast.ConstraintDefinition
	autoIncrement uint64
}

func (declared *declarations) hasOption(name string) bool {
	return slices.ContainsFunc(declared.spec.TableOpts, func(option *ast.TableOption) bool { return strings.EqualFold(option.Name, name) })
}

// resolveDeclarations checks no privilege.
func resolveDeclarations(ctx *sql.Context, planStatement Planner, statement *sqlparse.Statement, defaultCollation string) (_ *declarations, err error) {
	// The tree is changed below, and a prepared statement may run again.
	statement = &sqlparse.Statement{Text: statement.Text, ParserOptions: statement.ParserOptions}
	if statement.Tree, err = ast.ParseWithOptions(ctx, statement.Text, statement.ParserOptions); err != nil {
		return nil, err
	}
	statement.Tree.(*ast.DDL).Auth = ast.AuthInformation{AuthType: ast.AuthType_IGNORE}
	spec := statement.Tree.(*ast.DDL).TableSpec
	if err := cmp.Or(checkColumnCount(len(spec.Columns)), checkEngine(ctx, spec)); err != nil {
		return nil, err
	}
	declared := &declarations{spec: spec, foreignKeys: extractForeignKeys(spec)}
	var keyErr error
	declared.expressions, err = extractExpressions(spec)
	if declared.keys, keyErr = extractKeys(spec); err != nil || keyErr != nil {
		return nil, cmp.Or(err, keyErr)
	}
	if !declared.hasOption("collate") && !declared.hasOption("character set") {
		spec.TableOpts = append(spec.TableOpts, &ast.TableOption{Name: "collate", Value: defaultCollation})
	}
	var autoIncrementColumns []int
	// timeTypes has the TIME columns by their indexes. The engine knows only TIME(6).
	timeTypes := map[int]sql.Type{}
	modifiers := make([]scalar.NumberModifiers, len(spec.Columns))
	for columnIndex, column := range spec.Columns {
		if err := sqlparse.CheckIdentifier(column.Name.String()); err != nil {
			return nil, err
		}
		if strings.EqualFold(column.Type.Type, "serial") {
			return nil, sqlerror.NewNotSupported("SERIAL; write BIGINT UNSIGNED NOT NULL AUTO_INCREMENT UNIQUE")
		}
		resolveTypeSynonym(ctx, &column.Type)
		modifiers[columnIndex] = extractModifiers(&column.Type)
		if length := cmp.Or(column.Type.Length, ast.NewIntVal([]byte("0"))).Val; strings.EqualFold(column.Type.Type, "time") && len(length) == 1 && length[0] < '6' {
			timeTypes[columnIndex], column.Type.Length = scalar.MakeTimeType(int(length[0]-'0')), nil
		}
		if column.Type.Autoincrement {
			column.Type.Autoincrement, autoIncrementColumns = false, append(autoIncrementColumns, columnIndex)
		}
	}
	node, err := planStatement(ctx, statement)
	if err != nil {
		return nil, err
	}
	create, ok := node.(*plan.CreateTable)
	if !ok {
		return nil, fmt.Errorf("unexpected plan of type %T for CREATE TABLE", node)
	}
	definition, err := describeTable(ctx, create)
	if err != nil {
		return nil, err
	}
	for columnIndex, timeType := range timeTypes {
		definition.Columns[columnIndex].SqlType = timeType.String()
	}
	for columnIndex, column := range spec.Columns {
		boundType := create.PkSchema().Schema[columnIndex].Type
		resizeTextColumn(definition.Columns[columnIndex], column.Type, boundType)
		if err := addModifiers(definition.Columns[columnIndex], boundType, modifiers[columnIndex]); err != nil {
			return nil, err
		}
	}
	for _, columnIndex := range autoIncrementColumns {
		definition.Columns[columnIndex].IsAutoIncrement, definition.Columns[columnIndex].IsNullable = true, false
	}
	declared.definition, declared.expressions.columns = definition, slices.Clone(definition.Columns)
	declared.autoIncrement, _ = create.TableOpts["auto_increment"].(uint64)
	return declared, nil
}

// checkEngine follows a MySQL server that has only InnoDB, which replaces another engine unless NO_ENGINE_SUBSTITUTION is set.
func checkEngine(ctx *sql.Context, spec *ast.TableSpec) error {
	for _, option := range spec.TableOpts {
		if !strings.EqualFold(option.Name, "engine") || strings.EqualFold(option.Value, "innodb") {
			continue
		} else if sql.LoadSqlMode(ctx).ModeEnabled("NO_ENGINE_SUBSTITUTION") {
			return sqlerror.UnknownEngine.New("Unknown storage engine '%s'; write ENGINE=InnoDB, or remove NO_ENGINE_SUBSTITUTION from sql_mode", option.Value)
		}
		ctx.Warn(int(sqlerror.UnknownEngine), "Unknown storage engine '%s'; using InnoDB", option.Value)
	}
	return nil
}

func checkColumnCount(columnCount int) error {
	if columnCount > maxColumnCount {
		return sqlerror.TooManyColumns.New("Too many columns: the table has %d, expected at most %d", columnCount, maxColumnCount)
	}
	return nil
}

// resizeTextColumn gives TEXT(n) the smallest type that holds n characters. The engine counts bytes.
func resizeTextColumn(column *pb.Column, declared ast.ColumnType, bound sql.Type) {
	if !strings.EqualFold(declared.Type, "text") || declared.Length == nil || column.Kind != pb.ColumnKind_COLUMN_KIND_TEXT {
		return
	}
	characterCount, _ := strconv.ParseInt(string(declared.Length.Val), 10, 64)
	switch byteCount := characterCount * scalar.GetTextCollation(bound).CharacterSet().MaxLength(); {
	case byteCount > types.MediumTextBlobMax:
		column.SqlType = "longtext"
	case byteCount > types.TextBlobMax:
		column.SqlType = "mediumtext"
	case byteCount > types.TinyTextBlobMax:
		column.SqlType = "text"
	}
}

// resolveTypeSynonym replaces REAL, whose sql_mode the engine ignores, and the national types, whose collation it ignores.
func resolveTypeSynonym(ctx *sql.Context, columnType *ast.ColumnType) {
	switch name := strings.ToLower(columnType.Type); {
	case name == "real" && scalar.IsRealFloat(ctx):
		columnType.Type = "float"
	case strings.HasPrefix(name, "n") && strings.Contains(name, "var"):
		columnType.Type, columnType.Charset = "varchar", "utf8mb3"
	case strings.HasPrefix(name, "n") && strings.Contains(name, "char"):
		columnType.Type, columnType.Charset = "char", "utf8mb3"
	}
}

// extractKeys removes the keys from spec and returns them, those of column definitions first.
func extractKeys(spec *ast.TableSpec) ([]*ast.IndexSpec, error) {
	var keys []*ast.IndexSpec
	for _, column := range spec.Columns {
		key := &ast.IndexSpec{Fields: []*ast.IndexField{{Column: column.Name}}}
		switch column.Type.KeyOpt {
		case columnKeyNone:
			continue
		case columnKeyPrimary, columnKeyBare:
			key.Type = ast.PrimaryStr
		case columnKeyUnique, columnKeyUniqueKey:
			key.Type = ast.UniqueStr
		default:
			return nil, errUnsupportedIndexType
		}
		column.Type.KeyOpt, keys = columnKeyNone, append(keys, key)
	}
	for _, index := range spec.Indexes {
		key := &ast.IndexSpec{ToName: index.Info.Name, Fields: index.Fields, Options: index.Options}
		switch {
		case index.Info.Spatial || index.Info.Fulltext || index.Info.Vector:
			return nil, errUnsupportedIndexType
		case index.Info.Primary:
			key.Type = ast.PrimaryStr
		case index.Info.Unique:
			key.Type = ast.UniqueStr
		}
		keys = append(keys, key)
	}
	spec.Indexes = nil
	return keys, nil
}

func describeTable(ctx *sql.Context, create *plan.CreateTable) (*pb.Table, error) {
	definition := &pb.Table{Name: create.Name(), Collation: create.Collation.Name()}
	definition.Comment, _ = create.TableOpts["comment"].(string)
	for _, column := range create.PkSchema().Schema {
		described, err := rowcodec.DescribeColumn(column.Name, column.Type, column.Nullable)
		if err != nil {
			return nil, sqlerror.NotSupported.New("%v", err)
		}
		if collated, isCollated := column.Type.(sql.TypeWithCollation); isCollated {
			if err := scalar.CheckCollation(collated.Collation()); err != nil {
				return nil, err
			}
			if err := scalar.CheckMembers(ctx, column); err != nil {
				return nil, err
			}
		}
		described.OnUpdateExpression, described.Comment = column.OnUpdate.String(), column.Comment
		definition.Columns = append(definition.Columns, described)
	}
	return definition, nil
}

func addKeys(ctx *sql.Context, definition *pb.Table, declared *declarations) error {
	for _, key := range declared.keys {
		definition.Indexes = slices.DeleteFunc(definition.Indexes, func(index *pb.Index) bool { return isSuperseded(ctx, definition, index, key) })
		if key.Type == ast.PrimaryStr {
			if err := setPrimaryKey(ctx, definition, key); err != nil {
				return err
			}
			continue
		}
		index, err := makeIndex(ctx, definition, key)
		if err != nil {
			return err
		}
		index.State = pb.IndexState_INDEX_STATE_PUBLIC
		definition.Indexes = append(definition.Indexes, index)
	}
	if definition.PrimaryKey != nil {
		return declared.requireKeyValues(definition)
	}
	rowID, err := rowcodec.DescribeColumn(rowIDColumnName, types.Uint64, false)
	if err != nil {
		return err
	}
	rowID.IsHidden = true
	definition.PrimaryKey = []*pb.KeyPart{{ColumnIndex: uint32(len(definition.Columns))}}
	definition.Columns = append(definition.Columns, rowID)
	return nil
}

func setPrimaryKey(ctx *sql.Context, definition *pb.Table, key *ast.IndexSpec) error {
	if definition.PrimaryKey != nil {
		return sql.ErrMultiplePrimaryKeysDefined.New()
	}
	primary := &pb.Index{Name: accesspath.PrimaryKeyName}
	if err := defineIndex(ctx, primary, definition, key); err != nil {
		return err
	}
	if primary.ShardCount > 0 {
		return sqlerror.NewNotSupported("SECONDARY_ENGINE_ATTRIBUTE on a primary key; use PARTITION BY KEY () PARTITIONS %d", primary.ShardCount)
	}
	for _, part := range primary.Parts {
		if part.Expression != "" || primary.IsInvisible || primary.Comment != "" {
			return sqlerror.NewNotSupported("a primary key that is invisible, has a comment or includes an expression")
		}
	}
	definition.PrimaryKey = primary.Parts
	return nil
}

// requireKeyValues makes the columns of the primary key NOT NULL.
func (declared *declarations) requireKeyValues(definition *pb.Table) error {
	for _, part := range definition.PrimaryKey {
		column := definition.Columns[part.ColumnIndex]
		if position := slices.Index(declared.expressions.columns, column); position >= 0 && (bool(declared.expressions.declaredTypes[position].Null) || column.DefaultExpression == "NULL") {
			return sqlerror.NullablePrimaryKey.New("All parts of a PRIMARY KEY must be NOT NULL; column %s is not", column.Name)
		}
		if column.IsVirtual {
			return sqlerror.GeneratedColumnMisused.New("The virtual column %s cannot be a part of the primary key", column.Name)
		}
		if column.IsNullable = false; column.DefaultExpression == "NULL" {
			column.DefaultExpression = ""
		}
	}
	return nil
}

// checkDefinition rejects a table that gateways and workers could not use.
func checkDefinition(definition *pb.Table) error {
	if len(definition.Indexes) > pb.MaxIndexCount {
		return sqlerror.TooManyKeys.New("Too many keys specified; max %d keys allowed", pb.MaxIndexCount)
	}
	schema, err := sqltable.NewSchema(definition)
	if err == nil {
		err = schema.IndexError
	}
	if err != nil {
		return sqlerror.InvalidKey.New("%v", err)
	}
	generatedCount := 0
	for columnIndex, column := range definition.Columns {
		if !column.IsAutoIncrement {
			continue
		}
		if generatedCount++; generatedCount > 1 || !definition.IsAutoIncrementIndexed() {
			return sql.ErrWrongAutoKey.New()
		}
		if columnType := schema.Codec.Columns[columnIndex].Type; !sqltypes.IsIntegral(columnType.Type()) || types.IsYear(columnType) || column.DefaultExpression != "" {
			return sqlerror.WrongColumnSpecifier.New("AUTO_INCREMENT column %s must be an integer without a default", column.Name)
		}
	}
	return nil
}
