package mvcc

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"rangefill/internal/rpc/pb"
)

var largeStoreRangeCount = flag.Int("range-count", 400, "ranges of 100 MB in BenchmarkLargeStore, each of which takes 1 MB of disk space")

const rowsPerLargeRange, pageBytes = 30_000, 4096

// pageRecorder records the pages of each file that are read or prefetched.
type pageRecorder struct {
	vfs.FS
	// pages holds filePage keys.
	pages *sync.Map
}

type filePage struct {
	path   string
	offset int64
}

type recordedFile struct {
	vfs.File
	path  string
	pages *sync.Map
}

func (recorder pageRecorder) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := recorder.FS.Open(path, options...)
	return recordedFile{file, path, recorder.pages}, err
}

func (file recordedFile) Prefetch(offset, length int64) error {
	for pageOffset := offset / pageBytes * pageBytes; pageOffset < offset+length; pageOffset += pageBytes {
		file.pages.Store(filePage{file.path, pageOffset}, nil)
	}
	return nil
}

func (file recordedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	_ = file.Prefetch(offset, int64(len(buffer)))
	return file.File.ReadAt(buffer, offset)
}

// writeSparseCopies gives each of rangeCount ranges its own copy of the files of state, with only the recorded pages.
func (recorder pageRecorder) writeSparseCopies(b *testing.B, state *pb.RangeState, rangeCount int) (states []*pb.RangeState) {
	listFiles := func(state *pb.RangeState) (references []*pb.FileReference) {
		for _, part := range state.Segments {
			references = append(references, part.File, part.PatchFile)
		}
		return references
	}
	for range rangeCount {
		states = append(states, state.CloneVT())
	}
	for fileIndex, original := range listFiles(state) {
		var path string
		var offsets []int64
		for key := range recorder.pages.Range {
			if page := key.(filePage); strings.Contains(page.path, original.Name) {
				path, offsets = page.path, append(offsets, page.offset)
			}
		}
		slices.Sort(offsets)
		contents, err := os.ReadFile(path)
		require.NoError(b, err)
		for index, copied := range states {
			name := fmt.Sprint(original.Name, "-", index)
			listFiles(copied)[fileIndex].Name = name
			file, err := os.Create(strings.Replace(path, original.Name, name, 1))
			for _, offset := range offsets {
				_, writeError := file.WriteAt(contents[offset:min(int(offset)+pageBytes, len(contents))], offset)
				err = errors.Join(err, writeError)
			}
			require.NoError(b, errors.Join(err, file.Close()))
		}
	}
	return states
}

func evictFiles(b *testing.B, directory string) {
	paths, err := filepath.Glob(filepath.Join(directory, "files", "*"))
	require.NoError(b, err)
	for index, path := range paths {
		file, err := os.Open(path)
		require.NoError(b, err)
		if index == 0 {
			err = unix.Syncfs(int(file.Fd()))
		}
		require.NoError(b, errors.Join(err, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
	}
}

func countDiskReadBytes(b *testing.B) uint64 {
	process, err := procfs.Self()
	require.NoError(b, err)
	counts, err := process.IO()
	require.NoError(b, err)
	return counts.ReadBytes
}

// BenchmarkLargeStore runs each operation once per range, on more files than the cache of their indexes
// holds. Every segment has a patch file. Use -benchtime 1x.
func BenchmarkLargeStore(b *testing.B) {
	directory, recorder := b.TempDir(), pageRecorder{vfs.Default, new(sync.Map)}
	table := insertWideRows(openTestStore(b, recorder, directory), rowsPerLargeRange)
	table.collectAt(&table.state, table.now)
	table.changeRows(0, rowsPerLargeRange, 5, makeFieldUpdate(statusField))
	table.changeRows(0, rowsPerLargeRange, 25, makeFieldUpdate(firstLongField))
	table.changeRows(1, rowsPerLargeRange, 20, makeDeletion)
	table.collectAt(&table.state, table.now)
	var scanner BlockScanner
	fieldIndexes := []uint32{1, 2}
	operations := []struct {
		name string
		run  func(state *pb.RangeState)
	}{
		{"get", func(state *pb.RangeState) { table.getRow(state, 2002, table.now) }},
		{"sample", func(state *pb.RangeState) {
			sampler := &Sampler{FieldIndexes: fieldIndexes, Random: rand.New(rand.NewPCG(rand.Uint64(), 0)), OnRow: func() {}}
			require.NoError(b, table.engine.SampleSpan(table.makeView(state), state.Range.Span, 8.0/rowsPerLargeRange, sampler))
		}},
		{"scan", func(state *pb.RangeState) {
			require.NoError(b, scanner.Start(table.engine, table.makeView(state), state.Range.Span, table.now, fieldIndexes))
			for ; !scanner.IsDone(); scanner.ResetOutput() {
				_, err := scanner.ReadChunk(1 << 20)
				require.NoError(b, err)
			}
			scanner.Finish()
		}},
	}
	table.engine.files.EmptyCache()
	recorder.pages.Clear()
	for _, operation := range operations {
		operation.run(table.state)
	}
	states := recorder.writeSparseCopies(b, table.state, *largeStoreRangeCount)
	table.close()
	table.testStore = openTestStore(b, vfs.Default, directory)
	defer table.close()
	for _, state := range states {
		// A store measures each range for its first report.
		_, err := table.engine.EstimateSpan(state, state.Range.Span)
		require.NoError(b, err)
	}
	for _, operation := range operations {
		for _, pageCacheState := range []string{"cold", "warm"} {
			b.Run(operation.name+"/"+pageCacheState, func(b *testing.B) {
				if table.engine.files.EmptyCache(); pageCacheState == "cold" {
					evictFiles(b, directory)
				}
				initialReadBytes := countDiskReadBytes(b)
				var durations []time.Duration
				for b.Loop() {
					for _, state := range states {
						startTime := time.Now()
						operation.run(state)
						durations = append(durations, time.Since(startTime))
					}
				}
				slices.Sort(durations)
				b.ReportMetric(float64(durations[len(durations)/2].Microseconds()), "p50-us")
				b.ReportMetric(float64(durations[len(durations)*99/100].Microseconds()), "p99-us")
				b.ReportMetric(float64(countDiskReadBytes(b)-initialReadBytes)/float64(len(durations))/1000, "disk-KB/range")
			})
		}
	}
}
