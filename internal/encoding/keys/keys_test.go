package keys

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSpanEndHasCompleteKeyspaceID(t *testing.T) {
	for _, keyspaceID := range []uint32{1, 0xff, 0x100, 0xffff} {
		span := MakeKeyspaceSpan(keyspaceID)
		require.Equal(t, span.EndKey, MakeSpanEnd(span.StartKey))
		require.Equal(t, span.EndKey, MakeSpanEnd(append(AppendPrefix(nil, keyspaceID), 0xff)))
		require.Equal(t, append(AppendPrefix(nil, keyspaceID), 8), MakeSpanEnd(append(AppendPrefix(nil, keyspaceID), 7, 0xff)))
	}
}
