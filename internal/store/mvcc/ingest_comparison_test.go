package mvcc

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"rangefill/internal/block"
	"rangefill/internal/keys"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/segment"
	"rangefill/internal/store/files"
)

// The designs that journal/base-storage.md compares, on one replica.
const (
	comparisonFileCount    = 200
	comparisonFileRowCount = 100_000
	customersPerFile       = comparisonFileRowCount / 10
	writeInterval          = 200 * time.Microsecond
	readInterval           = 500 * time.Microsecond
	lookupCount            = 20_000
	separateBasePrefix     = 0x12
)

func appendIndexEntry(destination []byte, customerID, createdAt, id uint64) []byte {
	destination = binary.BigEndian.AppendUint64(append(keys.AppendPrefix(destination, 1), 1), customerID)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(destination, 1), createdAt), id)
}

func makeIndexEntries(fileIndex int) *block.Vector {
	var entries block.Vector
	for row := range uint64(comparisonFileRowCount) {
		id := row%10*10_000_000 + rand.Uint64N(10_000_000)
		entries.Append(appendIndexEntry(nil, uint64(fileIndex)*customersPerFile+row/10, id*1000, id))
	}
	return &entries
}

func ingestTable(b *testing.B, database *pebble.DB, path string, prefix byte, entries *block.Vector) (sizeBytes int) {
	options := &pebble.Options{}
	ConfigurePebble(options)
	options.EnsureDefaults()
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(b, err)
	writerOptions := options.MakeWriterOptions(6, database.TableFormat())
	writerOptions.BlockSize, writerOptions.FilterPolicy = 32<<10, pebble.NoFilterPolicy
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), writerOptions)
	var key []byte
	for index := 0; index < entries.Len() && err == nil; index++ {
		if key = append(append(key[:0], prefix), entries.At(index)...); prefix == versionPrefix {
			key = appendPhysicalKey(key[:0], prefix, entries.At(index), 1)
		}
		err = writer.Set(key, nil)
	}
	require.NoError(b, err)
	require.NoError(b, writer.Close())
	metadata, err := writer.Metadata()
	require.NoError(b, err)
	require.NoError(b, database.Ingest(b.Context(), []string{path}))
	return int(metadata.Size)
}

// startOpenLoop calls operation once per interval until stop is called.
func startOpenLoop(interval time.Duration, operation func()) (stop func() (sortedLatencies []time.Duration)) {
	var group sync.WaitGroup
	var mutex sync.Mutex
	var latencies []time.Duration
	stopped := make(chan struct{})
	group.Go(func() {
		for scheduled := time.Now(); ; scheduled = scheduled.Add(interval) {
			select {
			case <-stopped:
				return
			case <-time.After(time.Until(scheduled)):
			}
			group.Go(func() {
				operation()
				mutex.Lock()
				defer mutex.Unlock()
				latencies = append(latencies, time.Since(scheduled))
			})
		}
	})
	return func() []time.Duration {
		close(stopped)
		group.Wait()
		slices.Sort(latencies)
		return latencies
	}
}

func makeRandomDeltaKey() []byte {
	entry := appendIndexEntry(nil, rand.Uint64N(comparisonFileCount*customersPerFile), rand.Uint64(), 0)
	return appendPhysicalKey(nil, versionPrefix, entry, 2)
}

// seekKey reports whether the first key at or after key equals it.
func seekKey(database *pebble.DB, key []byte) bool {
	iterator, err := database.NewIter(nil)
	if err != nil {
		return false
	}
	defer iterator.Close()
	return iterator.SeekGE(key) && bytes.Equal(iterator.Key(), key)
}

func measureCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkIngestDesigns needs -benchtime 1x.
func BenchmarkIngestDesigns(b *testing.B) {
	var inputs []*block.Vector
	for fileIndex := range comparisonFileCount {
		inputs = append(inputs, makeIndexEntries(fileIndex))
	}
	for _, design := range []string{"no_ingest", "segment", "sst_base_prefix", "sst_live_keys"} {
		b.Run(design, func(b *testing.B) {
			directory := b.TempDir()
			store := openComparisonStore(b, directory)
			defer store.close()
			var writer segment.Writer
			state := makeState()
			stops := map[string]func() []time.Duration{
				"write": startOpenLoop(writeInterval, func() { _ = store.database.Set(makeRandomDeltaKey(), make([]byte, 9), pebble.Sync) }),
				"read":  startOpenLoop(readInterval, func() { seekKey(store.database, makeRandomDeltaKey()) }),
			}
			start, startCPU, sizeBytes := time.Now(), measureCPUTime(), 0
			for fileIndex, entries := range inputs {
				path := filepath.Join(directory, fmt.Sprint(fileIndex))
				switch design {
				case "no_ingest":
					time.Sleep(20 * time.Millisecond)
				case "segment":
					writer.Reset()
					require.NoError(b, writer.AddKeys(entries))
					file, err := store.engine.ImportSegment(writer.Finish())
					require.NoError(b, err)
					sizeBytes += int(file.SizeBytes)
					span := &pb.Span{StartKey: entries.At(0), EndKey: append(bytes.Clone(entries.At(entries.Len()-1)), 0)}
					store.apply(&state, makeIngest(&pb.Segment{Span: span, File: file, Timestamp: 1, FencingToken: 1, Sequence: 1}))
					require.NoError(b, store.database.LogData(nil, pebble.Sync))
				case "sst_base_prefix":
					sizeBytes += ingestTable(b, store.database, path, separateBasePrefix, entries)
				default:
					sizeBytes += ingestTable(b, store.database, path, versionPrefix, entries)
				}
			}
			const rowCount = comparisonFileCount * comparisonFileRowCount
			b.ReportMetric(rowCount/time.Since(start).Seconds()/1e6, "Mrows/s")
			b.ReportMetric(float64(measureCPUTime()-startCPU)/rowCount, "cpu-ns/row")
			b.ReportMetric(float64(sizeBytes)/rowCount, "B/row")
			for _, kind := range []string{"read", "write"} {
				latencies := stops[kind]()
				b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, kind+"-p50-ms")
				b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, kind+"-p99-ms")
			}
			start = time.Now()
			for range lookupCount {
				entry := inputs[rand.IntN(comparisonFileCount)].At(rand.IntN(comparisonFileRowCount))
				switch design {
				case "segment":
					_, err := store.engine.Get(store.makeView(state), &pb.GetRequest{Timestamp: 5, Keys: [][]byte{entry}})
					require.NoError(b, err)
				case "sst_base_prefix":
					seekKey(store.database, appendPhysicalKey(nil, versionPrefix, entry, 1))
					require.True(b, seekKey(store.database, append([]byte{separateBasePrefix}, entry...)))
				case "sst_live_keys":
					require.True(b, seekKey(store.database, appendPhysicalKey(nil, versionPrefix, entry, 1)))
				}
			}
			b.ReportMetric(time.Since(start).Seconds()*1e6/lookupCount, "lookup-us")
		})
	}
}

// openComparisonStore uses a real store's stall thresholds. Pebble's defaults stall writes much earlier.
func openComparisonStore(b *testing.B, directory string) *testStore {
	options := &pebble.Options{
		FormatMajorVersion: pebble.FormatNewest, Logger: quietLogger{pebble.DefaultLogger}, CacheSize: 256 << 20,
		MemTableSize: 16 << 20, MemTableStopWritesThreshold: 12, L0StopWritesThreshold: 1000, L0CompactionThreshold: 4,
	}
	ConfigurePebble(options)
	database, err := pebble.Open(filepath.Join(directory, "pebble"), options)
	require.NoError(b, err)
	fileStore, err := files.Open(database, vfs.Default, filepath.Join(directory, "files"))
	require.NoError(b, err)
	return &testStore{t: b, database: database, engine: NewEngine(fileStore)}
}
