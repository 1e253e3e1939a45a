package sqltable

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/sqlengine/scalar"
)

// CheckAssignments corrects how an analyzed INSERT or UPDATE converts values to its columns' types.
func CheckAssignments(ctx *sql.Context, root sql.Node) (sql.Node, error) {
	root, _, err := transform.Node(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		switch write := node.(type) {
		case *plan.UpdateSource:
			checked, _, err := checkSetFields(ctx, write)
			return checked, transform.NewTree, err
		case *plan.InsertInto:
			insert, err := checkInsertedValues(ctx, write)
			if err != nil {
				return nil, transform.SameTree, err
			}
			checked, _, err := checkSetFields(ctx, insert)
			return checked, transform.NewTree, err
		}
		return node, transform.SameTree, nil
	})
	return root, err
}

func checkSetFields(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return transform.OneNodeExpressions(ctx, node, func(ctx *sql.Context, current sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		if assignment, ok := current.(*expression.SetField); ok {
			if field, isField := assignment.LeftChild.(*expression.GetField); isField {
				value, err := assignValue(ctx, assignment.RightChild, &sql.Column{Name: field.Name(), Type: field.Type(ctx)})
				return expression.NewSetField(field, value), transform.NewTree, err
			}
		}
		return current, transform.SameTree, nil
	})
}

// assignValue converts source to the type of column, below the nodes that the engine finds by their Go types.
func assignValue(ctx *sql.Context, source sql.Expression, column *sql.Column) (sql.Expression, error) {
	switch source := source.(type) {
	case *expression.Wrapper:
		if source.Unwrap() == nil {
			return source, nil
		}
		value, err := assignValue(ctx, source.Unwrap(), column)
		return expression.WrapExpression(value), err
	case *sql.ColumnDefaultValue:
		// A default of 0000-00-00 is valid under any sql_mode.
		if source == nil || source.IsLiteral() && types.IsTime(column.Type) {
			return source, nil
		}
		value, err := assignValue(ctx, source.Expr, column)
		converted := *source
		converted.Expr = value
		return &converted, err
	}
	return scalar.NewAssignment(ctx, source, column.Name, column.Type)
}

// assignProjections converts the values of an INSERT, which source arranges in the order of columns.
func assignProjections(ctx *sql.Context, source *plan.Project, columns sql.Schema) (_ sql.Node, err error) {
	assigned := *source
	assigned.Projections = slices.Clone(source.Projections)
	values, isValues := source.Child.(*plan.Values)
	for index := 0; index < len(columns) && err == nil; index++ {
		projection := &assigned.Projections[index]
		if generator, isGenerated := (*projection).(*expression.AutoIncrement); isGenerated {
			projection = &generator.Child
		}
		switch field, isField := (*projection).(*expression.GetField); {
		case isField && isValues:
			// Each row of VALUES has types of its own.
			for _, row := range values.ExpressionTuples {
				if row[field.Index()], err = assignValue(ctx, row[field.Index()], columns[index]); err != nil {
					break
				}
			}
		case isField:
			// The engine gives the field the type of the column instead of that of the query.
			selected := expression.NewGetField(field.Index(), source.Child.Schema(ctx)[field.Index()].Type, field.Name(), true)
			*projection, err = assignValue(ctx, selected, columns[index])
		default:
			*projection, err = assignValue(ctx, *projection, columns[index])
		}
	}
	return &assigned, err
}

func checkInsertedValues(ctx *sql.Context, original *plan.InsertInto) (_ *plan.InsertInto, err error) {
	insert, columns := *original, original.Destination.Schema(ctx)
	if source, ok := insert.Source.(*plan.Project); ok && len(source.Projections) == len(columns) {
		if insert.Source, err = assignProjections(ctx, source, columns); err != nil {
			return nil, err
		}
	}
	return &insert, nil
}
