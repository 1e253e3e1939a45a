package raftlog

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// The first byte of the Pebble keys that replication owns. Append only: the values are on disk.
const (
	identityPrefix byte = iota + 1
	// RecordPrefix starts the three records of every replica, ordered by range id and RecordKind.
	RecordPrefix
	tombstonePrefix
	entryPrefix
	// DroppedKeyspacePrefix starts one key per dropped keyspace.
	DroppedKeyspacePrefix
	walRecordPrefix
	ingestMarkerPrefix
	ingestConfirmationPrefix
	// PeerTimestampPrefix starts one key per peer store, whose value is a timestamp.
	PeerTimestampPrefix
)

// RecordKind selects one of the records of a replica.
type RecordKind byte

// The records of a replica, in key order.
const (
	LogRecordKind RecordKind = iota + 1
	ReplicaRecordKind
	AppliedRecordKind
)

// MakeIdentityKey returns the key of the store's pb.StoreIdentity.
func MakeIdentityKey() []byte {
	return []byte{identityPrefix}
}

// GetDamagedFileKeyRange returns the bounds of one key per damaged segment file. The file's name follows Start.
func GetDamagedFileKeyRange() pebble.KeyRange {
	return pebble.KeyRange{Start: []byte{identityPrefix, 0x10}, End: []byte{identityPrefix, 0x11}}
}

// MakeRecordKey returns the key of one record of a replica.
func MakeRecordKey(rangeID uint64, kind RecordKind) []byte {
	return append(makeRangeKey(RecordPrefix, rangeID), byte(kind))
}

// GetRecordKind returns the kind of a key made by MakeRecordKey.
func GetRecordKind(key []byte) RecordKind {
	return RecordKind(key[len(key)-1])
}

// MakeTombstoneKey returns the key of a range's pb.RangeTombstone.
func MakeTombstoneKey(rangeID uint64) []byte {
	return makeRangeKey(tombstonePrefix, rangeID)
}

// GetTombstoneKeyRange returns the bounds of the tombstones of all ranges.
func GetTombstoneKeyRange() pebble.KeyRange {
	return pebble.KeyRange{Start: MakeTombstoneKey(1), End: []byte{tombstonePrefix + 1}}
}

// MakeRetainedSpanKey returns the key of the pb.RetainedSpan that starts at startKey. It uses the range id 0
// instead of a new prefix, because the table of a snapshot's records must end before the ingest marker.
func MakeRetainedSpanKey(startKey []byte) []byte {
	return append(MakeTombstoneKey(0), startKey...)
}

// GetRetainedSpanKeyRange returns the bounds of all results of MakeRetainedSpanKey.
func GetRetainedSpanKeyRange() pebble.KeyRange {
	return pebble.KeyRange{Start: MakeTombstoneKey(0), End: MakeTombstoneKey(1)}
}

// MakeDroppedKeyspaceKey returns the key that marks a keyspace as dropped.
func MakeDroppedKeyspaceKey(keyspaceID uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{DroppedKeyspacePrefix}, keyspaceID)
}

// MakePeerTimestampKey returns the key of the timestamp since which the store has forgotten nothing that involves a peer.
func MakePeerTimestampKey(storeID uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{PeerTimestampPrefix}, storeID)
}

// ReadMessage decodes the value of key into message, which stays unchanged if there is none.
func ReadMessage(reader pebble.Reader, key []byte, message interface{ UnmarshalVT([]byte) error }) error {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	return errors.Join(message.UnmarshalVT(value), closer.Close())
}

// MakeWALRecordKey returns the key of the pb.WALRecord, which format version 2 lacks.
func MakeWALRecordKey() []byte {
	return []byte{walRecordPrefix}
}

// GetEntryKeyRange returns the bounds of the log entries of a range.
func GetEntryKeyRange(rangeID uint64) pebble.KeyRange {
	return pebble.KeyRange{Start: makeRangeKey(entryPrefix, rangeID), End: makeRangeKey(entryPrefix, rangeID+1)}
}

func makeEntryKey(rangeID, index uint64) []byte {
	return binary.BigEndian.AppendUint64(makeRangeKey(entryPrefix, rangeID), index)
}

func makeRangeKey(prefix byte, rangeID uint64) []byte {
	const maxKeyLength = 17
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, maxKeyLength), prefix), rangeID)
}
