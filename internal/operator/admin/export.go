package admin

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/vitess/go/sqltypes"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/cluster/verify"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlparse"
)

const (
	strictModeAssignment    = "sql_mode = 'STRICT_ALL_TABLES,NO_AUTO_VALUE_ON_ZERO'"
	nonStrictModeAssignment = "sql_mode = 'NO_AUTO_VALUE_ON_ZERO'"
)

// ExportKeyspace writes one snapshot of a keyspace, which need not belong to a table. With a definition, it writes INSERT statements
// for that table. With nil, it writes the key and the stored fields of each row in hexadecimal. ErrAmbiguousExport precedes all output.
func (client *Client) ExportKeyspace(ctx context.Context, keyspaceID uint32, definition *pb.Table, isAmbiguityAccepted bool, output io.Writer) error {
	if err := verify.CheckQuorums(ctx, client.Meta, keyspaceID); err != nil {
		return fmt.Errorf("keyspace_id=%d does not exist or is unavailable: %w", keyspaceID, err)
	}
	formatRow := formatStoredRow
	if definition != nil {
		// A row key names its keyspace.
		definition = definition.CloneVT()
		definition.KeyspaceId = keyspaceID
		table, err := rowcodec.NewTable(definition)
		if err != nil {
			return err
		}
		validator, err := table.NewRowValidator()
		if err != nil {
			return err
		}
		formatRow = func(pair *pb.KeyValue) (string, error) { return formatInsert(table, validator, pair) }
	}
	kv := kvclient.Connect(client.Meta)
	return verify.RunWhileAvailable(ctx, client.Meta, []uint32{keyspaceID}, func(ctx context.Context) error {
		return verify.WithSnapshot(ctx, client.Meta, kv, func(snapshot *txn.Transaction) error {
			scanRows := func(visit func(*pb.KeyValue) error) (err error) {
				for span := keys.MakeKeyspaceSpan(keyspaceID); !span.IsEmpty() && err == nil; {
					var pairs []*pb.KeyValue
					pairs, span, err = kv.ScanPage(ctx, &pb.ScanRequest{Timestamp: snapshot.GetStartTimestamp(), Span: span})
					for _, pair := range pairs {
						if err := visit(pair); err != nil {
							return fmt.Errorf("row_key=%x: %w", pair.Key, err)
						}
					}
				}
				return err
			}
			if definition != nil && !isAmbiguityAccepted {
				if err := checkAmbiguities(definition, scanRows); err != nil {
					return err
				}
			}
			if definition != nil {
				if _, err := fmt.Fprintln(output, "SET time_zone = '+00:00', "+strictModeAssignment+", foreign_key_checks = 0;"); err != nil {
					return err
				}
			}
			return scanRows(func(pair *pb.KeyValue) error {
				line, err := formatRow(pair)
				if err == nil {
					_, err = fmt.Fprintln(output, line)
				}
				return err
			})
		})
	})
}

func formatStoredRow(pair *pb.KeyValue) (string, error) {
	fields, err := keys.SplitTuple(nil, pair.Value)
	cells := []string{fmt.Sprintf("0x%x", pair.Key)}
	for _, field := range fields {
		if field == nil {
			cells = append(cells, "NULL")
		} else {
			cells = append(cells, fmt.Sprintf("0x%x", field))
		}
	}
	return strings.Join(cells, "\t"), err
}

// formatInsert fails for a row with a value in a field that table has never had.
func formatInsert(table *rowcodec.Table, validator *rowcodec.RowValidator, pair *pb.KeyValue) (string, error) {
	stored, err := keys.SplitTuple(nil, pair.Value)
	fieldCount := table.Descriptor.CountFields()
	if err == nil && slices.ContainsFunc(stored[min(fieldCount, len(stored)):], func(field []byte) bool { return field != nil }) {
		err = fmt.Errorf("the row has field_count=%d, but table %s has %d; add its later columns", len(stored), table.Descriptor.Name, fieldCount)
	}
	if err != nil {
		return "", err
	}
	fields, err := table.SplitTuple(nil, pair.Key, pair.Value)
	if err != nil {
		return "", err
	}
	var names, literals []string
	hasEmptyEnum := false
	for columnIndex, column := range table.Columns {
		if column.Descriptor.IsHidden || column.Descriptor.IsGenerated() {
			continue
		}
		literal, err := formatLiteral(column, fields[columnIndex])
		if err != nil {
			return "", err
		}
		hasEmptyEnum = hasEmptyEnum || column.Type.Type() == sqltypes.Enum && literal == "0"
		names, literals = append(names, sqlparse.QuoteIdentifier(column.Descriptor.Name)), append(literals, literal)
	}
	statement := fmt.Sprintf("INSERT INTO %s.%s (%s) VALUES (%s);", sqlparse.QuoteIdentifier(table.Descriptor.Database), sqlparse.QuoteIdentifier(table.Descriptor.Name),
		strings.Join(names, ", "), strings.Join(literals, ", "))
	// A strict mode rejects the empty ENUM value. An invalid row keeps that mode, so that no value is truncated.
	if hasEmptyEnum && validator.ValidateRow(fields) == nil {
		return fmt.Sprintf("SET %s;\n%s\nSET %s;", nonStrictModeAssignment, statement, strictModeAssignment), nil
	}
	return statement, nil
}

// formatLiteral writes text in hexadecimal, which no client's character set changes.
func formatLiteral(column *rowcodec.Column, field []byte) (string, error) {
	value, err := column.DecodeField(field)
	switch kind := column.Descriptor.Kind; {
	case err != nil || field == nil:
		return "NULL", err
	case kind == pb.ColumnKind_COLUMN_KIND_BINARY:
		return fmt.Sprintf("X'%x'", field), nil
	case kind == pb.ColumnKind_COLUMN_KIND_TEXT:
		return fmt.Sprintf("_utf8mb4 X'%x'", field), nil
	case kind == pb.ColumnKind_COLUMN_KIND_JSON:
		return fmt.Sprintf("_utf8mb4 X'%x'", column.FormatField(field)), nil
	case kind == pb.ColumnKind_COLUMN_KIND_DECIMAL || kind == pb.ColumnKind_COLUMN_KIND_DATETIME || kind == pb.ColumnKind_COLUMN_KIND_TIME:
		return "'" + column.FormatField(field) + "'", nil
	}
	if limit, isLimit := column.FindFloatLimit(field); isLimit {
		value = limit
	}
	switch number := value.(type) {
	case float32:
		return strconv.FormatFloat(float64(number), 'e', -1, 64), nil
	case float64:
		return strconv.FormatFloat(number, 'e', -1, 64), nil
	}
	return fmt.Sprint(value), nil
}
