package rowcodec

import (
	"reflect"
	"testing"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

func TestTuplesOfEveryAgeHaveTheirValues(t *testing.T) {
	makeColumn := func(name, sqlType string, fieldIndex uint32, missingValue []byte) *pb.Column {
		column, err := MakeColumn(name, sqlType, true)
		if err != nil {
			t.Fatal(err)
		}
		column.FieldIndex, column.MissingValue = fieldIndex, missingValue
		return column
	}
	id, five, empty := AppendInteger(nil, 1), AppendInteger(nil, 5), []byte{}
	// Field 1 belongs to a dropped column.
	encoded, _ := (&pb.Table{FieldCount: 4, Columns: []*pb.Column{makeColumn("a", "int", 2, five), makeColumn("id", "int", 0, nil), makeColumn("b", "text", 3, empty)}}).CloneVT().MarshalVT()
	descriptor := new(pb.Table)
	if err := descriptor.UnmarshalVT(encoded); err != nil {
		t.Fatal(err)
	}
	table, err := NewTable(descriptor)
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct{ stored, expected [][]byte }{
		"older than both columns": {[][]byte{id, five}, [][]byte{five, id, empty}},
		"padded by a compaction":  {[][]byte{id, five, nil, nil}, [][]byte{five, id, empty}},
		"patched only in b":       {[][]byte{id, five, nil, []byte("x")}, [][]byte{five, id, []byte("x")}},
		"NULL in both columns":    {[][]byte{id, nil, five, empty}, [][]byte{nil, id, nil}},
	} {
		var tuple []byte
		for _, field := range test.stored {
			tuple = keys.AppendField(tuple, field)
		}
		written, _ := table.MakeTuple(test.expected)
		for _, tuple := range [][]byte{tuple, written} {
			if actual, err := table.SplitTuple(nil, nil, tuple); err != nil || !reflect.DeepEqual(actual, test.expected) {
				t.Errorf("%s: tuple=%x has fields=%x err=%v, expected %x", name, tuple, actual, err, test.expected)
			}
		}
	}
}
