package rowcodec

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func makeColumnConversion(t require.TestingT, sourceType, targetType string) columnConversion {
	descriptor := makeTable(t, "bigint", sourceType).Descriptor
	descriptor.Change = &pb.TableChange{Target: makeTable(t, "bigint", targetType).Descriptor, Origins: []*pb.ColumnOrigin{{}, {ColumnIndex: 1}}, HasCurrentRules: true}
	conversion, err := NewConversion(descriptor)
	require.NoError(t, err)
	return conversion.columns[1]
}

func TestSignednessConversionMatchesEvaluator(t *testing.T) {
	fields := [][]byte{nil}
	for _, exponent := range []int{0, 7, 8, 15, 16, 23, 24, 31, 32, 63} {
		for _, value := range []int64{1<<exponent - 1, 1 << exponent, -1 << exponent} {
			fields = append(fields, AppendInteger(nil, value), AppendUnsigned(nil, uint64(value)))
		}
	}
	compareConversions := func(sourceType, targetType string) {
		column := makeColumnConversion(t, sourceType, targetType)
		require.True(t, column.changesSignedness)
		reference := column
		reference.changesSignedness = false
		for _, field := range fields {
			if field != nil && !column.source.isCertainlyValid(field) {
				continue
			}
			expected, expectedErr := reference.convertField(new([8]byte), field)
			actual, actualErr := column.convertField(new([8]byte), field)
			require.Equal(t, fmt.Sprintf("%x %v", expected, expectedErr), fmt.Sprintf("%x %v", actual, actualErr), "%s to %s, field=%x", sourceType, targetType, field)
		}
	}
	integerTypes := []string{"tinyint", "smallint", "mediumint", "int", "bigint"}
	for _, signedType := range integerTypes {
		for _, baseType := range integerTypes {
			compareConversions(signedType, baseType+" unsigned not null")
			compareConversions(baseType+" unsigned", signedType)
		}
	}
}

func TestSignednessConversionDoesNotAllocate(t *testing.T) {
	column, buffer, field := makeColumnConversion(t, "int", "bigint unsigned"), new([8]byte), AppendInteger(nil, 1000)
	require.Zero(t, testing.AllocsPerRun(10, func() { _, _ = column.convertField(buffer, field) }))
}

func BenchmarkConvertField(b *testing.B) {
	for _, targetType := range []string{"bigint unsigned", "decimal(12,2)", "varchar(20)"} {
		b.Run(targetType, func(b *testing.B) {
			column, buffer, field := makeColumnConversion(b, "int", targetType), new([8]byte), AppendInteger(nil, 1000)
			for b.Loop() {
				if _, err := column.convertField(buffer, field); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// Without HasCurrentRules, the values are those of 23a1ea9f.
func TestConversionsFollowRulesOfChange(t *testing.T) {
	for _, testCase := range []struct{ sourceType, targetType, literal, earlier, current string }{
		{"double(10,2)", "varbinary(20)", "1.5", "1.5", "1.50"},
		{"int", "set('3','2','1') collate utf8mb4_bin", "1", "3", "1"},
		{"float(10,2)", "double(10,2)", "1.19", "1.190000057220459", "1.19"},
		{"double", "double(10,1)", "1.26", "1.3", "error"},
		{"decimal(3,2)", "int unsigned", "-0.25", "error", "0"},
		{"int", "bigint unsigned", "1", "1", "1"},
	} {
		descriptor := makeTable(t, "bigint", testCase.sourceType).Descriptor
		descriptor.Columns[1].GenerationExpression = testCase.literal
		descriptor.Change = &pb.TableChange{Target: makeTable(t, "bigint", testCase.targetType).Descriptor, Origins: []*pb.ColumnOrigin{{}, {ColumnIndex: 1}}}
		for hasCurrentRules, expected := range map[bool]string{false: testCase.earlier, true: testCase.current} {
			descriptor.Change.HasCurrentRules = hasCurrentRules
			conversion, err := NewConversion(descriptor)
			require.NoError(t, err)
			fields, actual := make([][]byte, 2), "error"
			require.NoError(t, conversion.Source.GenerateColumns(fields, nil))
			if field, err := conversion.columns[1].convertField(new([8]byte), fields[1]); err == nil {
				actual = conversion.Target.Columns[1].FormatField(field)
			}
			require.Equal(t, expected, actual, "%+v", testCase)
		}
		dependsOnRules, err := DependsOnRules(descriptor)
		require.NoError(t, err)
		require.Equal(t, testCase.earlier != testCase.current, dependsOnRules, "%+v", testCase)
	}
}
