package directory

import (
	"slices"
	"sort"
	"time"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// change adds an entry, or else drops a keyspace. An entry that a later one replaces needs no
// record of its removal, so the changes from any version on bring a copy up to date.
type change struct {
	version           uint64
	rangeID           uint64
	droppedKeyspaceID uint32
	isDrop            bool
}

// isObsolete requires the directory's mutex.
func (directory *Directory) isObsolete(recorded change) bool {
	return !recorded.isDrop && directory.index.ranges[recorded.rangeID].version != recorded.version
}

// recordChange requires the mutex.
func (directory *Directory) recordChange(next change) {
	if directory.obsoleteCount > len(directory.changes)/2 {
		directory.changes, directory.obsoleteCount = slices.DeleteFunc(directory.changes, directory.isObsolete), 0
	}
	next.version = directory.version
	directory.changes = append(directory.changes, next)
}

// ListChanges returns up to MaxPageLength of the changes after a version.
func (directory *Directory) ListChanges(afterVersion uint64) *pb.DirectoryChanges {
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	changes := directory.changes[sort.Search(len(directory.changes), func(index int) bool { return directory.changes[index].version > afterVersion }):]
	page := &pb.DirectoryChanges{Position: &pb.DirectoryPosition{Version: afterVersion}, HasMore: len(changes) > MaxPageLength}
	for _, next := range changes[:min(len(changes), MaxPageLength)] {
		if page.Position.Version = next.version; next.isDrop {
			page.DroppedKeyspaceIds = append(page.DroppedKeyspaceIds, next.droppedKeyspaceID)
		} else if !directory.isObsolete(next) {
			encoded := directory.records.getRecord(directory.index.getStartKey(next.rangeID))
			page.Reports = append(page.Reports, new(entryBuffer).decodeRecord(encoded, directory.baseTime).Report)
		}
	}
	return page
}

// ApplyChanges takes a result of another directory's ListChanges.
func (directory *Directory) ApplyChanges(page *pb.DirectoryChanges, now time.Time) {
	directory.Update(page.Reports, now)
	for _, keyspaceID := range page.DroppedKeyspaceIds {
		directory.RemoveKeyspace(keyspaceID)
	}
}

// ListKeyspaceIDs returns the keyspaces that have entries.
func (snapshot Snapshot) ListKeyspaceIDs() (keyspaceIDs []uint32) {
	for first := snapshot.ListEntries(nil, nil, 1); len(first) > 0; first = snapshot.ListEntries(keys.MakeKeyspaceSpan(first[0].GetKeyspaceID()).EndKey, nil, 1) {
		keyspaceIDs = append(keyspaceIDs, first[0].GetKeyspaceID())
	}
	return keyspaceIDs
}
