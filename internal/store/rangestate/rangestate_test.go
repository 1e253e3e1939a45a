package rangestate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"rangefill/internal/rpc/pb"
)

func makeSpan(bounds string) *pb.Span {
	return &pb.Span{StartKey: []byte(bounds[:1]), EndKey: []byte(bounds[1:])}
}

func makeDescriptor(bounds string) *pb.RangeDescriptor {
	return &pb.RangeDescriptor{RangeId: 1, Epoch: 5, Span: makeSpan(bounds)}
}

// makeSegment returns a segment without a file if fileName is empty.
func makeSegment(bounds, fileName string, fencingToken int64, sequence uint64) *pb.Segment {
	segment := &pb.Segment{Span: makeSpan(bounds), FencingToken: fencingToken, Sequence: sequence}
	if fileName != "" {
		segment.File = &pb.FileReference{Name: fileName}
	}
	return segment
}

func makeState() *pb.RangeState {
	return &pb.RangeState{Range: makeDescriptor("bz"), Segments: []*pb.Segment{
		makeSegment("cf", "one", 7, 2), makeSegment("fk", "", 9, 1), makeSegment("mp", "two", 7, 3),
	}}
}

func formatSegments(state *pb.RangeState) (lines []string) {
	for _, segment := range state.Segments {
		lines = append(lines, fmt.Sprintf("%s%s:%s:%d", segment.Span.StartKey, segment.Span.EndKey, segment.File.GetName(), segment.FencingToken))
	}
	return lines
}

func TestIngestReplacesItsWholeSpan(t *testing.T) {
	for name, testCase := range map[string]struct {
		segment  *pb.Segment
		expected []string
	}{
		"gap":             {makeSegment("km", "new", 1, 1), []string{"cf:one:7", "fk::9", "km:new:1", "mp:two:7"}},
		"inside one":      {makeSegment("de", "new", 7, 3), []string{"cd:one:7", "de:new:7", "ef:one:7", "fk::9", "mp:two:7"}},
		"across several":  {makeSegment("dn", "new", 10, 0), []string{"cd:one:7", "dn:new:10", "np:two:7"}},
		"without any row": {makeSegment("bz", "", 10, 0), []string{"bz::10"}},
	} {
		t.Run(name, func(t *testing.T) {
			initial := makeState()
			next, rejection := Ingest(initial, testCase.segment)
			require.Nil(t, rejection)
			require.Equal(t, testCase.expected, formatSegments(next))
			require.True(t, initial.EqualVT(makeState()))
		})
	}
}

func TestIngestRejectionLeavesStateUnchanged(t *testing.T) {
	for name, testCase := range map[string]struct {
		state    *pb.RangeState
		segment  *pb.Segment
		expected pb.ErrorCode
	}{
		"lower token":                {makeState(), makeSegment("bd", "new", 6, 9), pb.ErrorCode_ERROR_CODE_STALE_TOKEN},
		"fence of an empty segment":  {makeState(), makeSegment("gh", "new", 8, 9), pb.ErrorCode_ERROR_CODE_STALE_TOKEN},
		"duplicate":                  {makeState(), makeSegment("cf", "one", 7, 2), pb.ErrorCode_ERROR_CODE_STALE_SEQUENCE},
		"stale sequence, then token": {makeState(), makeSegment("ck", "new", 7, 1), pb.ErrorCode_ERROR_CODE_STALE_TOKEN},
		"sealed":                     {Seal(makeState()), makeSegment("km", "new", 99, 1), pb.ErrorCode_ERROR_CODE_SEALED},
		"outside the range":          {makeState(), makeSegment("ac", "new", 99, 1), pb.ErrorCode_ERROR_CODE_INVALID_REQUEST},
		"no span":                    {makeState(), &pb.Segment{}, pb.ErrorCode_ERROR_CODE_INVALID_REQUEST},
	} {
		t.Run(name, func(t *testing.T) {
			next, rejection := Ingest(testCase.state, testCase.segment)
			require.Equal(t, testCase.expected, rejection.GetCode())
			require.Same(t, testCase.state, next)
		})
	}
}

func TestCheckEpochAcceptsOnlyTheCurrentEpoch(t *testing.T) {
	require.Nil(t, CheckEpoch(makeState(), 5))
	for _, epoch := range []uint64{4, 6} {
		require.Equal(t, pb.ErrorCode_ERROR_CODE_STALE_EPOCH, CheckEpoch(makeState(), epoch).GetCode())
	}
}

func TestSplitCopiesTheFenceAndMergeRestoresIt(t *testing.T) {
	parts := Split(makeState(), []*pb.RangeDescriptor{makeDescriptor("bd"), makeDescriptor("dz")})
	require.Equal(t, []string{"cd:one:7"}, formatSegments(parts[0]))
	_, rejection := Ingest(parts[1], makeSegment("de", "new", 6, 1))
	require.Equal(t, pb.ErrorCode_ERROR_CODE_STALE_TOKEN, rejection.GetCode())
	require.Equal(t, formatSegments(makeState()), formatSegments(Merge(parts[0], parts[1], makeDescriptor("bz"))))
}

func TestMergeKeepsSealAndSafePointOfEitherRange(t *testing.T) {
	for sealedIndex := range 2 {
		parts := Split(makeState(), []*pb.RangeDescriptor{makeDescriptor("bd"), makeDescriptor("dz")})
		parts[sealedIndex] = AdvanceSafePoint(Seal(parts[sealedIndex]), 40)
		merged := Merge(parts[0], parts[1], makeDescriptor("bz"))
		require.True(t, merged.IsSealed)
		require.EqualValues(t, 40, merged.SafePoint)
	}
}

func TestSafePointRisesOnlyAfterTheSeal(t *testing.T) {
	require.Zero(t, AdvanceSafePoint(makeState(), 40).SafePoint)
	require.EqualValues(t, 40, AdvanceSafePoint(AdvanceSafePoint(Seal(makeState()), 40), 30).SafePoint)
}

func TestEveryFieldIsCopiedAndCompared(t *testing.T) {
	fields := new(pb.RangeState).ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		field, state := fields.Get(index), new(pb.RangeState)
		switch message := state.ProtoReflect(); {
		case field.IsList():
			message.Mutable(field).List().AppendMutable()
		case field.Kind() == protoreflect.MessageKind:
			message.Mutable(field)
		case field.Kind() == protoreflect.BoolKind:
			message.Set(field, protoreflect.ValueOfBool(true))
		default:
			message.Set(field, protoreflect.ValueOfUint64(1))
		}
		require.True(t, state.EqualVT(Copy(state)), field.Name())
		require.True(t, DiffersOnlyInStatistics(state, Copy(state)), field.Name())
		require.Equal(t, field.Name() == "delta_statistics", DiffersOnlyInStatistics(new(pb.RangeState), state), field.Name())
	}
}
