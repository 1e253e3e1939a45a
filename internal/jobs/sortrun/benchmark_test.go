package sortrun

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/segment"
)

const tableRowCount = 100_000_000

var keyShapes = []string{"integer", "text", "hexadecimal"}

// benchmarkShapes adds keys that are incompressible in part.
var benchmarkShapes = append([]string{"uuid"}, keyShapes...)

func appendUUID(key []byte, shape string, high, low uint64) []byte {
	if shape == "uuid" {
		return append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, high), low), 1)
	}
	return fmt.Appendf(key, "%08x-%04x-%04x-%04x-%012x\x00", high>>32, high>>16&0xffff, high&0xffff, low>>48, low&(1<<48-1))
}

// makeOrders returns entries on (customer, created_at) for consecutive orders of Zipf-distributed customers.
func makeOrders(shape string, firstID, count uint64) *block.Vector {
	var keys block.Vector
	var key []byte
	for id := firstID; id < firstID+count; id++ {
		customerID := uint64(math.Pow(tableRowCount/100, rand.Float64()))
		customerRandom := rand.NewPCG(customerID, 0)
		createdAt := 1.7e15 + id*10_000 + rand.Uint64N(5_000_000)
		switch key = append(key[:0], 0, 0, 0, 7); shape {
		case "integer":
			key = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, customerID), createdAt)
			key = binary.BigEndian.AppendUint64(key, 1<<63+id)
		case "text":
			for range 5 + customerRandom.Uint64()%9 {
				key = append(key, 'a'+byte(customerRandom.Uint64()%26))
			}
			key = fmt.Appendf(key, ".%d@%s\x00", customerID, []string{"example.com", "mail.example.org"}[customerRandom.Uint64()%2])
			key = append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, createdAt), 1<<63+id), 0)
		default:
			key = appendUUID(key, shape, customerRandom.Uint64(), customerRandom.Uint64())
			key = binary.BigEndian.AppendUint64(key, 1.7e15+rand.Uint64N(tableRowCount*10_000))
			key = append(appendUUID(key, shape, id*(math.MaxUint64/tableRowCount)+rand.Uint64N(1<<37), rand.Uint64()), 0, 0)
		}
		keys.Append(key)
	}
	return &keys
}

// encodeRun adds the keys in blocks, as a scan does.
func encodeRun(builder *RunBuilder, merger *Merger, buffer []byte, keys *block.Vector) []byte {
	builder.Reset()
	for from := 0; from < keys.Len(); from += 512 {
		builder.GetKeys().AppendRange(keys, from, min(from+512, keys.Len()))
		builder.SortFullBatch()
	}
	run, _ := builder.EncodeRun(buffer, nil, merger)
	return run
}

func reportPerKey(b *testing.B, keyCount, sizeBytes int) {
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*keyCount), "ns/key")
	b.ReportMetric(float64(sizeBytes)/float64(keyCount), "bytes/key")
}

func BenchmarkEncodeRun(b *testing.B) { benchmarkEncodeRun(b, false) }

func BenchmarkEncodeRunFromRawBatches(b *testing.B) { benchmarkEncodeRun(b, true) }

func benchmarkEncodeRun(b *testing.B, keepsRawBatches bool) {
	for _, shape := range benchmarkShapes {
		for _, keyCount := range []uint64{1 << 18, 1 << 20, 1 << 22} {
			b.Run(fmt.Sprintf("%s/%d", shape, keyCount), func(b *testing.B) {
				builder := RunBuilder{KeepsRawBatches: keepsRawBatches}
				var merger Merger
				keys := makeOrders(shape, 0, keyCount)
				run := encodeRun(&builder, &merger, nil, keys)
				for b.Loop() {
					run = encodeRun(&builder, &merger, run, keys)
				}
				reportPerKey(b, keys.Len(), len(run))
			})
		}
	}
}

func BenchmarkMergeIntoSegment(b *testing.B) {
	const keyCount = 1 << 21
	for _, shape := range benchmarkShapes {
		for _, runCount := range []uint64{8, 128, 512, 2048, 8192} {
			b.Run(fmt.Sprintf("%s/%d", shape, runCount), func(b *testing.B) {
				var builder RunBuilder
				var merger Merger
				runs := make([][]byte, runCount)
				for index := range runCount {
					runs[index] = encodeRun(&builder, &merger, nil, makeOrders(shape, index*tableRowCount/runCount, keyCount/runCount))
				}
				var writer segment.Writer
				var batch block.Vector
				var file []byte
				for b.Loop() {
					var sources []io.Reader
					for _, run := range runs {
						sources = append(sources, openSlice(run, getOnlySlice(b, run)))
					}
					merger.Reset(sources)
					writer.Reset()
					var digest Digest
					for merger.Next(&batch, 4096) == nil {
						digest.AddKeys(&batch)
						require.NoError(b, writer.AddKeys(&batch))
					}
					require.EqualValues(b, keyCount, digest.RowCount)
					file = writer.Finish()
				}
				reportPerKey(b, keyCount, len(file))
			})
		}
	}
}
