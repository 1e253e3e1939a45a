// Package sqltable presents the cluster's databases and tables to the SQL engine: it reads rows
// and index entries through transactions, and maintains indexes in every schema state.
//
// Invariants:
//   - From its first write or locking read of a table on, a transaction uses one version of it, and commits
//     only below the expiry of that version's schema lease.
//   - Only public indexes are read for a query. Every index that is not absent or abandoned has entries removed;
//     from write_only on it also has entries added.
//   - A write that depends on a foreign key pins the versions of both tables.
//   - A statement does not read its own writes. They reach the transaction together, when the
//     statement has succeeded.
package sqltable

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/cluster/ddltext"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/rpc/pb"
)

// maxCachedSchemaCount bounds the schema cache, which never learns that a version is obsolete.
const maxCachedSchemaCount = 4096

// Schema is one version of a table, prepared for execution. It is immutable.
type Schema struct {
	Descriptor *pb.Table
	Codec      *rowcodec.Table
	Collation  sql.CollationID
	// Columns is the engine's description of the columns.
	Columns sql.PrimaryKeySchema
	// IndexError is the error of the first invalid index. The lists of keys omit such indexes, so no row may be changed.
	IndexError error
	// columnIndexes lists all columns.
	columnIndexes []int

	primaryKey *accesspath.Key
	// maintainedIndexes are all indexes, in any state.
	maintainedIndexes []*accesspath.Key
	// publicKeys are the primary key and the public indexes. readableKeys omits those whose entries may be
	// wrong, and visibleKeys also the invisible ones.
	publicKeys, readableKeys, visibleKeys []*accesspath.Key
	// duplicateSearchKeys are the keys for which isEnforced holds, in MySQL's order, which decides the row that an upsert changes.
	duplicateSearchKeys []*accesspath.Key
	// generatedColumn is the index of the AUTO_INCREMENT column, or -1.
	generatedColumn int
	hasRowID        bool
	// allowsEqualIDs is set if that column has no unique key of its own.
	allowsEqualIDs bool
	// pastTimestamp is set if the schema serves one reference with AS OF.
	pastTimestamp uint64
	// issuedTimestamp is a timestamp from the resolution of that reference.
	issuedTimestamp uint64
	// pending is nil unless writes must maintain the target of a change.
	pending *pendingChange
	// unvalidatedForeignKeys are those that a job is validating.
	foreignKeys, unvalidatedForeignKeys []*declaredKey
	// Unless hasRelatedTables is set, writes ignore foreign keys.
	mayBeReferenced, hasRelatedTables bool
}

// NewSchema prepares a table version.
func NewSchema(descriptor *pb.Table) (*Schema, error) {
	codec, err := rowcodec.NewTable(descriptor)
	if err != nil {
		return nil, err
	}
	schema := &Schema{Descriptor: descriptor, Codec: codec, Collation: ddltext.ParseCollation(descriptor.Collation)}
	schema.generatedColumn = slices.IndexFunc(descriptor.Columns, (*pb.Column).GetIsAutoIncrement)
	schema.hasRowID = slices.ContainsFunc(descriptor.Columns, (*pb.Column).GetIsHidden)
	schema.Columns = ddltext.DescribeColumns(codec)
	for columnIndex := range descriptor.Columns {
		schema.columnIndexes = append(schema.columnIndexes, columnIndex)
	}
	if schema.pending, err = newPendingChange(descriptor); err != nil {
		return nil, err
	}
	schema.primaryKey = accesspath.NewPrimaryKey(codec)
	schema.publicKeys, schema.duplicateSearchKeys = []*accesspath.Key{schema.primaryKey}, []*accesspath.Key{schema.primaryKey}
	for _, index := range descriptor.Indexes {
		if index.State == pb.IndexState_INDEX_STATE_ABSENT || index.IsAbandoned {
			continue
		}
		key, err := accesspath.NewIndexKey(codec, index)
		if err != nil {
			schema.IndexError = cmp.Or(schema.IndexError, err)
			continue
		}
		schema.maintainedIndexes = append(schema.maintainedIndexes, key)
		if index.State == pb.IndexState_INDEX_STATE_PUBLIC {
			schema.publicKeys = append(schema.publicKeys, key)
		}
		if isEnforced(key) {
			schema.duplicateSearchKeys = append(schema.duplicateSearchKeys, key)
		}
	}
	schema.readableKeys = slices.DeleteFunc(slices.Clone(schema.publicKeys), func(key *accesspath.Key) bool {
		return slices.ContainsFunc(key.GetDeclaredParts(), (*rowcodec.KeyPart).DependsOnCurrentDate)
	})
	schema.visibleKeys = slices.DeleteFunc(slices.Clone(schema.readableKeys), func(key *accesspath.Key) bool { return key.Descriptor.IsInvisible })
	schema.allowsEqualIDs = schema.generatedColumn >= 0 && !slices.ContainsFunc(schema.FindKeysLedBy(schema.generatedColumn), func(key *accesspath.Key) bool {
		return key.Descriptor.IsUnique && len(key.Descriptor.Parts) == 1
	})
	slices.SortStableFunc(schema.duplicateSearchKeys[1:], func(left, right *accesspath.Key) int {
		return schema.getSearchRank(left) - schema.getSearchRank(right)
	})
	return schema, schema.prepareForeignKeys()
}

// getSearchRank orders the indexes without a nullable column first, and within each group those without a prefix,
// and then those without an expression.
func (schema *Schema) getSearchRank(key *accesspath.Key) (rank int) {
	const expressionRank, prefixRank, nullableRank = 1, 2, 4
	if slices.ContainsFunc(key.GetDeclaredParts(), (*rowcodec.KeyPart).IsExpression) {
		rank += expressionRank
	}
	if slices.ContainsFunc(key.Encoder.GetColumnIndexes(), func(index uint32) bool { return schema.Descriptor.Columns[index].IsNullable }) {
		rank += nullableRank
	}
	if slices.ContainsFunc(key.GetDeclaredParts(), func(part *rowcodec.KeyPart) bool {
		return part.Descriptor.PrefixLength != 0 && int64(part.Descriptor.PrefixLength) < part.Column.Type.(sql.StringType).MaxCharacterLength()
	}) {
		rank += prefixRank
	}
	return rank
}

// GetDeclaredKeys returns the declared primary key, if any, and the public indexes.
func (schema *Schema) GetDeclaredKeys() []*accesspath.Key {
	if schema.hasRowID {
		return schema.publicKeys[1:]
	}
	return schema.publicKeys
}

// FindKeysLedBy returns the public keys whose first part is a whole column.
func (schema *Schema) FindKeysLedBy(columnIndex int) []*accesspath.Key {
	return slices.DeleteFunc(slices.Clone(schema.publicKeys), func(key *accesspath.Key) bool {
		return len(key.Parts) == 0 || !key.Parts[0].IsWholeColumn() || int(key.Parts[0].Descriptor.ColumnIndex) != columnIndex
	})
}

func (schema *Schema) hasVersionOf(descriptor *pb.Table) bool {
	return schema.Descriptor.TableId == descriptor.TableId && schema.Descriptor.Version == descriptor.Version
}

func findKey(candidates []*accesspath.Key, name string) *accesspath.Key {
	for _, key := range candidates {
		if strings.EqualFold(key.Descriptor.Name, name) {
			return key
		}
	}
	return nil
}

// decodeRow returns the values of the given columns.
func (schema *Schema) decodeRow(fields [][]byte, columnIndexes []int) (sql.Row, error) {
	row := make(sql.Row, len(columnIndexes))
	for position, columnIndex := range columnIndexes {
		var err error
		if row[position], err = schema.Codec.Columns[columnIndex].DecodeField(fields[columnIndex]); err != nil {
			return nil, err
		}
	}
	return row, nil
}

type schemaVersion struct {
	tableID, version uint64
}

// schemaCache holds prepared table versions.
type schemaCache struct {
	mutex   sync.RWMutex
	schemas map[schemaVersion]*Schema
}

func (cache *schemaCache) getSchema(descriptor *pb.Table) (*Schema, error) {
	version := schemaVersion{descriptor.TableId, descriptor.Version}
	cache.mutex.RLock()
	schema := cache.schemas[version]
	cache.mutex.RUnlock()
	if schema != nil {
		return schema, nil
	}
	schema, err := NewSchema(descriptor)
	if err != nil {
		return nil, err
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.schemas == nil || len(cache.schemas) >= maxCachedSchemaCount {
		cache.schemas = map[schemaVersion]*Schema{}
	}
	cache.schemas[version] = schema
	return schema, nil
}
