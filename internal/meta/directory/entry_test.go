package directory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"pgregory.net/rapid"

	"rangefill/internal/rpc/pb"
)

// drawFields finds the fields by reflection, so that it also sets those that encodeRecord does not know.
func drawFields(t *rapid.T, message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		switch field, name := fields.Get(index), fields.Get(index).TextName(); {
		case field.IsList():
			for range rapid.IntRange(1, 6).Draw(t, name) {
				drawFields(t, message.Mutable(field).List().AppendMutable().Message())
			}
		case field.Kind() == protoreflect.MessageKind:
			drawFields(t, message.Mutable(field).Message())
		case field.Kind() == protoreflect.BytesKind:
			message.Set(field, protoreflect.ValueOfBytes(rapid.SliceOfN(rapid.Byte(), 1, 50).Draw(t, name)))
		case field.Kind() == protoreflect.EnumKind:
			message.Set(field, protoreflect.ValueOfEnum(1))
		default:
			message.Set(field, protoreflect.ValueOfUint64(rapid.Uint64Min(1).Draw(t, name)))
		}
	}
}

func TestEntryHasEveryFieldOfItsReport(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		report := &pb.RangeReport{}
		drawFields(t, report.ProtoReflect())
		require.True(t, report.EqualVT(new(entryBuffer).decodeRecord(encodeRecord(report, 0), time.Time{}).Report))
	})
}
