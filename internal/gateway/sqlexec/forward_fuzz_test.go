package sqlexec

import (
	"testing"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

// FuzzDecodeBindings expects an error, or a binding that can be forwarded unchanged.
func FuzzDecodeBindings(f *testing.F) {
	for _, value := range []any{nil, int64(-1), uint64(1 << 63), 0.5, apd.New(150, -2), "text"} {
		for _, collationID := range []uint32{uint32(sql.Collation_binary), uint32(sql.Collation_utf8mb4_0900_ai_ci), 9999} {
			encoded, _ := encodeValue(value)
			encoded.CollationId = collationID
			seed, err := encoded.MarshalVT()
			require.NoError(f, err)
			f.Add(seed)
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		value := new(pb.SQLValue)
		if value.UnmarshalVT(data) != nil {
			return
		}
		bindings, err := decodeBindings(&pb.ForwardRequest{IsPrepared: true, Parameters: []*pb.NamedValue{{Name: "v1", Value: value}}})
		if err != nil {
			return
		}
		encoded, isEncoded := encodeParameter(bindings["v1"])
		require.True(t, isEncoded)
		decoded, err := decodeBindings(&pb.ForwardRequest{IsPrepared: true, Parameters: []*pb.NamedValue{{Name: "v1", Value: encoded}}})
		require.NoError(t, err)
		require.Equal(t, bindings["v1"].String(), decoded["v1"].String())
	})
}
