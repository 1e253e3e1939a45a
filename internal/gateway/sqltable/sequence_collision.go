package sqltable

import (
	"context"
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/rpc/pb"
)

// ErrGeneratedValueTaken means that a row already has an AUTO_INCREMENT value or row id that the statement generated,
// because a client stored a value from this gateway's block, or because the counter was lost. The statement
// has changed nothing, and is to be repeated after SkipTakenValues.
var ErrGeneratedValueTaken = errors.New("other sessions keep storing the AUTO_INCREMENT values that the statement generates")

// SkipTakenValues moves this gateway's blocks above all values of the table into which the statement inserted.
func (statement *Statement) SkipTakenValues(ctx context.Context) error {
	schema, cluster := statement.inserter.schema, statement.transaction.cluster
	statement.inserter.values.taken = takenValues{}
	for _, columnIndex := range []int{schema.generatedColumn, selectValue(schema.hasRowID, len(schema.Codec.Columns)-1, -1)} {
		if columnIndex < 0 {
			continue
		}
		var greatest uint64
		sequence := cluster.getSequence(schema, columnIndex)
		err := sequence.runLocked(ctx, schema, func() (err error) {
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
// on the column alone would report them, it looks up the generated values.
func (editor *editor) checkSequence(ctx context.Context) (greatestAssigned uint64, err error) {
	schema, transaction := editor.schema, editor.statement.transaction.started
	if schema.generatedColumn < 0 {
		return 0, nil
	}
	leadingKeys := schema.FindKeysLedBy(schema.generatedColumn)
	needsLookups := len(leadingKeys) > 0 && schema.allowsEqualIDs
	var lookupContext *sql.Context
	if needsLookups {
		lookupContext = sql.NewContext(ctx)
	}
	var generatedSpans []*pb.Span
	for _, change := range editor.changes {
		if change.after == nil || change.before != nil && keys.IsEqualField(change.before[schema.generatedColumn], change.after[schema.generatedColumn]) {
			continue
		}
		value, err := schema.Codec.Columns[schema.generatedColumn].DecodeField(change.after[schema.generatedColumn])
		if err != nil {
			return 0, err
		}
		if !change.isGenerated {
			greatestAssigned = max(greatestAssigned, convertToUnsigned(ctx, value))
		}
		if change.isGenerated && needsLookups {
			generatedSpans = append(generatedSpans, accesspath.NewLookup(lookupContext, leadingKeys[0], value).Spans...)
		}
	}
	if len(generatedSpans) > 0 && !editor.statement.transaction.isAutocommit && editor.statement.transaction.Isolation == Serializable {
		// The transaction's snapshot may be older than the row that has a value.
		latest, err := editor.statement.transaction.cluster.Transactions.Begin(ctx)
		if err != nil {
			return 0, err
		}
		defer latest.Rollback()
		if err := checkValuesAbsent(ctx, latest, generatedSpans); err != nil {
			return 0, err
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
