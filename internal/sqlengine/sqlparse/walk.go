package sqlparse

import (
	"reflect"
	"sync"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

var (
	nodeType          = reflect.TypeFor[ast.SQLNode]()
	syntaxPackagePath = nodeType.PkgPath()
)

// Walk calls visit for tree and for every node in it, a parent before its children. It omits nil pointers, empty lists and
// the children of a node for which visit returns false. It finds the children by reflection, because ast.Walk omits some.
func Walk(visit ast.Visit, tree ast.SQLNode) error {
	return walkValue(visit, reflect.ValueOf(tree))
}

// ContainsNode reports whether Walk visits a node that matches.
func ContainsNode(tree ast.SQLNode, matches func(ast.SQLNode) bool) (isFound bool) {
	_ = Walk(func(node ast.SQLNode) (bool, error) {
		isFound = isFound || matches(node)
		return !isFound, nil
	}, tree)
	return isFound
}

func walkValue(visit ast.Visit, value reflect.Value) error {
	if value.Kind() == reflect.Interface {
		value = value.Elem()
	}
	if kind := value.Kind(); !value.IsValid() || kind == reflect.Pointer && value.IsNil() || kind == reflect.Slice && value.Len() == 0 {
		return nil
	}
	layout := getLayout(value.Type())
	if layout.isNode {
		if visitsChildren, err := visit(value.Interface().(ast.SQLNode)); !visitsChildren || err != nil {
			return err
		}
	}
	if value = reflect.Indirect(value); value.Kind() == reflect.Slice && layout.hasElements {
		for index := range value.Len() {
			if err := walkValue(visit, value.Index(index)); err != nil {
				return err
			}
		}
	}
	for _, index := range layout.fieldIndexes {
		if err := walkValue(visit, value.Field(index)); err != nil {
			return err
		}
	}
	return nil
}

// layout tells where a value of one type, or the target of a pointer, can hold nodes.
type layout struct {
	isNode, hasElements bool
	fieldIndexes        []int
}

// layouts maps a reflect.Type to its *layout.
var layouts sync.Map

func getLayout(valueType reflect.Type) *layout {
	if known, isKnown := layouts.Load(valueType); isKnown {
		return known.(*layout)
	}
	created, target := &layout{isNode: valueType.Implements(nodeType)}, valueType
	if target.Kind() == reflect.Pointer {
		target = target.Elem()
	}
	created.hasElements = target.Kind() == reflect.Slice && mayHoldNodes(target.Elem())
	for index := 0; target.Kind() == reflect.Struct && target.PkgPath() == syntaxPackagePath && index < target.NumField(); index++ {
		if field := target.Field(index); field.IsExported() && mayHoldNodes(field.Type) {
			created.fieldIndexes = append(created.fieldIndexes, index)
		}
	}
	layouts.Store(valueType, created)
	return created
}

func mayHoldNodes(valueType reflect.Type) bool {
	switch valueType.Kind() {
	case reflect.Pointer, reflect.Slice:
		return valueType.Implements(nodeType) || mayHoldNodes(valueType.Elem())
	case reflect.Struct, reflect.Interface:
		return true
	}
	return valueType.Implements(nodeType)
}
