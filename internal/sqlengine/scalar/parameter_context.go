package scalar

// A call whose operands are all parameters, such as ? + ?, takes the type of the column that it is
// assigned to, or of the other operands of the enclosing call.

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
)

// DescribingSession is a session that reports the derived types of a statement's parameters.
type DescribingSession interface {
	RecordIntegerParameter(name string)
}

// recordParameterKind reports the derived kind if source is a parameter that has no value yet.
func (binder binder) recordParameterKind(source sql.Expression, derived kind) {
	if variable, isUnbound := source.(*expression.BindVar); isUnbound && (derived == kindSigned || derived == kindUnsigned) {
		if session, isDescribing := binder.ctx.Session.(DescribingSession); isDescribing {
			session.RecordIntegerParameter(variable.Name)
		}
	}
}

// derivesParameterTypes reports whether the classAny parameters of a function take the type of its other operands.
func derivesParameterTypes(name string) bool {
	return numericFunctions[name] != nil || controlFunctions[name] != nil
}

// removeParameterConversion undoes convertParameter.
func removeParameterConversion(source sql.Expression) sql.Expression {
	if conversion, isCall := source.(*call); isCall && conversion.name == "parameter" {
		return conversion.operands[0].source
	}
	return source
}

// isUntyped reports whether only parameters decide the type of source.
func isUntyped(source sql.Expression) bool {
	switch node := removeParameterConversion(source).(type) {
	case *Parameter:
		return !node.IsLiteral
	case *expression.BindVar:
		return true
	case *call:
		if !derivesParameterTypes(node.name) || imposesDecimal(node.name) || !slices.Contains(node.classes, classAny) {
			return false
		}
		for index, described := range slices.Backward(node.operands) {
			if node.classes[index] == classAny && !isUntyped(described.source) {
				return false
			}
		}
		return true
	}
	return false
}

// imposesDecimal reports whether a function makes an untyped operand a DECIMAL in any context, so that its result is typed.
func imposesDecimal(name string) bool { return name == "round" || name == "truncate" }

// propagateKind binds an untyped call again, with enclosing as the type of its parameters.
func (binder binder) propagateKind(source sql.Expression, enclosing kind) (_ sql.Expression, err error) {
	if !enclosing.isNumber() || !isUntyped(source) {
		return source, nil
	}
	binder.recordParameterKind(source, enclosing)
	untyped, isCall := source.(*call)
	if !isCall || untyped.name == "parameter" {
		return source, nil
	}
	arguments := listSources(untyped.operands)
	for index := range arguments {
		if arguments[index] = removeParameterConversion(arguments[index]); untyped.classes[index] != classAny {
			continue
		}
		if parameter, isParameter := arguments[index].(*Parameter); isParameter {
			parameter.enclosingKind = enclosing
		} else if arguments[index], err = binder.propagateKind(arguments[index], enclosing); err != nil {
			return nil, err
		}
	}
	return binder.bindCall(untyped.name, untyped.function, arguments)
}

// propagateToOperand is propagateKind for an operand.
func (binder binder) propagateToOperand(described *operand, enclosing kind) error {
	if !enclosing.isNumber() || !isUntyped(described.source) {
		return nil
	}
	source, err := binder.propagateKind(described.source, enclosing)
	if err == nil {
		*described = describeOperand(binder.ctx, source)
	}
	return err
}
