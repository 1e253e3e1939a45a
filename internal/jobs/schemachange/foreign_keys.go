package schemachange

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
)

const (
	// maxCachedValueBytes bounds the values of which a parentCheck remembers that they have a parent row.
	maxCachedValueBytes = 8 << 20
	// maxReadParentCount bounds the rows of one response.
	maxReadParentCount = 256
	maxConcurrentReads = 32
)

// parentCheck validates one foreign key at one timestamp.
type parentCheck struct {
	*rowcodec.ForeignKey
	// source has the row keys of the child table.
	source      *rowcodec.Table
	kv          *kvclient.Client
	timestamp   uint64
	isChecked   map[string]bool
	cachedBytes int
}

// referencedValue is a result of EncodeValues, with the key of a child row that has it.
type referencedValue struct {
	prefix                    string
	childRowKey, parentRowKey []byte
}

// ForeignKeyValidator looks for the parents of the rows that a table has at Timestamp.
type ForeignKeyValidator struct {
	Timestamp uint64
	checks    []*parentCheck
}

// NewForeignKeyValidator takes a new timestamp. foreignKeys belong to definition, and stored is the same table as the stores hold it.
func NewForeignKeyValidator(ctx context.Context, metadata metakv.Store, kv *kvclient.Client, stored, definition *rowcodec.Table, foreignKeys []*pb.ForeignKey) (*ForeignKeyValidator, error) {
	timestamp, err := kv.GetTimestamp(ctx)
	if err != nil {
		return nil, err
	}
	validator := &ForeignKeyValidator{Timestamp: timestamp}
	for _, descriptor := range foreignKeys {
		parent, err := catalog.New(kv.GetRuntime(), metadata, nil).GetTable(ctx, descriptor.Parent.Database, descriptor.Parent.Name)
		switch {
		case errors.Is(err, catalog.ErrTableNotFound):
			return nil, MakeRowFailure(sqlerror.MissingParentTable.New("Failed to open the referenced table '%s'", descriptor.Parent.Name))
		case err != nil:
			return nil, err
		case parent.ActivationTimestamp > timestamp:
			return NewForeignKeyValidator(ctx, metadata, kv, stored, definition, foreignKeys)
		case parent.TableId == stored.Descriptor.TableId:
			parent.Table = stored.Descriptor
		}
		parentCodec, err := rowcodec.NewTable(parent.Table)
		if err != nil {
			return nil, MakeRowFailure(err)
		}
		key, err := rowcodec.NewForeignKey(descriptor, definition, parentCodec)
		if err != nil {
			return nil, MakeRowFailure(err)
		}
		validator.checks = append(validator.checks, &parentCheck{ForeignKey: key, source: stored, kv: kv, timestamp: timestamp, isChecked: map[string]bool{}})
	}
	return validator, nil
}

// CheckRows returns a *pb.JobFailure for a row without a parent. columns is indexed by the columns of the definition.
func (validator *ForeignKeyValidator) CheckRows(ctx context.Context, rowKeys *block.Vector, columns []*block.Vector) (err error) {
	for position := 0; position < len(validator.checks) && err == nil; position++ {
		err = validator.checks[position].checkRows(ctx, rowKeys, columns)
	}
	return err
}

// CheckEntries is CheckRows for consecutive entries of the index that all the foreign keys use.
func (validator *ForeignKeyValidator) CheckEntries(ctx context.Context, entries *block.Vector) (err error) {
	for position := 0; position < len(validator.checks) && err == nil; position++ {
		err = validator.checks[position].checkEntries(ctx, entries)
	}
	return err
}

// checkEntries decodes only the first entry with each value.
func (check *parentCheck) checkEntries(ctx context.Context, entries *block.Vector) error {
	lookup, encoder := check.Child, check.Child.Encoder
	var unchecked []referencedValue
	var lastValues []byte
	fields := make([][]byte, len(lookup.Table.Columns))
	for position := range entries.Len() {
		entry := entries.At(position)
		if len(lastValues) > 0 && bytes.HasPrefix(encoder.TrimPrefix(entry), lastValues) {
			continue
		}
		rowKey, err := lookup.GetRowKey(entry)
		if err = cmp.Or(err, encoder.DecodeEntry(fields, entry)); err != nil {
			return err
		}
		if values := lookup.SelectValues(fields); values != nil {
			unchecked, lastValues = check.appendUnchecked(unchecked, values, rowKey), encoder.TrimPrefix([]byte(lookup.EncodeValues(values)))
		}
	}
	return check.readParents(ctx, unchecked, lookup.Table)
}

func (check *parentCheck) checkRows(ctx context.Context, rowKeys *block.Vector, columns []*block.Vector) error {
	var unchecked []referencedValue
	values := make([][]byte, len(check.Child.ColumnIndexes))
	for row := range rowKeys.Len() {
		for position, columnIndex := range check.Child.ColumnIndexes {
			values[position] = columns[columnIndex].At(row)
		}
		if !slices.ContainsFunc(values, func(field []byte) bool { return field == nil }) {
			unchecked = check.appendUnchecked(unchecked, values, rowKeys.At(row))
		}
	}
	return check.readParents(ctx, unchecked, check.source)
}

func (check *parentCheck) appendUnchecked(unchecked []referencedValue, values [][]byte, childRowKey []byte) []referencedValue {
	value := referencedValue{prefix: check.Parent.EncodeValues(values), childRowKey: childRowKey}
	if check.isChecked[value.prefix] {
		return unchecked
	}
	if check.Parent.Index == nil {
		value.parentRowKey = check.Parent.MakeRowKey(values)
	}
	check.isChecked[value.prefix], check.cachedBytes = true, check.cachedBytes+len(value.prefix)
	return append(unchecked, value)
}

// readParents is given distinct values, whose child rows have the keys of table.
func (check *parentCheck) readParents(ctx context.Context, values []referencedValue, table *rowcodec.Table) error {
	if check.cachedBytes > maxCachedValueBytes {
		check.isChecked, check.cachedBytes = map[string]bool{}, 0
	}
	slices.SortStableFunc(values, func(left, right referencedValue) int { return bytes.Compare(left.parentRowKey, right.parentRowKey) })
	chunkLength, findOrphan := maxReadParentCount, check.findMissingRow
	if check.Parent.Index != nil {
		chunkLength, findOrphan = 1, check.findMissingEntry
	}
	group, ctx := concurrency.NewGroup(ctx, check.kv.GetRuntime(), maxConcurrentReads)
	for chunk := range slices.Chunk(values, chunkLength) {
		group.Go(func() error {
			orphan, err := findOrphan(ctx, chunk)
			if pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_KEYSPACE_DROPPED {
				// Without the code, the job repeats the check with a new validator, and does not take the keyspace for its own.
				return fmt.Errorf("a key of parent table %s was dropped or replaced: %s", check.Descriptor.Parent.Name, err.Error())
			}
			if orphan == nil {
				return err
			}
			code, message := rowcodec.DescribeError(rowcodec.MakeOrphanError(table.Descriptor, check.Descriptor))
			return MakeRowFailure(code.New("%s; the row %s has no parent", message, table.FormatRowKey(orphan.childRowKey)))
		})
	}
	return group.Wait()
}

func (check *parentCheck) findMissingRow(ctx context.Context, values []referencedValue) (*referencedValue, error) {
	rowKeys := make([][]byte, len(values))
	for position, value := range values {
		rowKeys[position] = value.parentRowKey
	}
	pairs, err := check.kv.Get(ctx, check.timestamp, rowKeys)
	for position := 0; position < len(values) && err == nil; position++ {
		if position >= len(pairs) || !bytes.Equal(pairs[position].Key, rowKeys[position]) {
			return &values[position], nil
		}
	}
	return nil, err
}

// findMissingEntry takes one value, which is in one shard of a unique index.
func (check *parentCheck) findMissingEntry(ctx context.Context, values []referencedValue) (*referencedValue, error) {
	for span := check.Parent.ListSpans(values[0].prefix)[0]; !span.IsEmpty(); {
		pairs, remainingSpan, err := check.kv.ScanPage(ctx, &pb.ScanRequest{Timestamp: check.timestamp, Span: span, RowLimit: 1, IsKeysOnly: true})
		if err != nil {
			return nil, err
		}
		if span = remainingSpan; len(pairs) == 0 {
			continue
		}
		if values[0].parentRowKey, err = check.Parent.GetRowKey(pairs[0].Key); err != nil {
			return nil, err
		}
		// Only the row shows a staged deletion that lacks its tombstone, and whose commit could still be forced.
		return check.findMissingRow(ctx, values)
	}
	return &values[0], nil
}

// MakeRowFailure returns nil, or the failure for a row that a definition does not admit.
func MakeRowFailure(cause error) error {
	if cause == nil {
		return nil
	}
	code, message := rowcodec.DescribeError(cause)
	failure := pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INVALID_ROW, "%.1000s", message)
	failure.ErrorCode = uint32(code)
	return failure
}
