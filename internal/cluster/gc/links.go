package gc

// A link joins the keyspace of a commit's primary key with another keyspace that the commit locks. The outcome of a lock
// depends only on linked keyspaces, so an unavailable range stops the collection of only those.
// journal/bugs/unavailable-range-stops-collection.md has the safety argument.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
)

const (
	// linkPrefix holds one empty key per link, until one of its keyspaces is dropped.
	linkPrefix    = "gc/links/"
	linkKeyFormat = linkPrefix + "%d/%d"
	// maxCachedLinkCount bounds the links that a client keeps of dropped keyspaces.
	maxCachedLinkCount = 1 << 16
	linkWriteTimeout   = 5 * time.Second
)

type keyspaceLink struct{ primaryID, secondaryID uint32 }

func (link keyspaceLink) makeKey() string {
	return fmt.Sprintf(linkKeyFormat, link.primaryID, link.secondaryID)
}

// LinkRecorder writes links, and caches those that it has written. Its process ends if the history of meta is replaced. It is safe for concurrent use.
type LinkRecorder struct {
	runtime          concurrency.Runtime
	metadata         metakv.Store
	condition        *concurrency.Condition
	written, pending map[keyspaceLink]bool
}

// NewLinkRecorder returns a recorder with an empty cache.
func NewLinkRecorder(runtime concurrency.Runtime, metadata metakv.Store) *LinkRecorder {
	return &LinkRecorder{
		runtime: runtime, metadata: metadata, condition: concurrency.NewCondition(runtime),
		written: map[keyspaceLink]bool{}, pending: map[keyspaceLink]bool{},
	}
}

// RecordLinks precedes the first prewrite of a commit. It returns once meta has the links between primaryLockKey and sortedKeys,
// or fails after timeout.
func (recorder *LinkRecorder) RecordLinks(ctx context.Context, primaryLockKey []byte, sortedKeys [][]byte, timeout time.Duration) error {
	primaryID := keys.GetKeyspaceID(primaryLockKey)
	var links []keyspaceLink
	for _, key := range sortedKeys {
		if link := (keyspaceLink{primaryID, keys.GetKeyspaceID(key)}); link.secondaryID != primaryID && (len(links) == 0 || link != links[len(links)-1]) {
			links = append(links, link)
		}
	}
	if len(links) == 0 || faults.IsDisabled(faults.KeyspaceLinks) {
		return nil
	}
	recorder.condition.Lock()
	defer recorder.condition.Unlock()
	isWritten := func(link keyspaceLink) bool { return recorder.written[link] }
	if links = slices.DeleteFunc(links, isWritten); len(links) == 0 {
		return nil
	}
	ctx, cancel := recorder.runtime.WithTimeout(ctx, timeout)
	defer cancel()
	err := recorder.condition.WaitUntil(ctx, func() bool {
		return !slices.ContainsFunc(links, func(link keyspaceLink) bool { return recorder.pending[link] })
	})
	if links = slices.DeleteFunc(links, isWritten); err == nil && len(links) > 0 {
		err = recorder.writeLinks(ctx, links)
	}
	if err != nil {
		return fmt.Errorf("record the links of keyspace_id=%d in meta: %w", primaryID, err)
	}
	return nil
}

// writeLinks requires the mutex of the recorder, and releases it during its requests.
func (recorder *LinkRecorder) writeLinks(ctx context.Context, links []keyspaceLink) (err error) {
	operations := make([]metakv.Operation, len(links))
	for index, link := range links {
		recorder.pending[link], operations[index] = true, metakv.Put(link.makeKey(), nil)
	}
	recorder.condition.Unlock()
	for backoff := (concurrency.Backoff{Limit: minCollectionInterval}); len(operations) > 0; {
		count := min(len(operations), metakv.MaxOperationCount)
		attemptContext, cancel := recorder.runtime.WithTimeout(ctx, linkWriteTimeout)
		_, err = recorder.metadata.Commit(attemptContext, nil, operations[:count]...)
		if cancel(); err == nil {
			operations = operations[count:]
		} else if waitErr := backoff.Wait(ctx, recorder.runtime); waitErr != nil {
			err = errors.Join(waitErr, err)
			break
		}
	}
	recorder.condition.Lock()
	if len(recorder.written) > maxCachedLinkCount {
		clear(recorder.written)
	}
	for _, link := range links {
		delete(recorder.pending, link)
		recorder.written[link] = err == nil
	}
	recorder.condition.Broadcast()
	return err
}

func listLinks(ctx context.Context, metadata metakv.Store) ([]keyspaceLink, error) {
	entries, _, err := metadata.List(ctx, linkPrefix)
	links := make([]keyspaceLink, len(entries))
	for index, entry := range entries {
		if _, err := fmt.Sscanf(entry.Key, linkKeyFormat, &links[index].primaryID, &links[index].secondaryID); err != nil {
			return nil, fmt.Errorf("parse key=%q: %w", entry.Key, err)
		}
	}
	return links, err
}

// deleteDroppedLinks is given keyspace records that were listed after links. The next collection deletes what exceeds one transaction.
func (collector *garbageCollector) deleteDroppedLinks(ctx context.Context, links []keyspaceLink, records []metakv.Entry) (err error) {
	hasRecord := make(map[string]bool, len(records))
	for _, record := range records {
		hasRecord[record.Key] = true
	}
	var deletions []metakv.Operation
	for _, link := range links {
		if !hasRecord[metakv.MakeKeyspaceKey(link.primaryID)] || !hasRecord[metakv.MakeKeyspaceKey(link.secondaryID)] {
			deletions = append(deletions, metakv.Delete(link.makeKey()))
		}
	}
	if len(deletions) > 0 {
		_, err = collector.metadata.Commit(ctx, nil, deletions[:min(len(deletions), metakv.MaxOperationCount)]...)
	}
	return err
}

// linkCoverage is the state of metakv.LinkCoverageKey.
type linkCoverage struct {
	// isComplete means that every lock of a transaction that can have committed has its link.
	isComplete bool
	// timestamp, if not 0, is that up to which a complete sweep must resolve the locks first. revision is that of its write.
	timestamp uint64
	revision  int64
}

// readLinkCoverage starts the coverage in a new cluster, or in one whose earlier release has recorded no links.
func (collector *garbageCollector) readLinkCoverage(ctx context.Context) (coverage linkCoverage, _ error) {
	entry, err := collector.metadata.Get(ctx, metakv.LinkCoverageKey)
	if err != nil {
		return coverage, err
	}
	if entry.Exists() {
		coverage.timestamp, err = metakv.DecodeNumber(entry)
		coverage.isComplete, coverage.revision = err == nil && coverage.timestamp == 0, entry.ModRevision
		return coverage, err
	}
	timestamp, err := collector.kv.GetTimestamp(ctx)
	if err != nil {
		return coverage, err
	}
	result, err := collector.metadata.Commit(ctx, []metakv.Condition{metakv.RequireAbsent(metakv.LinkCoverageKey)}, metakv.Put(metakv.LinkCoverageKey, metakv.EncodeNumber(timestamp)))
	if result.IsApplied {
		coverage = linkCoverage{timestamp: timestamp, revision: result.Revision}
	}
	return coverage, err
}

// completeLinkCoverage follows a sweep that has left no lock up to coverage.timestamp.
func (collector *garbageCollector) completeLinkCoverage(ctx context.Context, coverage linkCoverage) error {
	_, err := collector.metadata.Commit(ctx, []metakv.Condition{metakv.RequireModifiedAt(metakv.LinkCoverageKey, coverage.revision)}, metakv.Put(metakv.LinkCoverageKey, metakv.EncodeNumber(0)))
	return err
}

// findHeldKeyspaces follows sweep. It returns the keyspaces that may have an unresolved lock, and those that decide the outcome of one.
func (collector *garbageCollector) findHeldKeyspaces(ctx context.Context, sweep *lockSweep) (isHeld map[uint32]bool, _ error) {
	isHeld = map[uint32]bool{}
	if len(sweep.failures) == 0 {
		return isHeld, nil
	}
	links, err := listLinks(ctx, collector.metadata)
	if err != nil {
		return nil, err
	}
	linkedIDs := map[uint32][]uint32{}
	for _, link := range links {
		linkedIDs[link.secondaryID] = append(linkedIDs[link.secondaryID], link.primaryID)
		// The other locks decide the outcome of a staged primary key.
		if !faults.IsDisabled(faults.ReverseLinks) {
			linkedIDs[link.primaryID] = append(linkedIDs[link.primaryID], link.secondaryID)
		}
	}
	unsweptIDs := slices.Sorted(maps.Keys(sweep.failures))
	for _, keyspaceID := range unsweptIDs {
		isHeld[keyspaceID] = true
	}
	for index := 0; index < len(unsweptIDs); index++ {
		for _, linkedID := range linkedIDs[unsweptIDs[index]] {
			// A retired keyspace that stays may keep locks too.
			if !isHeld[linkedID] && sweep.isRetired(linkedID) {
				unsweptIDs = append(unsweptIDs, linkedID)
			}
			isHeld[linkedID] = true
		}
	}
	return isHeld, nil
}
