package keys

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzSplitTuple(f *testing.F) {
	f.Add(AppendField(AppendField(AppendField(nil, []byte("field")), nil), []byte{}))
	f.Add([]byte("\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"))
	f.Fuzz(func(t *testing.T, tuple []byte) {
		fields, err := SplitTuple(nil, tuple)
		if err != nil {
			return
		}
		// A length may have several encodings, so the fields are compared and not the tuples.
		var encoded []byte
		for _, field := range fields {
			encoded = AppendField(encoded, field)
		}
		decoded, err := SplitTuple(nil, encoded)
		require.NoError(t, err)
		require.Equal(t, fields, decoded)
	})
}
