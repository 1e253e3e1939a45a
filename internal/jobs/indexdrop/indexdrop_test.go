package indexdrop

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
		index, failure := findDroppableIndex(catalog.Table{Table: &pb.Table{Database: "d", Name: "t", Indexes: test.indexes}}, "d.t", makeIndex("k", 2, 1))
		require.Equal(t, test.expectedKeyspaceID, index.GetKeyspaceId(), name)
		require.Equal(t, index == nil, failure != nil, name)
	}
}
