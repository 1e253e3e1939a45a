package sqltable

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/cluster/ddltext"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
)

// FormatCreateTable returns the statement that creates the table with its public indexes. With usesSnapshot,
// it omits the indexes that are newer than the snapshot of the transaction, whose rows may violate them.
//
// An earlier version may have stored a clause that CREATE TABLE rejects. That becomes a comment and a
// warning, so that a dump of the table's rows can be restored.
func (table *Table) FormatCreateTable(ctx *sql.Context, usesSnapshot bool) (string, error) {
	var nextValue string
	if table.schema.generatedColumn >= 0 {
		value, err := table.PeekNextAutoIncrementValue(ctx)
		if err != nil {
			return "", err
		}
		nextValue = selectValue(value > 1, fmt.Sprint(value), "")
	}
	transaction := table.session.GetStatement().transaction
	started := transaction.started
	if usesSnapshot {
		transaction.described = table.schema.Descriptor
	}
	// The transaction cannot read the rows of a table that is itself newer.
	readableTimestamp := cmp.Or(table.schema.Descriptor.ReadableTimestamp, table.schema.Descriptor.ActivationTimestamp)
	isDump := usesSnapshot && started != nil && transaction.MayBeDump
	usesSnapshot = usesSnapshot && started != nil && started.GetMinTimestamp() >= readableTimestamp
	var indexes []*pb.Index
	for _, index := range table.schema.Descriptor.Indexes {
		isNewer := usesSnapshot && index.PublicTimestamp > started.GetMinTimestamp()
		// A newer index may replace a dropped one, and then must not be omitted.
		if index.State != pb.IndexState_INDEX_STATE_PUBLIC || isNewer && table.schema.Descriptor.IndexDropTimestamp <= started.GetMinTimestamp() {
			continue
		}
		// The rows of the snapshot may violate such an index.
		if isNewer && (index.IsUnique || slices.ContainsFunc(index.Parts, func(part *pb.KeyPart) bool { return part.Expression != "" })) {
			return "", sqlerror.DefinitionChanged.New("Table definition has changed, please retry transaction: table %s has lost an index and gained %s since the snapshot", table.Name(), index.Name)
		}
		indexes = append(indexes, index)
	}
	// With --no-data, a dump reads no rows of a newer table.
	if isDump && (usesSnapshot || len(table.schema.Descriptor.ForeignKeys) > 0) {
		if err := table.checkForeignKeysAt(ctx, transaction.cluster.Catalog, started.GetMinTimestamp(), indexes); err != nil {
			return "", err
		}
	}
	printer := ddltext.NewPrinter(ctx, table.schema.Codec)
	text := printer.FormatTable(indexes, nextValue)
	for _, cause := range printer.ClauseErrors {
		ctx.Warn(int(sqlerror.NotSupported), "The definition of table %s omits a clause: %v", table.Name(), cause)
	}
	return text, ctx.Err()
}

// FormatDefinition returns the statement that creates a table with all its indexes, or the error of its first invalid clause.
func (schema *Schema) FormatDefinition(ctx *sql.Context) (string, error) {
	printer := ddltext.NewPrinter(ctx, schema.Codec)
	text := printer.FormatTable(schema.Descriptor.Indexes, "")
	return text, cmp.Or(printer.ClauseErrors...)
}

// GetDeclaredColumns returns the columns without the hidden row id.
func (schema *Schema) GetDeclaredColumns() sql.Schema {
	columns := schema.Columns.Schema
	return slices.Clip(columns[:len(columns)-selectValue(schema.hasRowID, 1, 0)])
}
