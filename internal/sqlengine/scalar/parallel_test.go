package scalar

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// Another session may be replacing the pattern of a cached plan, and a torn copy would pair it with the properties of another.
func TestCopyOfCallOmitsCompiledPattern(t *testing.T) {
	source := &call{name: "regexp_substr", function: &definition{}, lastPattern: measuredRegexp{Regexp: regexp.MustCompile("a*"), hasEmptyMatch: true}}
	require.Equal(t, &call{name: source.name, function: source.function}, ReplaceParameters(source, nil))
}
