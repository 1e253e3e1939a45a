package scalar

import (
	"math"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

// Release 22dcf4d stored some values that an assignment rejects or changes. The restore of a dump keeps them.

// IsRestoringDump recognizes the settings at the start of a dump.
func IsRestoringDump(ctx *sql.Context) bool {
	isSaved := func(name string) bool {
		_, value, _ := ctx.GetUserVariable(ctx, name)
		return value != nil
	}
	// --skip-tz-utc omits the zone. An ordinary script may save sql_mode, but not the other settings too.
	return hasDumpMode(ctx) && (isSaved("old_time_zone") || isSaved("old_unique_checks") && (isSaved("old_sql_notes") || isSaved("old_collation_connection")))
}

func hasDumpMode(ctx *sql.Context) bool {
	mode, _ := ctx.GetSessionVariable(ctx, "sql_mode")
	if mode == "NO_AUTO_VALUE_ON_ZERO" {
		return true
	}
	// --compatible=ansi adds that mode.
	modes := sql.LoadSqlMode(ctx)
	return modes.ModeEnabled("NO_AUTO_VALUE_ON_ZERO") && modes.ModeEnabled("ANSI") && !modes.Strict()
}

// readRestoredValue returns text outside the character set of column, or a date in the year 0.
// It returns nil for any other text, and outside of a restore.
func readRestoredValue(ctx *sql.Context, text string, column *operand) any {
	switch {
	case column.kind == kindText && restrictText(column.collation, text) != text && IsRestoringDump(ctx):
		return selectValue[any](utf8.ValidString(text) && int64(utf8.RuneCountInString(text)) <= column.valueType.(sql.StringType).MaxCharacterLength(), text, nil)
	case column.kind.hasDate() && strings.HasPrefix(text, "0000-") && !types.IsTimestampType(column.valueType) && IsRestoringDump(ctx):
		instant, err := time.Parse(selectValue(column.kind == kindDate, time.DateOnly, time.DateTime), text)
		return selectValue[any](err == nil, instant.Round(getResolution(column.scale)), nil)
	}
	return nil
}

// BindRestoredInfinity returns nil unless tree is the +Inf or -Inf of a dump, for a DOUBLE column.
func BindRestoredInfinity(ctx *sql.Context, tree ast.Expr, columnType sql.Type) sql.Expression {
	signed, isSigned := tree.(*ast.UnaryExpr)
	if !isSigned || columnType != types.Float64 {
		return nil
	}
	if name, isName := signed.Expr.(*ast.ColName); !isName || name.Name.String() != "Inf" || !IsRestoringDump(ctx) {
		return nil
	}
	return expression.NewLiteral(math.Inf(selectValue(signed.Operator == ast.UMinusStr, -1, 1)), types.Float64)
}
