package catalog

import (
	"testing"

	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
)

func TestEmptyKeyspacesGetAnEncodingThatSupportsTheirExpression(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		column, err := rowcodec.DescribeColumn("name", types.TinyText, false)
		require.NoError(t, err)
		for expression, expectedEncoding := range map[string]pb.KeyEncoding{
			"LOWER(name)":                       pb.KeyEncoding_KEY_ENCODING_V3,
			"name COLLATE utf8mb4_hungarian_ci": pb.KeyEncoding_KEY_ENCODING_V1,
		} {
			original, err := fixture.UpdateTable(fixture.ctx, fixture.orders.TableId, func(next *pb.Table) error {
				next.Columns, next.PrimaryKey = []*pb.Column{column}, []*pb.KeyPart{{PrefixLength: 8}}
				next.Indexes[0].Parts, next.Indexes[0].Encoding = []*pb.KeyPart{{Expression: expression}}, pb.KeyEncoding_KEY_ENCODING_V1
				return nil
			})
			require.NoError(t, err)
			definition := original.CloneVT()
			definition.Name = expression
			copied, err := fixture.CreateTable(fixture.ctx, definition)
			require.NoError(t, err)
			truncated, err := fixture.TruncateTable(fixture.ctx, original)
			require.NoError(t, err)
			for _, table := range []Table{copied, truncated} {
				_, err := rowcodec.NewIndexEncoder(table.Table, table.Indexes[0])
				require.NoError(t, err, expression)
				require.Equal(t, expectedEncoding, table.Indexes[0].Encoding, expression)
			}
		}
	})
}
