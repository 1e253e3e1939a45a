package gateway

import (
	"cmp"
	"math"
	"strconv"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"rangefill/internal/gateway/sqlexec"
	"rangefill/internal/gateway/wire"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
)

// convertParameters returns the parameters of COM_STMT_EXECUTE as literals. The collations are those of the connection at the prepare and now.
func convertParameters(parameters []wire.Parameter, preparedCollation, currentCollation sql.CollationID) (sqlexec.Bindings, error) {
	bindings := make(sqlexec.Bindings, len(parameters))
	for index, parameter := range parameters {
		collation := preparedCollation
		if text, isText := parameter.Value.(string); isText && preparedCollation != currentCollation {
			collation = scalar.SelectParameterCollation(preparedCollation, currentCollation, text)
		}
		literal, err := convertParameter(parameter, collation)
		if err != nil {
			return nil, sqlerror.WrongArguments.New("Incorrect value for parameter %d: %v", index+1, err)
		}
		bindings["v"+strconv.Itoa(index+1)] = literal
	}
	return bindings, nil
}

func convertParameter(parameter wire.Parameter, collation sql.CollationID) (sql.Expression, error) {
	switch value := parameter.Value.(type) {
	case nil:
		return expression.NewLiteral(nil, types.Null), nil
	case int64:
		return expression.NewLiteral(parameter.Value, types.Int64), nil
	case uint64:
		return expression.NewLiteral(parameter.Value, types.Uint64), nil
	case float64:
		if math.IsNaN(value) || math.IsInf(value, 0) {
			return nil, strconv.ErrRange
		}
		return expression.NewLiteral(parameter.Value, types.Float64), nil
	}
	if parameter.Type == sqltypes.Decimal {
		value, err := types.InternalDecimalType.ConvertToDecimal(parameter.Value)
		if err != nil || value.Form != apd.Finite {
			return nil, cmp.Or(err, strconv.ErrRange)
		}
		return scalar.NewDecimalParameter(value), nil
	}
	return scalar.ParseParameter(parameter.Value.(string), parameter.Type, collation), nil
}
