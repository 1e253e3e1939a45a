package importer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/jobs/sortrun"
	"rangefill/internal/rpc/pb"
)

// A sort record is a key, the row's tuple if the key is a row key, the position in the input (file
// index and line), and the key's length. Keys are prefix-free, so records are ordered by key.
const (
	lineBitCount       = 44
	maxFileCount       = 1 << (64 - lineBitCount)
	recordTrailerBytes = 8 + 2
	runBlockBytes      = 32 << 10
	maxWorkerBytes     = 512 << 20
)

func appendTrailer(record []byte, position uint64, keyLength int) []byte {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(record, position), uint16(keyLength))
}

func splitRecord(record []byte) (key, tuple []byte, position uint64) {
	trailerOffset := len(record) - recordTrailerBytes
	keyLength := binary.BigEndian.Uint16(record[trailerOffset+8:])
	return record[:keyLength], record[keyLength:trailerOffset], binary.BigEndian.Uint64(record[trailerOffset:])
}

// stream holds the sorted runs of the rows or of one index. Its keys have the prefix of the
// keyspace that the import replaces.
type stream struct {
	keyspaceID uint32
	// encoder is nil for the rows.
	encoder *rowcodec.IndexEncoder
	runs    []run
}

// run is a sequence of encoded blocks of sorted records.
type run struct {
	file   *os.File
	blocks []runBlock
}

type runBlock struct {
	firstKey []byte
	offset   int64
	length   int
	// memoryBytes is what sorting the block's records takes.
	memoryBytes    int
	isSingleRecord bool
}

// sortedInput converts and sorts the input files.
type sortedInput struct {
	paths       []string
	options     Options
	parallelism int
	codec       *rowcodec.Table
	checks      []*rowcodec.Check
	streams     []*stream
	// firstAutoIncrement is the generated value of the first row. 0 = 1.
	firstAutoIncrement uint64
	// partitionReaders holds *partitionReader values.
	partitionReaders sync.Pool

	// mutex guards the fields below and the streams' runs.
	mutex    sync.Mutex
	runFiles []*os.File
	rowCount int64
	// nextAutoIncrement is above all AUTO_INCREMENT values, or 0 if there are none.
	nextAutoIncrement uint64
	// firstError is the bad record with the lowest position, firstErrorPosition.
	firstError         *InputError
	firstErrorPosition uint64
	evidence           formatEvidence
}

func (input *sortedInput) createStreams(table *pb.Table) (err error) {
	if input.codec, err = rowcodec.NewTable(table); err != nil {
		return err
	}
	if input.checks, err = input.codec.CompileChecks(); err != nil {
		return fmt.Errorf("import cannot evaluate a constraint; use INSERT: %w", err)
	}
	input.streams = []*stream{{keyspaceID: table.KeyspaceId}}
	for _, index := range table.Indexes {
		encoder, err := input.codec.NewIndexEncoder(index)
		if err != nil {
			return err
		}
		input.streams = append(input.streams, &stream{keyspaceID: index.KeyspaceId, encoder: encoder})
	}
	return nil
}

func (input *sortedInput) closeRuns() {
	for _, file := range input.runFiles {
		file.Close()
	}
}

// getWorkerBytes returns the records that one goroutine may hold. Buffers grow by doubling, and the
// garbage collector needs room as well.
func (input *sortedInput) getWorkerBytes() int {
	return int(min(input.options.MemoryBytes/uint64(input.parallelism)/3, maxWorkerBytes))
}

func makePosition(fileIndex, line int) uint64 { return uint64(fileIndex)<<lineBitCount | uint64(line) }

func (input *sortedInput) locatePosition(position uint64) (path string, line int) {
	return input.paths[position>>lineBitCount], int(position & (1<<lineBitCount - 1))
}

// sortFiles writes the records of all files to runs.
func (input *sortedInput) sortFiles(ctx context.Context) error {
	group, readContext := errgroup.WithContext(ctx)
	chunks := make(chan chunk)
	reader := &chunkReader{input: input, chunks: chunks, nextOrdinal: make(chan int64, 1), memory: semaphore.NewWeighted(input.getMemoryBytes())}
	reader.nextOrdinal <- 1
	group.Go(func() error {
		defer close(chunks)
		for fileIndex := range input.paths {
			if err := reader.readFile(readContext, fileIndex); err != nil {
				return err
			}
		}
		return nil
	})
	// A chunk that was handed out is converted to its end even after an error in a later one.
	for range input.parallelism {
		group.Go(func() error {
			worker := &sortWorker{input: input, sorters: make([]sortrun.Sorter, len(input.streams))}
			for next := range chunks {
				if err := worker.addChunk(next); err != nil {
					return err
				}
				if conversionBytes := input.getConversionBytes(next); conversionBytes > 0 {
					if err := worker.releaseBuffers(); err != nil {
						return err
					}
					reader.memory.Release(conversionBytes)
				}
			}
			if err := readContext.Err(); err != nil {
				return err
			}
			return worker.writeRuns()
		})
	}
	err := group.Wait()
	if input.firstError != nil {
		return input.firstError
	}
	if err != nil {
		return err
	}
	return input.checkEvidence()
}

type sortWorker struct {
	input     *sortedInput
	converter *rowConverter
	// sorters has one element per stream.
	sorters           []sortrun.Sorter
	row, entry        []byte
	nextAutoIncrement uint64

	file         *os.File
	fileBytes    int64
	pendingBlock block.Rows
	encoded      []byte
}

func (worker *sortWorker) addChunk(next chunk) error {
	input := worker.input
	if worker.converter == nil || worker.converter.layout != next.layout {
		worker.converter = newRowConverter(input.codec, next.layout)
	}
	firstOrdinal := next.takeFirstOrdinal()
	var rowCount int64
	var writeErr error
	inputErr := next.visitRecords(func(record []string, isQuoted []bool, line int) *InputError {
		worker.converter.position = makePosition(next.layout.fileIndex, line)
		if inputErr := worker.converter.convertRecord(record, isQuoted); inputErr != nil {
			return inputErr
		}
		if err := worker.addRow(firstOrdinal+rowCount, worker.converter.position); err != nil {
			return &InputError{Err: err}
		}
		// The entries of one chunk can be many times its size.
		rowCount, writeErr = rowCount+1, cmp.Or(writeErr, worker.writeRunsIfFull())
		return nil
	})
	input.mutex.Lock()
	input.rowCount += rowCount
	input.nextAutoIncrement = max(input.nextAutoIncrement, worker.nextAutoIncrement)
	input.evidence.mergeEvidence(&worker.converter.evidence)
	if inputErr != nil {
		if position := makePosition(next.layout.fileIndex, inputErr.Line); input.firstError == nil || position < input.firstErrorPosition {
			input.firstError, input.firstErrorPosition = inputErr, position
		}
	}
	input.mutex.Unlock()
	if inputErr != nil {
		return inputErr
	}
	return writeErr
}

func (worker *sortWorker) writeRunsIfFull() error {
	memoryBytes := 0
	for index := range worker.sorters {
		memoryBytes += worker.sorters[index].GetMemoryBytes()
	}
	if memoryBytes < worker.input.getWorkerBytes() {
		return nil
	}
	return worker.writeRuns()
}

// addRow adds the converter's current row and its index entries to the sorters.
func (worker *sortWorker) addRow(ordinal int64, position uint64) (err error) {
	codec, fields := worker.input.codec, worker.converter.fields
	if err := worker.generateValues(ordinal); err != nil {
		return err
	}
	if err := worker.recordAutoIncrement(); err != nil {
		return err
	}
	for _, check := range worker.input.checks {
		if err := check.CheckRow(fields); err != nil {
			return err
		}
	}
	if worker.row, err = codec.AppendRowKey(worker.row[:0], fields); err != nil {
		return err
	}
	keyLength := len(worker.row)
	for index, stream := range worker.input.streams[1:] {
		if worker.entry, err = stream.encoder.AppendEntry(worker.entry[:0], worker.row, fields); err != nil {
			return err
		}
		worker.entry = appendTrailer(worker.entry, position, len(worker.entry))
		worker.sorters[index+1].GetKeys().Append(worker.entry)
	}
	for _, field := range fields {
		worker.row = keys.AppendField(worker.row, field)
	}
	if sizeBytes := len(worker.row) - keyLength; sizeBytes > keys.MaxValueBytes {
		return &rowcodec.SizeError{Subject: "row", SizeBytes: sizeBytes, LimitBytes: keys.MaxValueBytes}
	}
	worker.row = appendTrailer(worker.row, position, keyLength)
	worker.sorters[0].GetKeys().Append(worker.row)
	return nil
}

// writeRuns empties the sorters into one new run each.
func (worker *sortWorker) writeRuns() error {
	if worker.sorters[0].Len() == 0 {
		return nil
	}
	input := worker.input
	if worker.file == nil {
		file, err := os.CreateTemp(input.options.TemporaryDirectory, "rangefill-import-")
		if err != nil {
			return fmt.Errorf("create a temporary file (see --temp-dir): %w", err)
		}
		input.mutex.Lock()
		worker.file, input.runFiles = file, append(input.runFiles, file)
		input.mutex.Unlock()
		// Without a name, the file disappears with the process.
		if err := os.Remove(file.Name()); err != nil {
			return err
		}
	}
	for index, stream := range input.streams {
		written, err := worker.writeRun(stream, &worker.sorters[index])
		if err != nil {
			return err
		}
		input.mutex.Lock()
		stream.runs = append(stream.runs, written)
		input.mutex.Unlock()
	}
	return nil
}

// writeRun fails on a duplicate, so a partition holds at most one record of a key per run.
func (worker *sortWorker) writeRun(stream *stream, sorter *sortrun.Sorter) (written run, err error) {
	defer sorter.Reset()
	written.file = worker.file
	records := &worker.pendingBlock.Keys
	writeBlock := func() {
		defer records.Reset()
		if records.Len() == 0 || err != nil {
			return
		}
		firstKey, _, _ := splitRecord(records.At(0))
		worker.encoded = block.Encode(worker.encoded[:0], &worker.pendingBlock)
		written.blocks = append(written.blocks, runBlock{
			firstKey: bytes.Clone(firstKey), offset: worker.fileBytes, length: len(worker.encoded),
			memoryBytes: records.GetSizeBytes() + records.Len()*sortrun.OverheadBytesPerKey, isSingleRecord: records.Len() == 1,
		})
		if _, err = worker.file.Write(worker.encoded); err != nil {
			err = fmt.Errorf("write a temporary file (see --temp-dir): %w", err)
		}
		worker.fileBytes += int64(len(worker.encoded))
	}
	checkKey := worker.input.newDuplicateCheck(stream)
	sorter.VisitSorted(func(sorted *block.Vector) {
		for index := 0; index < sorted.Len() && err == nil; index++ {
			key, _, position := splitRecord(sorted.At(index))
			if err = checkKey(key, position); len(sorted.At(index)) >= largeRecordBytes {
				writeBlock()
			}
			if records.Append(sorted.At(index)); records.GetSizeBytes() >= runBlockBytes {
				writeBlock()
			}
		}
	})
	writeBlock()
	return written, err
}
