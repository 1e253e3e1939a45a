package identity

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/raftlog"
)

const maxTakeoverCount = 256

// makeTakeoversKey returns the key of the store's pb.Takeovers.
func makeTakeoversKey() []byte { return append(raftlog.MakeIdentityKey(), 2) }

func writeMessage(db *pebble.DB, key []byte, message interface{ MarshalVT() ([]byte, error) }) error {
	value, err := message.MarshalVT()
	if err != nil {
		return err
	}
	return db.Set(key, value, pebble.NoSync)
}

// recordTakeover adds this process to the disk's list. The next sequence makes it durable.
func (identity *Identity) recordTakeover() error {
	takeovers := identity.takeovers.CloneVT()
	takeovers.ProcessIds = append(takeovers.ProcessIds, identity.config.ProcessID)
	takeovers.StartSequences = append(takeovers.StartSequences, identity.durableSequence.Load()+1)
	if len(takeovers.ProcessIds) > maxTakeoverCount {
		takeovers.OmittedStartSequence = takeovers.StartSequences[0]
		takeovers.ProcessIds, takeovers.StartSequences = takeovers.ProcessIds[1:], takeovers.StartSequences[1:]
	}
	identity.takeovers = takeovers
	return writeMessage(identity.config.WAL.DB, makeTakeoversKey(), takeovers)
}

// readKeyspaceIDs returns the keyspaces that the disk holds, those of them with an unsealed replica, and those that it has dropped.
func readKeyspaceIDs(db *pebble.DB) (heldIDs, unsealedIDs, droppedIDs []uint32, err error) {
	for _, prefix := range []byte{raftlog.RecordPrefix, raftlog.DroppedKeyspacePrefix} {
		iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{prefix}, UpperBound: []byte{prefix + 1}})
		if err != nil {
			return nil, nil, nil, err
		}
		for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
			var record pb.ReplicaRecord
			if prefix == raftlog.DroppedKeyspacePrefix {
				droppedIDs = append(droppedIDs, binary.BigEndian.Uint32(iterator.Key()[1:]))
			} else if raftlog.GetRecordKind(iterator.Key()) == raftlog.ReplicaRecordKind {
				err = record.UnmarshalVT(iterator.Value())
			}
			if startKey := record.State.GetRange().GetSpan().GetStartKey(); len(startKey) >= keys.PrefixLength {
				if heldIDs = append(heldIDs, keys.GetKeyspaceID(startKey)); !record.State.IsSealed {
					unsealedIDs = append(unsealedIDs, keys.GetKeyspaceID(startKey))
				}
			}
		}
		if err := errors.Join(err, iterator.Close()); err != nil {
			return nil, nil, nil, err
		}
	}
	slices.Sort(heldIDs)
	slices.Sort(unsealedIDs)
	return slices.Clone(slices.Compact(heldIDs)), slices.Clone(slices.Compact(unsealedIDs)), droppedIDs, nil
}
