package schemachange

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/operator/bulkload"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/rpc/pb"
)

func TestInterruptedScansVisitEachRowOnce(t *testing.T) {
	const tableRowCount = 5*maxSliceRowCount + 7
	cluster := clustertest.Start(t, localcluster.Config{MetaCount: 1, StoreCount: 3, WorkerCount: 1, GatewayCount: 1})
	meta := clustertest.ConnectMeta(t, cluster)
	require.NoError(t, meta.LoadVersion(t.Context()))
	column, err := rowcodec.MakeColumn("id", "bigint", false)
	require.NoError(t, err)
	var expectedKeys, deltaRows []string
	table, err := bulkload.CreateTable(t.Context(), meta, &pb.Table{Database: "shop", Name: "items", Columns: []*pb.Column{column}, PrimaryKey: []*pb.KeyPart{{}}},
		bulkload.Partitions{WritePartition: func(ctx context.Context, _ int, writer *bulkload.Writer) (err error) {
			for id := int64(0); id < tableRowCount && err == nil; id++ {
				key := rowcodec.AppendInteger(keys.AppendPrefix(nil, writer.GetKeyspaceID()), id)
				expectedKeys = append(expectedKeys, string(key))
				if id%3 == 0 {
					err = writer.AddRow(ctx, key, [][]byte{rowcodec.AppendInteger(nil, id)})
				} else {
					deltaRows = append(deltaRows, fmt.Sprintf("(%d)", id))
				}
			}
			return err
		}})
	require.NoError(t, err)
	_, err = clustertest.OpenDatabase(t, cluster).ExecContext(t.Context(), "INSERT INTO shop.items VALUES "+strings.Join(deltaRows, ","))
	require.NoError(t, err)
	kv := kvclient.Connect(meta)
	timestamp, err := kv.GetTimestamp(t.Context())
	require.NoError(t, err)
	validator := &ForeignKeyValidator{Timestamp: timestamp, checks: []*parentCheck{{}}}
	for _, isDue := range []bool{true, false} {
		var actualKeys []string
		for span := keys.MakeKeyspaceSpan(table.KeyspaceId); !span.IsEmpty(); {
			previousCount := len(actualKeys)
			nextKey, rowCount, err := validator.ScanRows(t.Context(), kv, kvclient.ScanOptions{Span: span}, new(block.Rows), func() bool { return isDue }, func(rows *block.Rows) error {
				if len(actualKeys) > previousCount {
					require.False(t, isDue, "a second slice")
					return pb.NewError(pb.ErrorCode_ERROR_CODE_BELOW_SAFE_POINT, "timestamp=%d", timestamp)
				}
				for position := range rows.Len() {
					actualKeys = append(actualKeys, string(rows.Keys.At(position)))
				}
				return nil
			})
			require.NoError(t, err)
			require.EqualValues(t, len(actualKeys)-previousCount, rowCount)
			require.LessOrEqual(t, int(rowCount), maxSliceRowCount)
			span = &pb.Span{StartKey: nextKey, EndKey: span.EndKey}
		}
		require.Equal(t, expectedKeys, actualKeys)
	}

	// The snapshot is lost after 100 lookups.
	lookupCount := 0
	_, rowCount, err := validator.ScanRows(t.Context(), kv, kvclient.ScanOptions{Span: keys.MakeKeyspaceSpan(table.KeyspaceId)}, new(block.Rows), func() bool { return false }, func(rows *block.Rows) error {
		if lookupCount += rows.Len(); lookupCount > 100 {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_BELOW_SAFE_POINT, "timestamp=%d", timestamp)
		}
		return nil
	})
	require.NoError(t, err)
	require.Positive(t, rowCount)
}
