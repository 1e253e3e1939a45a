package member

import (
	"bufio"
	"errors"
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

// checkLogTail fails unless only zeros follow the last valid record of the log in directory. etcd takes a damaged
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
	for reader := bufio.NewReader(file); ; {
		if value, err := reader.ReadByte(); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		} else if value != 0 {
			return fmt.Errorf("%s has a torn or damaged record at offset=%d", file.Name(), decoder.LastOffset())
		}
	}
}
