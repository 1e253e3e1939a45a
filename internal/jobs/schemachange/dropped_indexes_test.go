package schemachange

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/rpc/pb"
)

func TestDropRemovesOnlyTheIndexThatItsStatementNamed(t *testing.T) {
	makeIndex := func(name string, keyspaceID, columnIndex uint32) *pb.Index {
		return &pb.Index{Name: name, KeyspaceId: keyspaceID, State: pb.IndexState_INDEX_STATE_PUBLIC, Parts: []*pb.KeyPart{{ColumnIndex: columnIndex}}}
	}
	for name, test := range map[string]struct {
		indexes            []*pb.Index
		expectedKeyspaceID uint32
	}{
		"unchanged":                 {[]*pb.Index{makeIndex("k", 2, 1)}, 2},
		"truncated":                 {[]*pb.Index{makeIndex("k", 9, 1)}, 9},
		"renamed":                   {[]*pb.Index{makeIndex("old", 2, 1)}, 0},
		"swapped with an equal key": {[]*pb.Index{makeIndex("old", 2, 1), makeIndex("k", 3, 1)}, 0},
		"swapped and truncated":     {[]*pb.Index{makeIndex("old", 8, 1), makeIndex("k", 9, 2)}, 0},
	} {
		table := catalog.Table{Table: &pb.Table{Database: "d", Name: "t", Indexes: test.indexes}}
		dropped, failure := FindDroppedIndexes(table, "d.t", []*pb.Index{makeIndex("k", 2, 1)}, nil)
		if require.Equal(t, test.expectedKeyspaceID == 0, failure != nil, name); failure == nil {
			require.Equal(t, test.expectedKeyspaceID, dropped[0].KeyspaceId, name)
		}
	}
}
