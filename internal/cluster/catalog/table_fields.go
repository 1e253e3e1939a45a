package catalog

import (
	"google.golang.org/protobuf/reflect/protoreflect"

	"rangefill/internal/rpc/pb"
)

// fieldClasses is a set of the classes of the fields of pb.Table.
type fieldClasses uint

const (
	identityFields fieldClasses = 1 << iota
	// definitionFields give the rows their meaning. A lock of LOCK TABLES keeps them and identityFields fixed.
	definitionFields
	// storageFields locate the rows and the counters.
	storageFields
	// indexFields change in the steps of index jobs.
	indexFields
	// verificationFields say which indexes may be wrong.
	verificationFields
	// policyFields affect no statement's result.
	policyFields
	// versionFields change with a version, its locks and its child tables.
	versionFields
	// operationFields describe an unfinished change of the table.
	operationFields
)

// classByFieldName has one class for each field of pb.Table.
var classByFieldName = map[protoreflect.Name]fieldClasses{
	"table_id": identityFields, "database": identityFields, "name": identityFields,

	"columns": definitionFields, "primary_key": definitionFields, "checks": definitionFields, "foreign_keys": definitionFields,
	"collation": definitionFields, "comment": definitionFields, "shard_count": definitionFields, "switch_timestamp": definitionFields,

	"keyspace_id": storageFields, "primary_key_encoding": storageFields, "field_count": storageFields, "may_have_unknown_fields": storageFields,
	"sequence_id": storageFields, "min_auto_increment": storageFields,

	"indexes": indexFields, "index_drop_timestamp": indexFields,

	"unverified_indexes": verificationFields, "is_verification_tracked": verificationFields,

	"retention_seconds": policyFields,

	"version": versionFields, "activation_timestamp": versionFields, "readable_timestamp": versionFields,
	"is_paused": versionFields, "locks": versionFields, "child_tables": versionFields,

	"change": operationFields, "is_offline": operationFields,
}

// copyFields returns a copy of table whose fields of classes are those of source.
func copyFields(table, source *pb.Table, classes fieldClasses) *pb.Table {
	copied := table.CloneVT()
	copiedMessage, sourceMessage := copied.ProtoReflect(), source.CloneVT().ProtoReflect()
	fields := copiedMessage.Descriptor().Fields()
	for position := range fields.Len() {
		switch field := fields.Get(position); {
		case classByFieldName[field.Name()]&classes == 0:
		case sourceMessage.Has(field):
			copiedMessage.Set(field, sourceMessage.Get(field))
		default:
			copiedMessage.Clear(field)
		}
	}
	return copied
}

// hasEqualFields reports whether two versions agree in all fields of classes.
func hasEqualFields(left, right *pb.Table, classes fieldClasses) bool {
	return copyFields(&pb.Table{}, left, classes).EqualVT(copyFields(&pb.Table{}, right, classes))
}
