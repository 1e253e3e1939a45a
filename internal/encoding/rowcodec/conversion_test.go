package rowcodec

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func makeColumnConversion(t require.TestingT, sourceType, targetType string) columnConversion {
	descriptor := makeTable(t, "bigint", sourceType).Descriptor
	descriptor.Change = &pb.TableChange{Target: makeTable(t, "bigint", targetType).Descriptor, Origins: []*pb.ColumnOrigin{{}, {ColumnIndex: 1}}}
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
