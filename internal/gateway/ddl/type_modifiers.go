package ddl

import (
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
)

// extractModifiers removes (M,D) from a floating-point type, whose M the engine would take for a number of bits.
func extractModifiers(declared *ast.ColumnType) scalar.NumberModifiers {
	modifiers := scalar.NumberModifiers{IsUnsigned: bool(declared.Unsigned)}
	if name := strings.ToLower(declared.Type); declared.Scale != nil && (strings.HasPrefix(name, "double") || name == "float" || name == "real") {
		// After an overflow, the counts exceed their limits.
		modifiers.DigitCount, _ = strconv.Atoi(string(declared.Length.Val))
		modifiers.FractionDigitCount, _ = strconv.Atoi(string(declared.Scale.Val))
		declared.Length, declared.Scale = nil, nil
	}
	return modifiers
}

// addModifiers is given the type that the engine has bound for column.
func addModifiers(column *pb.Column, bound sql.Type, modifiers scalar.NumberModifiers) error {
	if !types.IsFloat(bound) && !types.IsDecimal(bound) {
		return nil
	}
	declared, err := scalar.AddModifiers(bound, modifiers)
	if err == nil {
		column.SqlType = declared.String()
	}
	return err
}

func (change *Change) checkModifiersEnabled(ctx *sql.Context, definition *pb.Table) error {
	columns, err := describeColumns(definition)
	if slices.ContainsFunc(columns, func(column *sql.Column) bool { return scalar.GetModifiers(column.Type) != scalar.NumberModifiers{} }) {
		return change.RequireFeature(ctx, clusterversion.NumberModifiers)
	}
	return err
}
