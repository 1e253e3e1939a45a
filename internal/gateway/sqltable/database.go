package sqltable

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/ddltext"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// Session is the engine session of every context that reaches this package.
type Session interface {
	// GetStatement returns the running statement.
	GetStatement() *Statement
	UsesInvisibleIndexes() bool
	// DescribeView returns the columns of a view.
	DescribeView(ctx *sql.Context, view *pb.View) (sql.Schema, error)
	// GetBlockScanMode returns BlockScansAuto, BlockScansOff or BlockScansEager.
	GetBlockScanMode() string

	// ChecksForeignKeys is foreign_key_checks.
	ChecksForeignKeys() bool
}

func getStatement(ctx *sql.Context) *Statement { return ctx.Session.(Session).GetStatement() }

// SystemDatabaseName is the read-only database that describes the cluster.
const SystemDatabaseName = "rangefill"

var _ sql.DatabaseProvider = (*Cluster)(nil)

// Database implements sql.DatabaseProvider.
func (cluster *Cluster) Database(ctx *sql.Context, name string) (sql.Database, error) {
	descriptor, err := cluster.Leases.GetDatabase(ctx, name)
	if errors.Is(err, catalog.ErrDatabaseNotFound) {
		return nil, sql.ErrDatabaseNotFound.New(name)
	} else if err != nil {
		return nil, getStatement(ctx).recordError(err)
	}
	return &database{cluster: cluster, descriptor: descriptor}, nil
}

// HasDatabase implements sql.DatabaseProvider.
func (cluster *Cluster) HasDatabase(ctx *sql.Context, name string) bool {
	_, err := cluster.Database(ctx, name)
	return err == nil
}

// AllDatabases implements sql.DatabaseProvider.
func (cluster *Cluster) AllDatabases(ctx *sql.Context) []sql.Database {
	descriptors, err := cluster.Catalog.ListDatabases(ctx)
	_ = getStatement(ctx).recordError(err)
	databases := make([]sql.Database, len(descriptors))
	for position, descriptor := range descriptors {
		databases[position] = &database{cluster: cluster, descriptor: descriptor}
	}
	return databases
}

// database implements sql.VersionedDatabase only to receive sqlparse.TableOptions.
type database struct {
	TablesOnly
	cluster    *Cluster
	descriptor *pb.Database
}

var (
	_ sql.VersionedDatabase = (*database)(nil)
	_ sql.CollatedDatabase  = (*database)(nil)
)

func (database *database) Name() string { return database.descriptor.Name }

func (database *database) GetCollation(*sql.Context) sql.CollationID {
	return ddltext.ParseCollation(database.descriptor.Collation)
}

func (database *database) SetCollation(*sql.Context, sql.CollationID) error {
	return sqlerror.NewNotSupported("ALTER DATABASE")
}

func (database *database) GetTableNames(ctx *sql.Context) ([]string, error) {
	statement, filter := getStatement(ctx), getListingFilter(ctx)
	if !filter.SelectsDatabase(database.Name()) {
		return nil, nil
	} else if statement.listedTables == nil {
		tables, err := database.cluster.Catalog.ListTables(ctx, "")
		if err != nil {
			return nil, statement.recordError(err)
		}
		statement.listedTables, statement.listedNames = map[[2]string]catalog.Table{}, map[string][]string{}
		for _, table := range tables {
			databaseName := strings.ToLower(table.Database)
			statement.listedTables[[2]string{databaseName, table.Name}] = table
			statement.listedNames[databaseName] = append(statement.listedNames[databaseName], table.Name)
		}
	}
	viewNames, err := database.listViewNames(ctx)
	names := slices.Concat(statement.listedNames[strings.ToLower(database.Name())], viewNames)
	return slices.DeleteFunc(names, func(name string) bool { return !filter.SelectsTable(database.Name(), name) }), err
}

func (database *database) GetTableNamesAsOf(ctx *sql.Context, _ any) ([]string, error) {
	return database.GetTableNames(ctx)
}

func (database *database) GetTableInsensitive(ctx *sql.Context, name string) (sql.Table, bool, error) {
	return database.getTable(ctx, name, sqlparse.TableOptions{})
}

func (database *database) GetTableInsensitiveAsOf(ctx *sql.Context, name string, asOf any) (sql.Table, bool, error) {
	options, err := sqlparse.DecodeTableOptions(asOf)
	if err != nil {
		return nil, false, err
	}
	return database.getTable(ctx, name, options)
}

// resolveTable returns the version with which the statement plans a reference to a table.
func (statement *Statement) resolveTable(ctx *sql.Context, database, name string, options sqlparse.TableOptions) (schema *Schema, unreadable unreadableKeys, err error) {
	if options.IsPast {
		if options.PastTime == nil {
			return nil, unreadable, sqlerror.NewNotSupported("AS OF in this kind of statement")
		}
		if schema, err = statement.getPastSchema(ctx, database, name, *options.PastTime); err == nil {
			unreadable.newer = schema.listNewerKeys(schema.pastTimestamp)
		}
		return schema, unreadable, err
	}
	transaction := statement.transaction
	if err := transaction.cluster.Leases.RefreshIndexes(ctx, database, name, slices.Concat(options.HintIndexNames, options.OmittedIndexNames)); err != nil {
		return nil, unreadable, err
	}
	used := transaction.findTable(database, name)
	if !options.IsIndexListing && (!statement.IsMetadataOnly && statement.listedTables == nil || used != nil && used.needsLeasedPlan) {
		if schema, err = transaction.getSchema(ctx, database, name); err == nil {
			unreadable, err = statement.findUnreadableKeys(ctx, schema, options.IsLocking)
		}
		return schema, unreadable, err
	}
	if listed, isListed := statement.listedTables[[2]string{strings.ToLower(database), name}]; isListed {
		// The engine fails if a listed table has been dropped since.
		schema, err = transaction.cluster.schemas.getSchema(listed.Table)
	} else {
		schema, err = statement.getUnleasedSchema(ctx, database, name)
	}
	return schema, unreadableKeys{former: cmp.Or(statement.OpenTransaction, transaction).listUsedKeys(database, name)}, err
}

func (database *database) getTable(ctx *sql.Context, name string, options sqlparse.TableOptions) (sql.Table, bool, error) {
	statement := getStatement(ctx)
	if !options.IsPast && FindListedView(ctx, database.Name(), name) != nil {
		return database.getView(ctx, name, options)
	}
	schema, unreadable, err := statement.resolveTable(ctx, database.Name(), name, options)
	switch {
	case errors.Is(err, catalog.ErrTableNotFound):
		return database.getView(ctx, name, options)
	case err != nil:
		return nil, false, statement.recordError(err)
	case options.IsIndexListing:
		return newIndexListing(ctx, schema), true, nil
	}
	table, err := newTable(ctx.Session.(Session), schema, unreadable, options)
	if err != nil {
		return nil, false, err
	}
	return table, true, nil
}
