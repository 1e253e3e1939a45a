package ddl

// As in MySQL, a foreign key gets an index unless a key begins with its columns, and loses it to the first key that does.

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/rpc/pb"
)

// addImplicitIndex names the index after its first column if name is empty.
func addImplicitIndex(ctx *sql.Context, table *pb.Table, name string, columnNames ast.Columns) error {
	spec, required := &ast.IndexSpec{ToName: ast.NewColIdent(name)}, &pb.Index{}
	for _, columnName := range columnNames {
		spec.Fields = append(spec.Fields, &ast.IndexField{Column: columnName})
	}
	if err := defineIndex(ctx, required, table, spec); err != nil || required.IsPrefixOf(table.PrimaryKey) {
		return err
	}
	position := slices.IndexFunc(table.Indexes, func(index *pb.Index) bool { return required.IsPrefixOf(index.Parts) })
	if position >= 0 {
		if existing := table.Indexes[position]; !existing.IsImplicit || len(existing.Parts) > len(required.Parts) {
			return nil
		}
		// MySQL would replace the index with an equal one.
		table.Indexes[position].Name = ""
	} else {
		table.Indexes = slices.DeleteFunc(table.Indexes, func(other *pb.Index) bool { return isSuperseded(ctx, table, other, spec) })
	}
	index, err := makeIndex(ctx, table, spec)
	switch {
	case err != nil:
	case position >= 0:
		table.Indexes[position].Name = index.Name
	default:
		index.State, index.IsImplicit = pb.IndexState_INDEX_STATE_PUBLIC, true
		table.Indexes = append(table.Indexes, index)
	}
	return err
}

// isSuperseded reports whether index is implicit, and the new key of spec replaces it.
func isSuperseded(ctx *sql.Context, table *pb.Table, index *pb.Index, spec *ast.IndexSpec) bool {
	added := &pb.Index{}
	return index.IsImplicit && index.State == pb.IndexState_INDEX_STATE_PUBLIC && defineIndex(ctx, added, table, spec) == nil && index.IsPrefixOf(added.Parts)
}

// appendSupersededIndexes adds the implicit indexes that clauses replace to replaced.
func appendSupersededIndexes(ctx *sql.Context, replaced []*pb.Index, table *pb.Table, clauses []*ast.DDL) []*pb.Index {
	replaced = slices.Clone(replaced)
	for _, index := range table.Indexes {
		if !slices.ContainsFunc(replaced, index.HasSameKeyspace) && slices.ContainsFunc(clauses, func(clause *ast.DDL) bool {
			return isSuperseded(ctx, table, index, clause.IndexSpec) && (!clause.IfNotExists || table.FindIndex(clause.IndexSpec.ToName.String()) == nil)
		}) {
			replaced = append(replaced, index)
		}
	}
	return replaced
}
