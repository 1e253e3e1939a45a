package entries

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
)

func TestSlowExpressionEndsWithItsContext(t *testing.T) {
	column, err := rowcodec.MakeColumn("id", "bigint", false)
	require.NoError(t, err)
	index := &pb.Index{Encoding: pb.CurrentKeyEncoding, Parts: []*pb.KeyPart{{Expression: "LOCATE('b', REPEAT('a', id))"}}}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	encoder, err := NewEncoder(ctx, &pb.Table{Columns: []*pb.Column{column}, PrimaryKey: []*pb.KeyPart{{}}}, []*pb.Index{index})
	require.NoError(t, err)
	var rows block.Rows
	id := rowcodec.AppendInteger(nil, 100_000)
	rows.AppendRow(append(keys.AppendPrefix(nil, 0), id...), [][]byte{id})
	require.NoError(t, encoder.AppendEntries(&block.Vector{}, &rows))
	cancel()
	require.ErrorContains(t, encoder.AppendEntries(&block.Vector{}, &rows), context.Canceled.Error())
}
