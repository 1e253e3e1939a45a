package scalar

// The engine drops UNSIGNED from DECIMAL, FLOAT and DOUBLE, and (M,D) from the last two. These types keep them in the
// definition of a column, where an assignment applies them. The column's values have the type of GetValueType.

import (
	"fmt"
	"math"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/sqlengine/sqlerror"
)

// maxFloatDigitCount is the greatest M of FLOAT(M,D).
const maxFloatDigitCount = 255

// NumberModifiers restrict the values of a column.
type NumberModifiers struct {
	IsUnsigned bool
	// DigitCount and FractionDigitCount are M and D of a FLOAT or a DOUBLE. DigitCount is 0 if it has none.
	DigitCount, FractionDigitCount int
}

func (modifiers NumberModifiers) formatType(plain sql.Type) string {
	return plain.String() + selectValue(modifiers.DigitCount == 0, "", fmt.Sprintf("(%d,%d)", modifiers.DigitCount, modifiers.FractionDigitCount)) +
		selectValue(modifiers.IsUnsigned, " unsigned", "")
}

// fitFloat returns the nearest value with the declared digits.
func (modifiers NumberModifiers) fitFloat(number float64) (_ float64, isInRange bool) {
	if modifiers.IsUnsigned && number < 0 {
		return 0, false
	} else if modifiers.DigitCount == 0 {
		return number, true
	}
	factor := math.Pow10(modifiers.FractionDigitCount)
	if whole := math.Floor(number); !math.IsInf(number, 0) {
		number = whole + math.RoundToEven((number-whole)*factor)/factor
	}
	limit := math.Pow10(modifiers.DigitCount-modifiers.FractionDigitCount) - 1/factor
	return max(min(number, limit), -limit), math.Abs(number) <= limit
}

type modifiedFloat struct {
	sql.NumberType
	modifiers NumberModifiers
}

func (declared modifiedFloat) String() string {
	return declared.modifiers.formatType(declared.NumberType)
}

type unsignedDecimal struct{ sql.DecimalType }

func (declared unsignedDecimal) String() string {
	return NumberModifiers{IsUnsigned: true}.formatType(declared.DecimalType)
}

// AddModifiers returns the type of a column. plain is a DECIMAL, a FLOAT or a DOUBLE.
func AddModifiers(plain sql.Type, modifiers NumberModifiers) (sql.Type, error) {
	switch decimal, isDecimal := plain.(sql.DecimalType); {
	case modifiers == NumberModifiers{}:
		return plain, nil
	case isDecimal:
		return unsignedDecimal{decimal}, nil
	case modifiers.FractionDigitCount > maxScale:
		return nil, sqlerror.TooBigScale.New("Too big scale %d specified for a %s column. Maximum is %d.", modifiers.FractionDigitCount, plain, maxScale)
	case modifiers.DigitCount > maxFloatDigitCount:
		return nil, sqlerror.TooBigDisplayWidth.New("Display width %d out of range for a %s column (max = %d)", modifiers.DigitCount, plain, maxFloatDigitCount)
	case modifiers.DigitCount < modifiers.FractionDigitCount:
		return nil, sqlerror.ScaleAbovePrecision.New("For float(M,D) or double(M,D), M=%d must be >= D=%d.", modifiers.DigitCount, modifiers.FractionDigitCount)
	}
	return modifiedFloat{plain.(sql.NumberType), modifiers}, nil
}

// GetModifiers returns the argument of AddModifiers, and the zero value for any other type.
func GetModifiers(columnType sql.Type) NumberModifiers {
	switch declared := columnType.(type) {
	case modifiedFloat:
		return declared.modifiers
	case unsignedDecimal:
		return NumberModifiers{IsUnsigned: true}
	}
	return NumberModifiers{}
}

// GetValueType returns the type that a column has in an expression or a result.
func GetValueType(columnType sql.Type) sql.Type {
	switch declared := columnType.(type) {
	case modifiedFloat:
		if declared.modifiers.DigitCount == 0 {
			return declared.NumberType
		}
		return fixedDouble{NumberType: declared.NumberType, scale: declared.modifiers.FractionDigitCount, isDeclared: true}
	case unsignedDecimal:
		return declared.DecimalType
	}
	return columnType
}

// parseModifiers returns those of a result of String. It ignores the UNSIGNED of an integer.
func parseModifiers(definition string) (modifiers NumberModifiers) {
	for _, name := range []string{"float", "double", "decimal"} {
		if rest, hasName := strings.CutPrefix(definition, name); hasName {
			if modifiers.IsUnsigned = strings.HasSuffix(rest, " unsigned"); name != "decimal" && strings.Contains(rest, ",") {
				_, _ = fmt.Sscanf(rest, "(%d,%d)", &modifiers.DigitCount, &modifiers.FractionDigitCount) // The engine has parsed definition.
			}
		}
	}
	return modifiers
}
