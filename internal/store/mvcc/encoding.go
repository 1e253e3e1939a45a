package mvcc

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"rangefill/internal/encoding/packedrow"
	"rangefill/internal/rpc/pb"
)

// A Pebble key is (prefix byte, escaped key, terminator, inverted big-endian timestamp). Escaping
// replaces 0x00 with 0x00 0xff, so encoded keys sort bytewise by key and then newest first.
const (
	// markerPrefix holds one marker per lock, per rollback and per extension without a lock, at the start timestamp, and the share and prefix markers.
	markerPrefix = 0x10
	// versionPrefix holds versions at their commit timestamp and locks at their start timestamp.
	versionPrefix = 0x11
	// firstGroupPrefix plus a group's index holds that group of a lock or version, at the start timestamp.
	firstGroupPrefix = 0x12
	// endPrefix is the first prefix after delta.
	endPrefix = firstGroupPrefix + packedrow.GroupCount

	terminator      = "\x00\x01"
	timestampLength = 8
	suffixLength    = len(terminator) + timestampLength
)

// The values under markerPrefix.
const (
	markerLocked     = 'L'
	markerRolledBack = 'R'
	// markerExtended is followed by the expiry of a transaction that has not locked its primary key.
	markerExtended = 'E'
	// markerShared is followed by the timestamp of a share marker.
	markerShared = 'S'
	// markerKeyPrefix is followed by the two timestamps of a prefixMarker.
	markerKeyPrefix = 'P'
)

// ConfigurePebble sets the comparer and the filters that the key encoding needs. The order stays
// bytewise. Only keys under versionPrefix have a suffix.
func ConfigurePebble(options *pebble.Options) {
	comparer := *pebble.DefaultComparer
	comparer.Name = "rangefill.mvcc.v1"
	comparer.Split = splitSuffix
	comparer.Separator = appendSeparator
	comparer.Successor = func(destination, key []byte) []byte { return append(destination, key...) }
	comparer.ImmediateSuccessor = appendPrefixSuccessor
	options.Comparer = &comparer
	options.BlockPropertyCollectors = append(options.BlockPropertyCollectors, newRankCollector)
	options.Experimental.SpanPolicyFunc = endTableAtPrefix
	for level := range options.Levels {
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
	}
}

// endTableAtPrefix keeps the groups out of the tables of records, so that read-ahead and the compactions
// of records do not touch them. It also keeps delta out of the tables that every start reads.
func endTableAtPrefix(startKey []byte) (policy pebble.SpanPolicy, endKey []byte, err error) {
	for _, boundary := range []byte{markerPrefix, firstGroupPrefix, firstGroupPrefix + longGroup, endPrefix} {
		if bytes.Compare(startKey, []byte{boundary}) < 0 {
			return policy, []byte{boundary}, nil
		}
	}
	return policy, nil, nil
}

func splitSuffix(physicalKey []byte) int {
	end := len(physicalKey) - timestampLength
	if end > len(terminator) && physicalKey[0] == versionPrefix && string(physicalKey[end-len(terminator):end]) == terminator {
		return end
	}
	return len(physicalKey)
}

// appendSeparator never shortens a version key, because a truncated key has no valid suffix.
func appendSeparator(destination, left, right []byte) []byte {
	if len(left) == 0 || left[0] == versionPrefix || left[0] == markerPrefix {
		return append(destination, left...)
	}
	return pebble.DefaultComparer.Separator(destination, left, right)
}

// appendPrefixSuccessor appends a key after all keys with the given suffix-free prefix and before
// all keys with a greater one.
func appendPrefixSuccessor(destination, prefix []byte) []byte {
	destination = append(destination, prefix...)
	if len(prefix) > len(terminator) && prefix[0] == versionPrefix && bytes.HasSuffix(prefix, []byte(terminator)) {
		destination[len(destination)-1]++
		return destination
	}
	return append(destination, 0)
}

// appendBound appends a Pebble key that sorts after the records of all smaller keys and before
// those of key.
func appendBound(destination []byte, prefix byte, key []byte) []byte {
	destination = append(slices.Grow(destination, 1+2*len(key)+suffixLength), prefix)
	for _, value := range key {
		destination = append(destination, value)
		if value == 0 {
			destination = append(destination, 0xff)
		}
	}
	return append(destination, terminator...)
}

func appendPhysicalKey(destination []byte, prefix byte, key []byte, timestamp uint64) []byte {
	return appendTimestamp(appendBound(destination, prefix, key), timestamp)
}

func appendTimestamp(destination []byte, timestamp uint64) []byte {
	return binary.BigEndian.AppendUint64(destination, ^timestamp)
}

// appendLogicalKey appends the key that physicalKey encodes.
func appendLogicalKey(destination, physicalKey []byte) []byte {
	escaped := physicalKey[1 : len(physicalKey)-suffixLength]
	for index := 0; index < len(escaped); index++ {
		destination = append(destination, escaped[index])
		if escaped[index] == 0 {
			index++
		}
	}
	return destination
}

// trimTimestamp returns the part of physicalKey that all records of its key share.
func trimTimestamp(physicalKey []byte) []byte {
	return physicalKey[:len(physicalKey)-timestampLength]
}

func getTimestamp(physicalKey []byte) uint64 {
	return ^binary.BigEndian.Uint64(physicalKey[len(physicalKey)-timestampLength:])
}

func makePhysicalSpan(prefix byte, span *pb.Span) pebble.KeyRange {
	return pebble.KeyRange{Start: appendBound(nil, prefix, span.StartKey), End: appendBound(nil, prefix, span.EndKey)}
}

func openIterator(reader pebble.Reader, prefix byte, span *pb.Span) (*pebble.Iterator, error) {
	bounds := makePhysicalSpan(prefix, span)
	return reader.NewIter(&pebble.IterOptions{LowerBound: bounds.Start, UpperBound: bounds.End})
}
