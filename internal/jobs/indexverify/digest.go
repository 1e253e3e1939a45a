package indexverify

import (
	"bytes"
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/jobs/entries"
	"rangefill/internal/rpc/pb"
)

// maxListedBytes bounds each list of entries in a record.
const maxListedBytes = 256 << 10

// maxWarningBytes bounds the nth of the entries with a warning to its nth part, and so about 5 times as much bounds them all.
const maxWarningBytes = 32 << 10

// spanDigester adds scanned chunks to a digest.
type spanDigester struct {
	ctx     context.Context
	pass    *pb.VerificationPass
	encoder *rowcodec.IndexEncoder
	digest  *pb.EntryDigest

	rows   block.Rows
	fields [][]byte
	entry  []byte
	// hashes holds those of the current block.
	hashes []uint64
	// projection is nil for a span of the index.
	projection *rowcodec.Projection
	// chunkEntries and sortedEntries hold the current chunk of a unique index.
	chunkEntries  block.Vector
	sortedEntries [][]byte
}

// digestSpan adds the entries from the start of options.Span, in the table or in the index, up to reachedKey.
// After an error, digest is invalid.
func (comparison *comparison) digestSpan(ctx context.Context, pass *pb.VerificationPass, digest *pb.EntryDigest, options kvclient.ScanOptions) (reachedKey []byte, err error) {
	encoder, err := rowcodec.NewIndexEncoder(comparison.table, comparison.index)
	if err != nil {
		return nil, err
	}
	digester := &spanDigester{ctx: ctx, pass: pass, encoder: encoder.WithContext(ctx), digest: digest, fields: make([][]byte, len(comparison.table.Columns))}
	addChunk := digester.addIndexChunk
	if options.Timestamp = pass.Timestamp; comparison.isTableSpan(options.Span) {
		digester.projection = encoder.NewProjection()
		options.FieldIndexes, addChunk = digester.projection.FieldIndexes, digester.addTableChunk
	}
	return comparison.kv.ScanBlocks(ctx, options, addChunk)
}

// addEntry is followed by finishBlock.
func (digester *spanDigester) addEntry(entry []byte) {
	hash := xxh3.Hash(entry)
	digester.hashes = append(digester.hashes, hash)
	digester.digest.SizeBytes += uint64(len(entry))
	if listedHashes := digester.pass.ListedHashes; len(listedHashes) > 0 {
		if _, isListed := slices.BinarySearch(listedHashes, hash); isListed {
			appendEntry(digester.digest, &digester.digest.ListedEntries, entry)
		}
	}
}

func (digester *spanDigester) finishBlock() {
	if digester.pass.CellCount > 0 {
		addHashes(digester.digest, digester.hashes, digester.pass.MaxHash, 1)
	}
	digester.digest.EntryCount += uint64(len(digester.hashes))
	digester.hashes = digester.hashes[:0]
}

// appendEntry copies entry to one of the digest's lists, unless that is full.
func appendEntry(digest *pb.EntryDigest, list *[][]byte, entry []byte) {
	if len(*list) >= maxListedHashCount {
		digest.IsTruncated = true
		return
	}
	sizeBytes := len(entry)
	for _, listed := range *list {
		sizeBytes += len(listed)
	}
	if sizeBytes > maxListedBytes {
		digest.IsTruncated = true
		return
	}
	*list = append(*list, bytes.Clone(entry))
}

// addWarnings counts rowCount rows on which an expression warns, and lists those of their entries that fit.
func addWarnings(digest *pb.EntryDigest, rowCount uint64, entries ...[]byte) {
	digest.WarningCount += rowCount
	for _, entry := range entries {
		if len(digest.WarningEntries) < MaxMismatchCount && (len(digest.WarningEntries)+1)*len(entry) <= maxWarningBytes {
			digest.WarningEntries = append(digest.WarningEntries, bytes.Clone(entry))
		}
	}
}

// addTableChunk encodes row by row, as SQL writes do, so that it also checks the build's vectorized encoder.
func (digester *spanDigester) addTableChunk(chunk *pb.ScanChunk) error {
	for _, rowBlock := range chunk.Blocks {
		if err := entries.DecodeRowBlock(&digester.rows, rowBlock); err != nil {
			return err
		}
		if err := digester.addRows(&digester.rows); err != nil {
			return err
		}
		digester.finishBlock()
	}
	return nil
}

// addRows adds the key of a row that has no valid entry, such as one with NULL in a NOT NULL column. No index holds a row key.
func (digester *spanDigester) addRows(stored *block.Rows) error {
	rows, err := digester.projection.DecodeColumns(stored)
	if err != nil && stored.Len() == 1 {
		digester.addEntry(stored.Keys.At(0))
		return nil
	} else if err != nil {
		for single := range entries.SplitRows(stored, 1) {
			if err := digester.addRows(single); err != nil {
				return err
			}
		}
		return nil
	}
	for row := range rows.Len() {
		for position, columnIndex := range digester.encoder.GetColumnIndexes() {
			digester.fields[columnIndex] = rows.Fields[position].At(row)
		}
		var warning *rowcodec.ExpressionWarning
		if digester.entry, warning, err = digester.encoder.AppendEntryAndWarning(digester.entry[:0], rows.Keys.At(row), digester.fields); err != nil {
			if err := digester.ctx.Err(); err != nil {
				return err
			}
			digester.entry = append(digester.entry, rows.Keys.At(row)...)
		} else if warning != nil {
			addWarnings(digester.digest, 1, digester.entry)
		}
		digester.addEntry(digester.entry)
	}
	return nil
}

func (digester *spanDigester) addIndexChunk(chunk *pb.ScanChunk) error {
	scanned := &digester.rows.Keys
	digester.chunkEntries.Reset()
	for _, rowBlock := range chunk.Blocks {
		if err := entries.DecodeRowBlock(&digester.rows, rowBlock); err != nil {
			return err
		}
		for row := range scanned.Len() {
			digester.addEntry(scanned.At(row))
		}
		digester.finishBlock()
		if digester.encoder.Descriptor.IsUnique {
			digester.chunkEntries.AppendRange(scanned, 0, scanned.Len())
		}
	}
	if digester.chunkEntries.Len() > 0 {
		digester.findDuplicates()
	}
	return nil
}

// findDuplicates compares each entry of the chunk with its predecessor.
func (digester *spanDigester) findDuplicates() {
	sorted, digest := digester.sortedEntries[:0], digester.digest
	for row := range digester.chunkEntries.Len() {
		sorted = append(sorted, digester.chunkEntries.At(row))
	}
	slices.SortFunc(sorted, bytes.Compare)
	previous := digest.LastEntry
	for _, entry := range sorted {
		if isDuplicate(digester.encoder, previous, entry) {
			appendEntry(digest, &digest.DuplicateEntries, entry)
		}
		previous = entry
	}
	if len(digest.FirstEntry) == 0 {
		digest.FirstEntry = bytes.Clone(sorted[0])
	}
	digest.LastEntry, digester.sortedEntries = bytes.Clone(previous), sorted
}

// isDuplicate relies on the parts' encodings being prefix-free.
func isDuplicate(encoder *rowcodec.IndexEncoder, previous, entry []byte) bool {
	prefix, hasNull := encoder.GetUniquePrefix(entry)
	return !hasNull && len(previous) > 0 && bytes.HasPrefix(previous, prefix)
}
