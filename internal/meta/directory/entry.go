package directory

import (
	"encoding/binary"
	"slices"
	"time"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// Entry is one range.
type Entry struct {
	Report *pb.RangeReport
	// ChangeTime is when the directory learned the current epoch and leader.
	ChangeTime time.Time
}

// GetRange returns the entry's descriptor.
func (entry *Entry) GetRange() *pb.RangeDescriptor { return entry.Report.Route.Range }

// GetKeyspaceID returns the keyspace that holds the range.
func (entry *Entry) GetKeyspaceID() uint32 { return keys.GetKeyspaceID(entry.GetRange().Span.StartKey) }

// record is an encoded Entry: its start key, its end key and its numbers. It is immutable.
// Unlike a protocol buffer, it is decoded without allocations.
type record []byte

// encodeRecord takes the ChangeTime as an offset from the base time of the records.
func encodeRecord(report *pb.RangeReport, changeOffset time.Duration) record {
	descriptor := report.Route.Range
	encoded := make([]byte, 0, 128)
	for _, key := range [...][]byte{descriptor.Span.StartKey, descriptor.Span.EndKey} {
		encoded = append(binary.AppendUvarint(encoded, uint64(len(key))), key...)
	}
	appendNumbers := func(numbers ...uint64) {
		for _, number := range numbers {
			encoded = binary.AppendUvarint(encoded, number)
		}
	}
	appendNumbers(descriptor.RangeId, descriptor.Epoch, descriptor.NextReplicaId, descriptor.CreationTimestamp)
	appendNumbers(report.Route.LeaderStoreId, report.SizeBytes, report.RowCount, report.Term, uint64(changeOffset))
	for _, replica := range descriptor.Replicas {
		appendNumbers(replica.StoreId, replica.ReplicaId, uint64(replica.Role))
	}
	return encoded
}

func (encoded record) getStartKey() []byte {
	return (&recordReader{encoded}).readKey()
}

func (encoded record) getEndKey() []byte {
	reader := recordReader{encoded}
	reader.readKey()
	return reader.readKey()
}

func (encoded record) getRowCount() uint64 {
	const precedingNumberCount = 6
	reader := recordReader{encoded}
	reader.readKey()
	reader.readKey()
	for range precedingNumberCount {
		reader.readNumber()
	}
	return reader.readNumber()
}

type recordReader struct{ remainder []byte }

func (reader *recordReader) readNumber() uint64 {
	number, length := binary.Uvarint(reader.remainder)
	reader.remainder = reader.remainder[length:]
	return number
}

func (reader *recordReader) readKey() (key []byte) {
	length := reader.readNumber()
	key, reader.remainder = slices.Clip(reader.remainder[:length]), reader.remainder[length:]
	return key
}

// entryBuffer holds an Entry with its messages.
type entryBuffer struct {
	entry           Entry
	report          pb.RangeReport
	route           pb.RangeRoute
	descriptor      pb.RangeDescriptor
	span            pb.Span
	replicaPointers [3]*pb.Replica
	replicas        [3]pb.Replica
}

// decodeRecord overwrites its previous result, but not the bytes of that result's keys.
func (buffer *entryBuffer) decodeRecord(encoded record, baseTime time.Time) *Entry {
	reader, report, descriptor := recordReader{encoded}, &buffer.report, &buffer.descriptor
	report.Route, buffer.route.Range, descriptor.Span = &buffer.route, descriptor, &buffer.span
	buffer.span.StartKey, buffer.span.EndKey = reader.readKey(), reader.readKey()
	descriptor.RangeId, descriptor.Epoch, descriptor.NextReplicaId, descriptor.CreationTimestamp = reader.readNumber(), reader.readNumber(), reader.readNumber(), reader.readNumber()
	report.Route.LeaderStoreId, report.SizeBytes, report.RowCount, report.Term = reader.readNumber(), reader.readNumber(), reader.readNumber(), reader.readNumber()
	buffer.entry = Entry{Report: report, ChangeTime: baseTime.Add(time.Duration(reader.readNumber()))}
	replicas := buffer.replicaPointers[:0]
	for index := 0; len(reader.remainder) > 0; index++ {
		if index < len(buffer.replicas) {
			replicas = append(replicas, &buffer.replicas[index])
		} else {
			replicas = append(replicas, &pb.Replica{})
		}
		replicas[index].StoreId, replicas[index].ReplicaId, replicas[index].Role = reader.readNumber(), reader.readNumber(), pb.ReplicaRole(reader.readNumber())
	}
	descriptor.Replicas = slices.Clip(replicas)
	return &buffer.entry
}
