package sqltable

import (
	"context"
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/cluster/txn"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/rpc/pb"
)

// ErrGeneratedValueTaken means that a row already has an AUTO_INCREMENT value or row id that the statement generated,
// because a client stored a value from this gateway's block, or because the counter was lost. The statement
// has changed nothing, and is to be repeated after SkipTakenValues.
var ErrGeneratedValueTaken = errors.New("other sessions keep storing the AUTO_INCREMENT values that the statement generates")

// guardSuffix makes the guard of a value sort after most keys with that value, so that a row stays the first key of the commit.
const guardSuffix = "\xff\xff"

// SkipTakenValues moves this gateway's blocks above all values of the table into which the statement inserted.
func (statement *Statement) SkipTakenValues(ctx context.Context) error {
	schema, cluster := statement.inserter.schema, statement.transaction.cluster
	for _, columnIndex := range []int{schema.generatedColumn, selectValue(schema.hasRowID, len(schema.Codec.Columns)-1, -1)} {
		if columnIndex < 0 {
			continue
		}
		var greatest uint64
		sequence := cluster.getSequence(schema, columnIndex)
		err := sequence.runLocked(ctx, schema.Descriptor, func() (err error) {
			greatest, err = sequence.readGreatestValue(ctx)
			return err
		})
		if err == nil {
			err = cluster.advanceSequence(ctx, schema, columnIndex, greatest)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (schema *Schema) hasGeneratedKeyPart() bool {
	return slices.ContainsFunc(schema.Descriptor.PrimaryKey, func(part *pb.KeyPart) bool { return int(part.ColumnIndex) == schema.generatedColumn })
}

// checkSequence returns the greatest new value of the AUTO_INCREMENT column that is not generated, or 0. Unless a unique key
// on the column alone does so, it looks up the generated values, and makes concurrent writers of one value conflict.
func (editor *editor) checkSequence(ctx context.Context) (greatestAssigned uint64, err error) {
	schema, transaction := editor.schema, editor.statement.transaction.started
	if schema.generatedColumn < 0 {
		return 0, nil
	}
	leadingKeys := schema.FindKeysLedBy(schema.generatedColumn)
	needsGuards := len(leadingKeys) > 0 && !slices.ContainsFunc(leadingKeys, func(key *accesspath.Key) bool { return key.Descriptor.IsUnique && len(key.Descriptor.Parts) == 1 })
	var lookupContext *sql.Context
	if needsGuards {
		lookupContext = sql.NewContext(ctx)
	}
	var generatedSpans []*pb.Span
	for _, change := range editor.changes {
		if change.after == nil || change.before != nil && isEqualField(change.before[schema.generatedColumn], change.after[schema.generatedColumn]) {
			continue
		}
		value, err := schema.Codec.Columns[schema.generatedColumn].DecodeField(change.after[schema.generatedColumn])
		if err != nil {
			return 0, err
		}
		if !change.isGenerated {
			greatestAssigned = max(greatestAssigned, convertToUnsigned(ctx, value))
		}
		if !needsGuards {
			continue
		}
		for _, span := range accesspath.NewLookup(lookupContext, leadingKeys[0], value).Spans {
			if err := transaction.LockEntry(append(slices.Clip(span.StartKey), guardSuffix...)); err != nil {
				return 0, err
			}
			if change.isGenerated {
				generatedSpans = append(generatedSpans, span)
			}
		}
	}
	return greatestAssigned, checkValuesAbsent(ctx, transaction, generatedSpans)
}

func checkValuesAbsent(ctx context.Context, transaction *txn.Transaction, spans []*pb.Span) error {
	if len(spans) == 0 {
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentChecks)
	for _, span := range spans {
		group.Go(func() error {
			key, _, err := transaction.Scan(span, txn.ScanOptions{IsKeysOnly: true, FirstPageRowCount: 1}).Next(ctx)
			if key != nil {
				return ErrGeneratedValueTaken
			}
			return err
		})
	}
	return group.Wait()
}
