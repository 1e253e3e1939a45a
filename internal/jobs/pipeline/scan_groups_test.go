package pipeline

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc/pb"
)

func TestGroupTilingRejectsGapsAndOverlaps(t *testing.T) {
	// Each pair of letters is a span.
	for name, testCase := range map[string]struct {
		groups   []string
		isTiling bool
	}{
		"interleaved":     {[]string{"acez", "ce"}, true},
		"gap":             {[]string{"acez", "cd"}, false},
		"overlap":         {[]string{"acez", "be"}, false},
		"repeated span":   {[]string{"acez", "ce", "ce"}, false},
		"missing end":     {[]string{"acey", "ce"}, false},
		"reversed span":   {[]string{"aecz", "ec"}, false},
		"group of no key": {[]string{"az", ""}, false},
	} {
		var records []metakv.Operation
		for _, letters := range testCase.groups {
			var spans []*pb.Span
			for ; letters != ""; letters = letters[2:] {
				spans = append(spans, &pb.Span{StartKey: []byte(letters[:1]), EndKey: []byte(letters[1:2])})
			}
			records = append(records, metakv.Put("group", encodeScanGroup(spans)))
		}
		err := checkGroupTiling(records, &pb.Span{StartKey: []byte("a"), EndKey: []byte("z")})
		require.Equal(t, testCase.isTiling, err == nil, "%s: error=%v", name, err)
	}
}
