package identity

// The disk holds the pb.ReplacedTables without its definitions, and each entry with its definition under a key of its own,
// so that a change of one table does not rewrite all definitions.

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/raftlog"
)

func makeReplacedTablesKey() []byte { return append(raftlog.MakeIdentityKey(), 1) }

func makeDefinitionKey(tableID uint64) []byte {
	return binary.BigEndian.AppendUint64(append(raftlog.MakeIdentityKey(), 3), tableID)
}

// addKnownDefinitions returns list with the definitions that it omits and known has.
func addKnownDefinitions(list, known *pb.ReplacedTables) *pb.ReplacedTables {
	completed, knownByID := &pb.ReplacedTables{Timestamp: list.Timestamp, Tables: slices.Clone(list.Tables)}, known.MapByID()
	for position, table := range list.Tables {
		if other := knownByID[table.TableId]; table.Definition == nil && other.GetDefinitionHash() == table.DefinitionHash {
			completed.Tables[position] = table.CopyWithDefinition(other.GetDefinition())
		}
	}
	return completed
}

// keepUnlistedTables adds the entries of known that list lacks to it, until their keyspaces are dropped. A table leaves the list
// at its drop, although a retention may keep its rows, and when an accepted copy of meta lacks it.
func keepUnlistedTables(db *pebble.DB, list, known *pb.ReplacedTables) *pb.ReplacedTables {
	listedByID := list.MapByID()
	for _, table := range known.Tables {
		if listedByID[table.TableId] != nil || table.Definition == nil {
			continue
		}
		if _, closer, err := db.Get(raftlog.MakeDroppedKeyspaceKey(table.KeyspaceId)); err == nil {
			_ = closer.Close()
		} else {
			list.Tables = append(list.Tables, table)
		}
	}
	return list
}

// getCompleteTimestamp returns 0, which makes meta send all definitions, if list lacks one.
func getCompleteTimestamp(list *pb.ReplacedTables) uint64 {
	if slices.ContainsFunc(list.Tables, func(table *pb.ReplacedTable) bool { return table.DefinitionHash != 0 && table.Definition == nil }) {
		return 0
	}
	return list.Timestamp
}

func readReplacedTables(db *pebble.DB) (*pb.ReplacedTables, error) {
	list, stored := &pb.ReplacedTables{}, &pb.ReplacedTables{}
	err := raftlog.ReadMessage(db, makeReplacedTablesKey(), list)
	for position, table := range list.Tables {
		stored.Tables = append(stored.Tables, &pb.ReplacedTable{})
		err = errors.Join(err, raftlog.ReadMessage(db, makeDefinitionKey(table.TableId), stored.Tables[position]))
	}
	// An earlier release keeps the definitions that it receives in the list, where the next write would omit them.
	for position, table := range list.Tables {
		list.Tables[position] = table.CopyWithDefinition(nil)
	}
	return addKnownDefinitions(list, stored), err
}

// writeReplacedTables writes the list after its definitions.
func writeReplacedTables(db *pebble.DB, previous, next *pb.ReplacedTables) (err error) {
	list, previousByID := &pb.ReplacedTables{Timestamp: next.Timestamp}, previous.MapByID()
	for _, table := range next.Tables {
		if table.Definition != nil && !table.Definition.EqualVT(previousByID[table.TableId].GetDefinition()) {
			err = errors.Join(err, writeMessage(db, makeDefinitionKey(table.TableId), table))
		}
		list.Tables = append(list.Tables, table.CopyWithDefinition(nil))
		delete(previousByID, table.TableId)
	}
	err = errors.Join(err, writeMessage(db, makeReplacedTablesKey(), list))
	for _, table := range previous.Tables {
		if previousByID[table.TableId] != nil {
			err = errors.Join(err, db.Delete(makeDefinitionKey(table.TableId), pebble.NoSync))
		}
	}
	return err
}
