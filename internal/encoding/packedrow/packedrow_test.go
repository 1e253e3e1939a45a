package packedrow

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

type recordingSource struct {
	*Packer
	readGroups []Location
}

func (source *recordingSource) ReadGroup(group int) ([]byte, error) {
	source.readGroups = append(source.readGroups, Location(group))
	return source.Groups[group], nil
}

var fieldGenerator = rapid.OneOf(
	rapid.Just([]byte(nil)),
	rapid.Map(rapid.SliceOfN(rapid.Byte(), 0, 200), func(field []byte) []byte { return append([]byte{}, field...) }),
	rapid.Map(rapid.Uint64(), func(value uint64) []byte { return binary.BigEndian.AppendUint64(nil, value) }),
	rapid.Map(rapid.Int64(), func(value int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(value)^signBit) }),
)

func TestMergeReturnsNewestFields(t *testing.T) {
	const fieldCount = 8
	rapid.Check(t, func(t *rapid.T) {
		var whole, projected Row
		projectedIndex := rapid.IntRange(0, fieldCount-1).Draw(t, "projected_index")
		projected.SetProjection([]uint32{uint32(projectedIndex)})
		expected, isExpectedSet := make([][]byte, fieldCount), make([]bool, fieldCount)
		for _, kind := range []Kind{Patch, Patch, Whole} {
			fields := rapid.SliceOfN(fieldGenerator, fieldCount, fieldCount).Draw(t, "fields")
			minLocation := map[Kind]Location{Patch: Omitted, Whole: InHead}[kind]
			locations := rapid.SliceOfN(rapid.Int8Range(int8(minLocation), GroupCount-1), fieldCount, fieldCount).Draw(t, "locations")
			source := &recordingSource{Packer: &Packer{}}
			source.PackRow(kind, fields, func(index int) Location { return Location(locations[index]) })
			require.NoError(t, projected.MergePacked(source.Head, source))
			require.False(t, slices.ContainsFunc(source.readGroups, func(group Location) bool { return group != Location(locations[projectedIndex]) }))
			require.NoError(t, whole.MergePacked(source.Head, source))
			for index, field := range fields {
				if !isExpectedSet[index] && Location(locations[index]) != Omitted {
					expected[index], isExpectedSet[index] = field, true
				}
			}
		}
		require.Equal(t, Whole, whole.Kind)
		require.Equal(t, expected, whole.Fields)
		require.Equal(t, expected[projectedIndex], projected.Fields[projectedIndex])
	})
}

func TestValidatePatchRejectsOtherHeads(t *testing.T) {
	for name, head := range map[string][]byte{
		"empty":           {},
		"whole row":       {byte(Whole)},
		"group":           {byte(Patch), 2 * codeFirstGroup},
		"truncated field": {byte(Patch), 2 * (codeFirstLength + 2), 'a'},
		"too many fields": {byte(Patch), 2 * codeOmitted, 0xff, 0xff, 0x03, 0, 0},
	} {
		require.ErrorIs(t, ValidatePatch(head), ErrCorrupt, name)
	}
}

func FuzzMergePacked(f *testing.F) {
	f.Add([]byte{byte(Whole), 2 * codeFirstGroup, 2 * codeOmitted, 3, 7}, []byte{2 * (codeFirstLength + 1), 'a'})
	f.Fuzz(func(t *testing.T, head, group []byte) {
		if err := new(Row).MergePacked(head, &recordingSource{Packer: &Packer{Groups: [GroupCount][]byte{group}}}); err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
		}
	})
}
