package scalar

import (
	"context"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestContainmentDoesNotEncodeLargeOperands(t *testing.T) {
	in := &invocation{evaluation: evaluation{ctx: sql.NewContext(t.Context())}}
	numbers, text := slices.Repeat([]any{int64(1)}, 1000), strings.Repeat("a", 1000)
	for _, pair := range [][2]any{{numbers, text}, {numbers, map[string]any{"a": text}}} {
		assert.Less(t, testing.AllocsPerRun(1, func() { assert.False(t, in.containsElement(pair[0], pair[1])) }), 100.0)
	}
}

func TestLaterMatchesAreCancellable(t *testing.T) {
	const text = "baaé ab\nab aéé b"
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	in := &invocation{evaluation: evaluation{ctx: sql.NewContext(ctx)}}
	findMatches := func(source string) (expected, actual [][]int) {
		pattern, err := compileRegexp(source)
		require.NoError(t, err)
		expected = pattern.FindAllStringSubmatchIndex(text, -1)
		return expected, regexpSearch{pattern: pattern, text: text}.appendLaterMatches(in, slices.Clone(expected[:1]), math.MaxInt)
	}
	for _, source := range []string{"a", "a*", "é*", "(a)|(b)", "^.", "(?m)^.", `\b`, `\Ba`, "(?i)A.?", `\Qa`, "$", "(?m)b?$", "x*"} {
		expected, actual := findMatches(source)
		assert.Equal(t, expected, actual, source)
	}
	cancel()
	_, actual := findMatches("a")
	assert.Len(t, actual, 1)
	require.ErrorIs(t, in.err, context.Canceled)
}
