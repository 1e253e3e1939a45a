package sqltable

import (
	"context"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/information_schema"
	"github.com/dolthub/go-mysql-server/sql/types"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/gateway/accesspath"
)

const (
	// sizeTimeout bounds the delay that an unavailable range causes to a query of metadata.
	sizeTimeout           = 3 * time.Second
	maxSizedRangeCount    = 256
	maxConcurrentKeyCount = 32
)

// sizedKey is a public key of a table. size is nil if its ranges did not answer.
type sizedKey struct {
	table *Table
	key   *accesspath.Key
	size  *kvclient.SizeEstimate
}

func listStoredTables(ctx *sql.Context, databases []sql.Database) (tables []*Table, err error) {
	for index := 0; index < len(databases) && err == nil; index++ {
		err = sql.DBTableIter(ctx, databases[index], func(listed sql.Table) (bool, error) {
			if stored, isStored := listed.(*Table); isStored {
				tables = append(tables, stored)
			}
			return true, nil
		})
	}
	return tables, err
}

func estimateKeySizes(ctx *sql.Context, databases []sql.Database) (sizedKeys []*sizedKey, _ error) {
	tables, err := listStoredTables(ctx, databases)
	if err != nil {
		return nil, err
	}
	client := getStatement(ctx).transaction.cluster.estimator.client
	requestContext, cancel := context.WithTimeout(ctx, sizeTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(maxConcurrentKeyCount)
	for _, table := range tables {
		for _, key := range table.schema.publicKeys {
			sized := &sizedKey{table: table, key: key}
			sizedKeys = append(sizedKeys, sized)
			group.Go(func() error {
				if size, err := client.EstimateSize(requestContext, keys.MakeKeyspaceSpan(key.Descriptor.KeyspaceId), maxSizedRangeCount); err == nil {
					sized.size = size
				}
				return ctx.Err()
			})
		}
	}
	return sizedKeys, group.Wait()
}

// NewIndexesTable returns a table of the size and the last read of every key in the databases that a session may see.
func NewIndexesTable(database, name string, listDatabases func(*sql.Context) []sql.Database) sql.Table {
	columns := sql.Schema{
		{Name: "table_schema", Type: types.Text}, {Name: "table_name", Type: types.Text}, {Name: "index_name", Type: types.Text},
		{Name: "entry_count", Type: types.Uint64, Nullable: true}, {Name: "size_bytes", Type: types.Uint64, Nullable: true},
		{Name: "last_read_at", Type: types.Datetime, Nullable: true},
	}
	return NewVirtualTable(database, name, columns, func(ctx *sql.Context) (rows []sql.Row, _ error) {
		entries, _, err := getStatement(ctx).transaction.cluster.Metadata.List(ctx, metakv.ReadTimePrefix)
		if err != nil {
			return nil, err
		}
		readTimes := map[string]any{}
		for _, entry := range entries {
			seconds, _ := metakv.DecodeNumber(entry)
			readTimes[entry.Key] = time.Unix(int64(seconds), 0).UTC()
		}
		sizedKeys, err := estimateKeySizes(ctx, listDatabases(ctx))
		for _, sized := range sizedKeys {
			var entryCount, sizeBytes any
			if sized.size != nil {
				entryCount, sizeBytes = sized.size.RowCount, sized.size.SizeBytes
			}
			index := sized.key.Descriptor
			rows = append(rows, sql.Row{sized.table.Database(), sized.table.Name(), index.Name, entryCount, sizeBytes, readTimes[metakv.MakeReadTimeKey(index.KeyspaceId)]})
		}
		return rows, err
	})
}

// addTableSizes fills the size columns of the engine's information_schema.tables.
func addTableSizes(listing *information_schema.InformationSchemaTable) sql.Table {
	findColumn := listing.TableSchema.IndexOfColName
	readRows := func(ctx *sql.Context, engineCatalog sql.Catalog) (sql.RowIter, error) {
		iterator, err := listing.Reader(ctx, engineCatalog)
		if err != nil {
			return nil, err
		}
		rows, err := sql.RowIterToRows(ctx, iterator)
		if err != nil {
			return nil, err
		}
		rowsByName := map[[2]any]sql.Row{}
		for _, row := range rows {
			rowsByName[[2]any{row[findColumn("table_schema")], row[findColumn("table_name")]}] = row
			row[findColumn("index_length")] = uint64(0)
		}
		sizedKeys, err := estimateKeySizes(ctx, engineCatalog.AllDatabases(ctx))
		for _, sized := range sizedKeys {
			switch row, size := rowsByName[[2]any{sized.table.Database(), sized.table.Name()}], sized.size; {
			case row == nil:
			case sized.key.Encoder != nil:
				totalBytes, isKnown := row[findColumn("index_length")].(uint64)
				if row[findColumn("index_length")] = nil; isKnown && size != nil {
					row[findColumn("index_length")] = totalBytes + size.SizeBytes
				}
			case size == nil:
				row[findColumn("table_rows")], row[findColumn("data_length")], row[findColumn("avg_row_length")] = nil, nil, nil
			default:
				row[findColumn("table_rows")], row[findColumn("data_length")] = size.RowCount, size.SizeBytes
				row[findColumn("avg_row_length")] = size.SizeBytes / max(size.RowCount, 1)
			}
		}
		return sql.RowsToRowIter(rows...), err
	}
	return &information_schema.InformationSchemaTable{TableName: listing.TableName, TableSchema: listing.TableSchema, Reader: readRows}
}
