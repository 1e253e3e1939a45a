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
	entry             *Entry
	droppedKeyspaceID uint32
}

// isObsolete requires the directory's mutex.
func (recorded change) isObsolete() bool {
	return recorded.entry != nil && recorded.entry.isRemoved
}

// recordChange requires the mutex.
func (directory *Directory) recordChange(next change) {
	if directory.obsoleteCount > len(directory.changes)/2 {
		directory.changes, directory.obsoleteCount = slices.DeleteFunc(directory.changes, change.isObsolete), 0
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
		if page.Position.Version = next.version; next.entry == nil {
			page.DroppedKeyspaceIds = append(page.DroppedKeyspaceIds, next.droppedKeyspaceID)
		} else if !next.isObsolete() {
			page.Reports = append(page.Reports, next.entry.Report)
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
	for nextKey, hasMore := []byte{}, true; hasMore; {
		hasMore = false
		snapshot.entries.AscendGreaterOrEqual(makeItem(nextKey, nil), func(first item) bool {
			keyspaceIDs = append(keyspaceIDs, first.entry.GetKeyspaceID())
			nextKey, hasMore = keys.MakeKeyspaceSpan(first.entry.GetKeyspaceID()).EndKey, true
			return false
		})
	}
	return keyspaceIDs
}
