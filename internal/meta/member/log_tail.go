package member

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// hasPlausibleType covers the field that etcd's checksum omits. One bit turns an entry into a hard state, whose term is then the
// entry's type, or a hard state into an entry, whose term is then the vote: 0, or a random member id.
func hasPlausibleType(record *walpb.Record) bool {
	switch entry, state := new(raftpb.Entry), new(raftpb.HardState); record.GetType() {
	case wal.EntryType:
		return proto.Unmarshal(record.Data, entry) == nil && entry.GetTerm() > 0 && entry.GetTerm() <= math.MaxUint32
	case wal.StateType:
		return proto.Unmarshal(record.Data, state) == nil && state.GetTerm() > 0 && len(state.ProtoReflect().GetUnknown()) == 0
	}
	return true
}

// checkLogTail fails unless only zeros or one torn record follow the last valid record of the log in directory. etcd takes a damaged
// length or a zeroed sector, anywhere in its last file, for a torn write, and drops all later records.
func checkLogTail(directory string) error {
	names, err := fileutil.ReadDir(directory)
	if names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".wal") }); err != nil || len(names) == 0 {
		return err
	}
	file, err := os.Open(filepath.Join(directory, slices.Max(names)))
	if err != nil {
		return err
	}
	defer file.Close()
	decoder, record := wal.NewDecoder(fileutil.NewFileReader(file)), new(walpb.Record)
	for decoder.Decode(record) == nil {
		if !hasPlausibleType(record) {
			return fmt.Errorf("%s has a record with a damaged type=%d before offset=%d", file.Name(), record.GetType(), decoder.LastOffset())
		}
		if record.GetType() == wal.CrcType {
			decoder.UpdateCRC(record.GetCrc())
		}
	}
	if _, err := file.Seek(decoder.LastOffset(), io.SeekStart); err != nil {
		return err
	}
	tail, err := io.ReadAll(file)
	if err == nil && !isAllZeros(tail) && !isTornRecord(tail, decoder.LastOffset()) {
		err = fmt.Errorf("%s has a damaged record at offset=%d", file.Name(), decoder.LastOffset())
	}
	return err
}

func isAllZeros(data []byte) bool { return len(bytes.TrimLeft(data, "\x00")) == 0 }

// isTornRecord reports whether tail, which extends from offset to the end of the file, is one record with an unwritten sector, and zeros.
// The record may also pass the end of the file, which etcd does not preallocate again after it has removed a torn record.
func isTornRecord(tail []byte, offset int64) bool {
	const (
		sectorBytes = 512
		// lengthBytes is the size of a frame's first field, and the alignment of frames.
		lengthBytes = 8
		// maxHeaderBytes covers that field, and the record's type, checksum and data length.
		maxHeaderBytes = 24
	)
	if offset%lengthBytes != 0 {
		return false
	}
	boundary := int(sectorBytes - offset%sectorBytes)
	// etcd ends a write only after a record or a page, so no power loss ends the file elsewhere inside a sector.
	endsAfterSector := (offset+int64(len(tail)))%sectorBytes == 0
	if boundary < min(maxHeaderBytes, len(tail)) && isAllZeros(tail[boundary:]) {
		return true // No entry or hard state is that short.
	}
	if len(tail) < maxHeaderBytes {
		return endsAfterSector
	}
	// A damaged length could include later records, so the data length must confirm it.
	recordBytes := binary.LittleEndian.Uint64(tail) & (1<<56 - 1)
	position, dataBytes := lengthBytes, uint64(0)
	for range 6 { // Each of the three fields has a tag and a varint.
		value, size := binary.Uvarint(tail[position:maxHeaderBytes])
		if size <= 0 {
			return false
		}
		position, dataBytes = position+size, value
	}
	end := lengthBytes + recordBytes
	if uint64(position)+dataBytes != end {
		return false
	}
	if end > uint64(len(tail)) {
		return endsAfterSector
	}
	if !isAllZeros(tail[end:]) {
		return false
	}
	for ; uint64(boundary) < end; boundary += sectorBytes {
		if isAllZeros(tail[boundary:min(boundary+sectorBytes, len(tail))]) {
			return true
		}
	}
	return false
}
