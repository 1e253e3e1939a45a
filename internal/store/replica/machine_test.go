package replica

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/rangestate"
)

// counterMachine stores one counter per key, in two physical spans. Its increment is not
// idempotent, so a command that is applied twice or not at all shows in the result.
type counterMachine struct {
	cluster *testCluster
	// files maps names to contents. It survives crashes, like synced files.
	files *sync.Map
	// applyDelay is the duration of an increment, in nanoseconds.
	applyDelay *atomic.Int64
}

// damagedContents replaces the contents of a file that fails its checksum.
const damagedContents = "damaged"

var physicalPrefixes = []byte{KeyPrefixLimit, KeyPrefixLimit + 1}

func makeIncrement(key []byte) *pb.DataCommand {
	return &pb.DataCommand{Command: &pb.DataCommand_Prewrite{Prewrite: &pb.PrewriteRequest{PrimaryKey: key}}}
}

func makePhysicalKey(prefix byte, key []byte) []byte {
	return slices.Concat([]byte{prefix}, key)
}

func readCounter(reader pebble.Reader, key []byte) (uint64, error) {
	value, closer, err := reader.Get(makePhysicalKey(physicalPrefixes[0], key))
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	return binary.BigEndian.Uint64(value), closer.Close()
}

func (machine counterMachine) Apply(batch *pebble.Batch, state *pb.RangeState, command *pb.DataCommand) (*pb.RangeState, *pb.KVResponse, error) {
	if segment := command.GetIngest(); segment != nil {
		if !machine.HasFile(segment.File) {
			return nil, nil, fmt.Errorf("ingest applied without file %q", segment.File.Name)
		}
		next, rejection := rangestate.Ingest(state, segment)
		return next, &pb.KVResponse{Error: rejection}, nil
	}
	if command.GetSeal() != nil {
		return rangestate.Seal(state), &pb.KVResponse{}, nil
	}
	time.Sleep(time.Duration(machine.applyDelay.Load()))
	key := command.GetPrewrite().PrimaryKey
	if !state.Range.Span.ContainsKey(key) {
		return nil, nil, fmt.Errorf("key %x applied to span %s", key, state.Range.Span.FormatHex())
	}
	if segment := rangestate.FindSegment(state, key); segment != nil {
		if _, err := machine.ExportSegment(segment); errors.Is(err, ErrDamaged) {
			return nil, nil, err
		}
	}
	count, err := readCounter(batch, key)
	value := binary.BigEndian.AppendUint64(nil, count+1)
	for _, prefix := range physicalPrefixes {
		err = errors.Join(err, batch.Set(makePhysicalKey(prefix, key), value, nil))
	}
	return state, &pb.KVResponse{Pairs: []*pb.KeyValue{{Value: value}}}, err
}

func (counterMachine) GetPhysicalSpans(span *pb.Span) (spans []pebble.KeyRange) {
	for _, prefix := range physicalPrefixes {
		spans = append(spans, pebble.KeyRange{Start: makePhysicalKey(prefix, span.StartKey), End: makePhysicalKey(prefix, span.EndKey)})
	}
	return spans
}

func (counterMachine) EstimateSize(state *pb.RangeState) (sizeBytes, rowCount uint64) {
	return uint64(len(state.Segments)), 0
}

func (machine counterMachine) ChooseSplitKeys(view *View, count int) (splitKeys [][]byte, err error) {
	err = visitPairs(view.Reader, machine.GetPhysicalSpans(view.State.Range.Span)[0], func(key, _ []byte) error {
		if len(splitKeys) < count && !bytes.Equal(key[1:], view.State.Range.Span.StartKey) {
			splitKeys = append(splitKeys, slices.Clone(key[1:]))
		}
		return nil
	})
	return splitKeys, err
}

func (machine counterMachine) HasFile(file *pb.FileReference) bool {
	_, isPresent := machine.files.Load(file.Name)
	return isPresent
}

func (machine counterMachine) FetchFile(_ context.Context, file *pb.FileReference, storeIDs []uint64) error {
	machine.cluster.fetchLock.RLock()
	defer machine.cluster.fetchLock.RUnlock()
	for _, storeID := range storeIDs {
		if data, isPresent := machine.cluster.getStore(storeID).files.Load(file.Name); isPresent && data != damagedContents && !machine.cluster.isFetchBlocked.Load() {
			machine.files.Store(file.Name, data)
			return nil
		}
	}
	return fmt.Errorf("stores %v lack file %q", storeIDs, file.Name)
}

func (machine counterMachine) ExportSegment(segment *pb.Segment) ([]byte, error) {
	data, isPresent := machine.files.Load(segment.File.Name)
	if !isPresent {
		return nil, fmt.Errorf("missing file %q", segment.File.Name)
	}
	if data == damagedContents {
		return nil, ErrDamaged
	}
	return []byte(fmt.Sprint(data)), nil
}

func (machine counterMachine) ImportSegment(data []byte) (*pb.FileReference, error) {
	file := &pb.FileReference{Name: fmt.Sprintf("imported-%x", rand.Uint64())}
	machine.files.Store(file.Name, string(data))
	return file, nil
}

// describeContents returns everything that must be equal on the replicas of a range.
func (machine counterMachine) describeContents(view *View) (string, error) {
	var text bytes.Buffer
	// Segment boundaries are local, because a merge joins only segments with the same local file.
	for number := range churnKeyCount {
		segment := rangestate.FindSegment(view.State, makeKey(number))
		if segment == nil {
			continue
		}
		data, err := machine.ExportSegment(segment)
		if err != nil {
			return "", err
		}
		fmt.Fprintf(&text, "base of %d: %d %s\n", number, segment.Sequence, data)
	}
	for _, physicalSpan := range machine.GetPhysicalSpans(view.State.Range.Span) {
		err := visitPairs(view.Reader, physicalSpan, func(key, value []byte) error {
			fmt.Fprintf(&text, "%x=%x\n", key, value)
			return nil
		})
		if err != nil {
			return "", err
		}
	}
	return text.String(), nil
}

func (counterMachine) BeginRun(*pebble.Batch) func() error { return func() error { return nil } }
