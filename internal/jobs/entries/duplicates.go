package entries

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
)

const (
	// maxListedDuplicateCount values fit in a MySQL error message.
	maxListedDuplicateCount = 10
	maxMessageBytes         = 512
)

// DuplicateFinder finds adjacent entries of a job's unique indexes that have the same value. It is
// not safe for concurrent use.
type DuplicateFinder struct {
	encoders []*rowcodec.IndexEncoder
	// previous is the last entry. Its first prefixLength bytes are its value; 0 if that cannot collide.
	previous     []byte
	prefixLength int
	pairs        []entryPair
}

// entryPair holds two entries with one value. Different pairs have different values.
type entryPair struct {
	encoder *rowcodec.IndexEncoder
	entries [2][]byte
}

// NewDuplicateFinder returns a finder for those of the encoder's indexes that are unique.
func (encoder *Encoder) NewDuplicateFinder() *DuplicateFinder {
	return &DuplicateFinder{encoders: slices.DeleteFunc(slices.Clone(encoder.encoders), func(index *rowcodec.IndexEncoder) bool { return !index.Descriptor.IsUnique })}
}

// AddEntries inspects the next of the distinct, ascending entries.
func (finder *DuplicateFinder) AddEntries(sorted *block.Vector) {
	for _, encoder := range finder.encoders {
		span := keys.MakeKeyspaceSpan(encoder.Descriptor.KeyspaceId)
		from, _ := sorted.Search(span.StartKey)
		to, _ := sorted.Search(span.EndKey)
		if from == to {
			continue
		}
		if encoder.AreDuplicates(finder.previous, sorted.At(from)) {
			finder.addPair(encoder, finder.previous, sorted.At(from))
		}
		for index := encoder.FindDuplicate(sorted, from+1, to); index < to; index = encoder.FindDuplicate(sorted, index+1, to) {
			finder.addPair(encoder, sorted.At(index-1), sorted.At(index))
		}
		previous := sorted.At(to - 1)
		finder.previous, finder.prefixLength = append(finder.previous[:0], previous...), 0
		if prefix, hasNull := encoder.GetUniquePrefix(previous); !hasNull {
			finder.prefixLength = len(prefix)
		}
	}
}

func (finder *DuplicateFinder) addPair(encoder *rowcodec.IndexEncoder, first, second []byte) {
	if count := len(finder.pairs); count == 0 || count < maxListedDuplicateCount && !encoder.AreDuplicates(finder.pairs[count-1].entries[0], second) {
		finder.pairs = append(finder.pairs, entryPair{encoder, [2][]byte{bytes.Clone(first), bytes.Clone(second)}})
	}
}

// GetLastPrefix returns the bytes with which a duplicate of the last entry starts, or none.
func (finder *DuplicateFinder) GetLastPrefix() []byte { return finder.previous[:finder.prefixLength] }

// ReportDuplicates returns nil, or a *pb.JobFailure that lists the duplicates. The entries must
// come from one snapshot.
func (finder *DuplicateFinder) ReportDuplicates() error {
	if len(finder.pairs) == 0 {
		return nil
	}
	first, separator := finder.pairs[0], "; also duplicated: "
	message := first.encoder.FormatDuplicate(first.entries[1])
	for _, pair := range finder.pairs[1:] {
		if item := fmt.Sprintf("%s%.64q", separator, pair.encoder.FormatUniqueValue(pair.entries[1])); pair.encoder == first.encoder && len(message)+len(item) < maxMessageBytes {
			message, separator = message+item, ", "
		}
	}
	return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_DUPLICATE_KEY, "%s", message)
}

// ConfirmDuplicates is ReportDuplicates for entries of different times, between which a value may
// have moved to another row. It forgets each pair whose rows do not collide at one new snapshot.
func (finder *DuplicateFinder) ConfirmDuplicates(ctx context.Context, client *kvclient.Client) error {
	var confirmed []entryPair
	for _, pair := range finder.pairs {
		isDuplicate, err := pair.compareRows(ctx, client)
		if err != nil {
			return err
		}
		if isDuplicate {
			confirmed = append(confirmed, pair)
		}
	}
	finder.pairs = confirmed
	return finder.ReportDuplicates()
}

func (pair entryPair) compareRows(ctx context.Context, client *kvclient.Client) (isDuplicate bool, err error) {
	projection := pair.encoder.NewProjection()
	options := kvclient.ScanOptions{FieldIndexes: projection.FieldIndexes, RowLimit: 1}
	if options.Timestamp, err = client.GetTimestamp(ctx); err != nil {
		return false, err
	}
	var rows block.Rows
	var current block.Vector
	addChunk := func(chunk *pb.ScanChunk) (err error) {
		for _, rowBlock := range chunk.Blocks {
			if err = DecodeRowBlock(&rows, rowBlock); err != nil {
				return err
			}
			// The scan reports a row that has no valid entry.
			if columns, err := projection.DecodeColumns(&rows); err == nil {
				_ = pair.encoder.AppendEntries(&current, columns)
			}
		}
		return nil
	}
	for _, entry := range pair.entries {
		rowKey, err := pair.encoder.AppendRowKey(nil, entry)
		// A sample may hold two spellings of one row's value.
		if err != nil || bytes.Equal(rowKey, options.Span.GetStartKey()) {
			return false, err
		}
		options.Span = &pb.Span{StartKey: rowKey, EndKey: keys.MakeSuccessor(rowKey)}
		if _, err := client.ScanBlocks(ctx, options, addChunk); err != nil {
			return false, err
		}
	}
	prefix, _ := pair.encoder.GetUniquePrefix(pair.entries[0])
	return current.Len() == 2 && bytes.HasPrefix(current.At(0), prefix) && bytes.HasPrefix(current.At(1), prefix), nil
}
