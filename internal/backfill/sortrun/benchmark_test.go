package sortrun

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/block"
	"rangefill/internal/segment"
)

var keyShapes = map[string]func(key []byte, customerID uint64) []byte{
	"integer": binary.BigEndian.AppendUint64,
	"text":    func(key []byte, id uint64) []byte { return fmt.Appendf(key, "customer%d@example.com\x00\x01", id) },
	"uuid": func(key []byte, _ uint64) []byte {
		return fmt.Appendf(key, "%016x%016x\x00\x01", rand.Uint64(), rand.Uint64())
	},
}

// addOrders adds entries on (customer, created_at) for consecutive orders of Zipf-distributed customers.
func addOrders(sorter *Sorter, shape string, firstID, count uint64) {
	var key []byte
	for id := firstID; id < firstID+count; id++ {
		key = keyShapes[shape](append(key[:0], 0, 0, 0, 7), uint64(math.Pow(1e6, rand.Float64())))
		key = binary.BigEndian.AppendUint64(key, 1.7e15+id*10_000+rand.Uint64N(5_000_000))
		sorter.GetKeys().Append(binary.BigEndian.AppendUint64(key, 1<<63+id))
	}
}

func reportPerKey(b *testing.B, keyCount, sizeBytes int) {
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*keyCount), "ns/key")
	b.ReportMetric(float64(sizeBytes)/float64(keyCount), "bytes/key")
}

func BenchmarkEncodeRun(b *testing.B) {
	for shape := range keyShapes {
		for _, keyCount := range []uint64{1 << 18, 1 << 20, 1 << 22} {
			b.Run(fmt.Sprintf("%s/%d", shape, keyCount), func(b *testing.B) {
				var sorter Sorter
				addOrders(&sorter, shape, 0, keyCount)
				run, _ := sorter.EncodeRun(nil, nil)
				for b.Loop() {
					run, _ = sorter.EncodeRun(run, nil)
				}
				reportPerKey(b, sorter.Len(), len(run))
			})
		}
	}
}

func BenchmarkMergeIntoSegment(b *testing.B) {
	const keyCount = 1 << 21
	for shape := range keyShapes {
		for _, runCount := range []uint64{8, 128, 512, 2048} {
			b.Run(fmt.Sprintf("%s/%d", shape, runCount), func(b *testing.B) {
				var sorter Sorter
				runs := make([][]byte, runCount)
				for index := range runCount {
					sorter.Reset()
					addOrders(&sorter, shape, index*1e8/runCount, keyCount/runCount)
					runs[index], _ = sorter.EncodeRun(nil, nil)
				}
				var merger Merger
				var writer segment.Writer
				var batch block.Vector
				var file []byte
				for b.Loop() {
					var sources []io.Reader
					for _, run := range runs {
						sources = append(sources, bytes.NewReader(run[manifestEntryBytes:]))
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
