package gateway

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"

	"rangefill/internal/gateway/sqlerror"
	"rangefill/internal/gateway/sqlexec"
)

// convertParameters returns the parameters of COM_STMT_EXECUTE as literals.
func convertParameters(data *mysql.PrepareData, collation sql.CollationID) (sqlexec.Bindings, error) {
	bindings := make(sqlexec.Bindings, len(data.BindVars))
	for name, parameter := range data.BindVars {
		position, err := strconv.Atoi(strings.TrimPrefix(name, "v"))
		if err == nil && position >= 1 && position <= len(data.ParamsType) {
			bindings[name], err = convertParameter(parameter, query.Type(data.ParamsType[position-1]), collation)
		}
		if err != nil {
			return nil, sqlerror.WrongArguments.New("Incorrect value for parameter %d: %v", position, err)
		}
	}
	return bindings, nil
}

func convertParameter(parameter *query.BindVariable, declaredType query.Type, collation sql.CollationID) (sql.Expression, error) {
	text := string(parameter.Value)
	switch {
	case parameter.Type == sqltypes.Null:
		return expression.NewLiteral(nil, types.Null), nil
	case sqltypes.IsSigned(parameter.Type):
		value, err := strconv.ParseInt(text, 10, 64)
		return expression.NewLiteral(value, types.Int64), err
	case sqltypes.IsUnsigned(parameter.Type):
		value, err := strconv.ParseUint(text, 10, 64)
		if value <= math.MaxInt64 {
			return expression.NewLiteral(int64(value), types.Int64), err
		}
		return expression.NewLiteral(value, types.Uint64), err
	case sqltypes.IsFloat(parameter.Type):
		value, err := strconv.ParseFloat(text, 64)
		return expression.NewLiteral(value, types.Float64), err
	}
	switch declaredType {
	case sqltypes.Decimal:
		value, err := types.InternalDecimalType.ConvertToDecimal(text)
		return expression.NewLiteral(value, types.InternalDecimalType), err
	case sqltypes.Date, sqltypes.Datetime, sqltypes.Timestamp, sqltypes.Time:
		// The protocol library prints the microseconds without leading zeros.
		if seconds, microseconds, hasFraction := strings.Cut(text, "."); hasFraction {
			text = fmt.Sprintf("%s.%06s", seconds, microseconds)
		}
	}
	return expression.NewLiteral(text, types.CreateLongText(collation)), nil
}
