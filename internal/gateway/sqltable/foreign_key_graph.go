package sqltable

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// declaredKey is a foreign key in one version of its child table.
type declaredKey struct {
	descriptor *pb.ForeignKey
	child      *Schema
	// codec is that of child, or of the target of its change. lookup is nil if a recovery has removed the index.
	codec  *rowcodec.Table
	lookup *rowcodec.Lookup
	// lastBound caches bindParent.
	lastBound atomic.Pointer[reference]
}

// reference is a foreign key between two leased versions.
type reference struct {
	*rowcodec.ForeignKey
	child *Schema
}

func (declared *declaredKey) bindParent(parent *Schema) (*reference, error) {
	if last := declared.lastBound.Load(); last != nil && last.Parent.Table == parent.Codec {
		return last, nil
	}
	key, err := rowcodec.NewForeignKey(declared.descriptor, declared.codec, parent.Codec)
	if err != nil {
		return nil, err
	}
	bound := &reference{key, declared.child}
	declared.lastBound.Store(bound)
	return bound, nil
}

func (schema *Schema) prepareForeignKeys() error {
	table := schema.Descriptor
	declareKeys := func(codec *rowcodec.Table, descriptors []*pb.ForeignKey) (declared []*declaredKey) {
		for _, key := range descriptors {
			declared = append(declared, &declaredKey{descriptor: key, child: schema, codec: codec, lookup: codec.FindLookup(key.ColumnNames, false)})
		}
		return declared
	}
	schema.foreignKeys = declareKeys(schema.Codec, table.ForeignKeys)
	if added := table.Change.ListUnvalidatedForeignKeys(); len(added) > 0 && table.Change.State == pb.IndexState_INDEX_STATE_VALIDATING && !faults.IsDisabled(faults.UnvalidatedForeignKey) {
		target, err := rowcodec.NewCompletedTarget(table)
		if err != nil {
			return err
		}
		schema.unvalidatedForeignKeys = declareKeys(target, added)
	}
	schema.mayBeReferenced = len(table.ChildTables)+len(catalog.SelectForeignKeys(table.ListAllForeignKeys(), table.GetTableName())) > 0
	schema.hasRelatedTables = schema.mayBeReferenced || len(schema.foreignKeys)+len(schema.unvalidatedForeignKeys) > 0
	return nil
}

func (schema *Schema) getLookupKey(lookup *rowcodec.Lookup) *accesspath.Key {
	return findKey(schema.publicKeys, cmp.Or(lookup.Index.GetName(), accesspath.PrimaryKeyName))
}

// referenceGraph leases the tables that a statement reaches through foreign keys.
type referenceGraph struct {
	statement *Statement
	outgoing  map[*declaredKey]*reference
	// incoming is indexed by the id of the parent table.
	incoming map[uint64]*incomingKeys
}

// incomingKeys are the foreign keys that reference one table.
type incomingKeys struct {
	// enforced has InnoDB's order.
	enforced, unvalidated []*reference
	// isCyclic is nil until it is needed.
	isCyclic *bool
}

// leaseTable returns nil if the table does not exist.
func (graph *referenceGraph) leaseTable(ctx context.Context, name *pb.TableName) (*Schema, error) {
	statement := graph.statement
	schema, err := statement.transaction.getSchema(ctx, name.Database, name.Name)
	if errors.Is(err, catalog.ErrTableNotFound) {
		return nil, nil
	} else if err == nil {
		err = statement.checkRelatedTableLocks(ctx, schema.Descriptor, false)
	}
	return schema, statement.recordError(err)
}

// resolveParent fails with error 1452 if the parent table does not exist.
func (graph *referenceGraph) resolveParent(ctx context.Context, declared *declaredKey) (*reference, error) {
	if key := graph.outgoing[declared]; key != nil {
		return key, nil
	}
	parent, err := graph.leaseTable(ctx, declared.descriptor.Parent)
	if err != nil || parent == nil {
		return nil, cmp.Or(err, rowcodec.MakeOrphanError(declared.child.Descriptor, declared.descriptor))
	}
	key, err := declared.bindParent(parent)
	setEntry(&graph.outgoing, declared, key)
	return key, err
}

func (graph *referenceGraph) resolveChildren(ctx context.Context, parent *Schema) (*incomingKeys, error) {
	if incoming := graph.incoming[parent.Descriptor.TableId]; incoming != nil {
		return incoming, nil
	}
	children := []*Schema{parent}
	for _, name := range parent.Descriptor.ChildTables {
		child, err := graph.leaseTable(ctx, name)
		if err != nil {
			return nil, err
		}
		if child != nil && child.Descriptor.TableId != parent.Descriptor.TableId {
			children = append(children, child)
		}
	}
	var err error
	appendBound := func(bound []*reference, candidates []*declaredKey) []*reference {
		for _, declared := range candidates {
			if err == nil && catalog.IsSameTable(declared.descriptor.Parent, parent.Descriptor.GetTableName()) {
				var key *reference
				key, err = declared.bindParent(parent)
				bound = append(bound, key)
			}
		}
		return bound
	}
	incoming := &incomingKeys{}
	for _, child := range children {
		incoming.enforced, incoming.unvalidated = appendBound(incoming.enforced, child.foreignKeys), appendBound(incoming.unvalidated, child.unvalidatedForeignKeys)
	}
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(incoming.enforced, func(left, right *reference) int {
		getRank := func(key *reference) int {
			return slices.Index(parent.duplicateSearchKeys, parent.getLookupKey(key.Parent))
		}
		return cmp.Or(cmp.Compare(getRank(left), getRank(right)), strings.Compare(left.Descriptor.Name, right.Descriptor.Name))
	})
	setEntry(&graph.incoming, parent.Descriptor.TableId, incoming)
	return incoming, nil
}

// isCyclic reports whether the actions for a row of start may read or write that table.
func (graph *referenceGraph) isCyclic(ctx context.Context, start *Schema) (bool, error) {
	startKeys := graph.incoming[start.Descriptor.TableId]
	if startKeys.isCyclic != nil {
		return *startKeys.isCyclic, nil
	}
	isCyclic, reached := false, []*Schema{start}
	for position := 0; position < len(reached) && !isCyclic; position++ {
		incoming, err := graph.resolveChildren(ctx, reached[position])
		if err != nil {
			return false, err
		}
		for _, key := range incoming.enforced {
			isCyclic = isCyclic || key.child.Descriptor.TableId == start.Descriptor.TableId
			if (key.Descriptor.OnDelete.ChangesChildren() || key.Descriptor.OnUpdate.ChangesChildren()) && !slices.Contains(reached, key.child) {
				reached = append(reached, key.child)
			}
		}
	}
	startKeys.isCyclic = &isCyclic
	return isCyclic, nil
}

// setEntry allocates the map if it is nil.
func setEntry[Key comparable, Value any](entries *map[Key]Value, key Key, value Value) {
	if *entries == nil {
		*entries = map[Key]Value{}
	}
	(*entries)[key] = value
}
