package admin

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

func TestExportIsAmbiguousIfRowsFitAnotherHistory(t *testing.T) {
	dropped := &pb.Table{FieldCount: 4, Columns: []*pb.Column{{FieldIndex: 0}, {FieldIndex: 2}, {FieldIndex: 3}}}
	added := &pb.Table{FieldCount: 2, Columns: []*pb.Column{{FieldIndex: 0}, {FieldIndex: 1, MissingValue: []byte{1}}}}
	moved := &pb.Table{FieldCount: 3, Columns: []*pb.Column{{FieldIndex: 0}, {FieldIndex: 2}, {FieldIndex: 1}}}
	plain, value := &pb.Table{Columns: []*pb.Column{{}, {}, {}}}, []byte{2}
	for name, test := range map[string]struct {
		table       *pb.Table
		rows        [][][]byte
		isAmbiguous bool
	}{
		"no change":              {plain, [][][]byte{{value, value}}, false},
		"last field in one row":  {dropped, [][][]byte{{value, value}, {value, nil, nil, value}}, false},
		"only earlier fields":    {dropped, [][][]byte{{value}}, false},
		"shift":                  {dropped, [][][]byte{{value, value, value}}, true},
		"shift of a NULL":        {dropped, [][][]byte{{value, nil, value}}, true},
		"added default":          {added, [][][]byte{{value}}, true},
		"added default, no rows": {added, nil, false},
		"moved column":           {moved, [][][]byte{{nil, value, value}}, true},
		"moved column, no rows":  {moved, nil, false},
	} {
		err := checkAmbiguities(test.table, func(visit func(*pb.KeyValue) error) (err error) {
			for _, fields := range test.rows {
				var tuple []byte
				for _, field := range fields {
					tuple = keys.AppendField(tuple, field)
				}
				err = errors.Join(err, visit(&pb.KeyValue{Value: tuple}))
			}
			return err
		})
		if test.isAmbiguous {
			require.ErrorIs(t, err, ErrAmbiguousExport, name)
		} else {
			require.NoError(t, err, name)
		}
	}
}
