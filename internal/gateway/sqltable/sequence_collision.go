package sqltable

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/cluster/txn"
	"rangefill/internal/gateway/accesspath"
)

// ErrGeneratedValueTaken means that a row already has an AUTO_INCREMENT value that the statement
// generated, because a client of another gateway stored a value from this gateway's block. The statement
// has changed nothing, and is to be repeated after SkipTakenValues.
var ErrGeneratedValueTaken = errors.New("other sessions keep storing the AUTO_INCREMENT values that the statement generates")

// SkipTakenValues moves this gateway's block above all values of the table into which the statement inserted.
func (statement *Statement) SkipTakenValues(ctx context.Context) error {
	schema := statement.inserter.schema
	return statement.transaction.cluster.withSequence(ctx, schema.Descriptor, schema.generatedColumn, func(sequence *sequence) error {
		greatest, err := sequence.readGreatestValue(ctx)
		if err != nil {
			return err
		}
		// A block that is given up is no reason to reserve a larger one.
		sequence.reservedAt = time.Time{}
		return sequence.reserveBlock(ctx, addSaturating(greatest, 1))
	})
}

// checkSequence advances the sequence past the values that an update has assigned. It also looks up
// the generated values, unless a unique key on the column alone would report them.
func (editor *editor) checkSequence(ctx context.Context) error {
	schema, transaction := editor.schema, editor.statement.transaction
	if schema.generatedColumn < 0 {
		return nil
	}
	var generatedValues []any
	var greatestAssigned uint64
	for _, change := range editor.changes {
		if change.after == nil || change.before != nil && isEqualField(change.before[schema.generatedColumn], change.after[schema.generatedColumn]) {
			continue
		}
		value, err := schema.Codec.Columns[schema.generatedColumn].DecodeField(change.after[schema.generatedColumn])
		if err != nil {
			return err
		}
		if change.isGenerated {
			generatedValues = append(generatedValues, value)
		} else {
			greatestAssigned = max(greatestAssigned, convertToUnsigned(ctx, value))
		}
	}
	if greatestAssigned != 0 {
		if err := transaction.cluster.AdvanceSequence(ctx, schema.Descriptor, schema.generatedColumn, greatestAssigned); err != nil {
			return err
		}
	}
	if len(generatedValues) == 0 {
		return nil
	}
	leadingKeys := schema.FindKeysLedBy(schema.generatedColumn)
	if len(leadingKeys) == 0 || slices.ContainsFunc(leadingKeys, func(key *accesspath.Key) bool { return key.Descriptor.IsUnique && len(key.Descriptor.Parts) == 1 }) {
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentChecks)
	lookupContext := sql.NewContext(ctx)
	for _, value := range generatedValues {
		for _, span := range accesspath.NewLookup(lookupContext, leadingKeys[0], value).Spans {
			group.Go(func() error {
				key, _, err := transaction.started.Scan(span, txn.ScanOptions{IsKeysOnly: true, FirstPageRowCount: 1}).Next(ctx)
				if key != nil {
					return ErrGeneratedValueTaken
				}
				return err
			})
		}
	}
	return group.Wait()
}
