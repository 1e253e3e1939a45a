// Package binlog stores the cluster's binlog, a sequence of numbered transactions in MySQL's event format, and reads it
// for the gateways. The log is a keyspace that only transactions write. Package jobs/binlogrecord fills it.
//
// Invariants:
//   - The head alone defines the readable log. It advances by whole transactions, and what it has covered never changes.
//   - Transaction numbers are consecutive, and their timestamps never decrease. No number or file index is used twice.
//   - A reader gets every transaction after its position, or an error.
//   - Every write of the log is conditional on the head that its writer knows, and rewrites it.
package binlog

import (
	"context"
	"errors"
	"fmt"
	"time"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// pollInterval separates the reads of the head by a reader that waits for it.
const pollInterval = 20 * time.Millisecond

// These errors are final for a consumer. All but the first are wrapped with the details.
var (
	ErrDisabled = errors.New("the binlog is not enabled; run rangefill binlog enable")
	// ErrPurged means that the log starts after the requested position.
	ErrPurged = errors.New("the binlog no longer has the requested transactions")
	// ErrInvalidPosition means that the log ends before the requested position, or that no event starts there.
	ErrInvalidPosition = errors.New("the binlog has no such position")
	// ErrGap means that changes after the reader's position are missing from the log.
	ErrGap = errors.New("the binlog lacks changes, so its consumers must start again from a new dump")
)

// Position lies between two transactions of the log.
type Position struct {
	// NextNumber is that of the transaction at the position. The executed GTIDs are those from 1 to NextNumber-1.
	NextNumber uint64
	FileIndex  uint32
	Offset     uint64
}

// FormatFileName returns the name under which clients know a file.
func FormatFileName(fileIndex uint32) string { return fmt.Sprintf("binlog.%06d", fileIndex) }

// Status describes a log that is enabled.
type Status struct {
	Settings *pb.BinlogSettings
	// Start is the oldest readable position, so the purged GTIDs are those from 1 to Start.NextNumber-1.
	Start, End Position
	// ResolvedTimestamp is that up to which the log has every commit.
	ResolvedTimestamp uint64
}

// Reader reads the log. It caches nothing, and is safe for concurrent use.
type Reader struct {
	kv       *kvclient.Client
	metadata metakv.Store
}

// NewReader returns a Reader.
func NewReader(kv *kvclient.Client, metadata metakv.Store) *Reader {
	return &Reader{kv: kv, metadata: metadata}
}

// GetSettings reads only meta, and fails with ErrDisabled.
func (reader *Reader) GetSettings(ctx context.Context) (*pb.BinlogSettings, error) {
	settings, err := ReadSettings(ctx, reader.metadata)
	if err == nil && settings.KeyspaceId == 0 {
		return nil, ErrDisabled
	}
	return settings.BinlogSettings, err
}

func makeGapError(reason string) error { return fmt.Errorf("%w: %s", ErrGap, reason) }

// openLog returns the current log with a current head.
func (reader *Reader) openLog(ctx context.Context) (*storedLog, error) {
	settings, err := reader.GetSettings(ctx)
	if err != nil {
		return nil, err
	}
	if settings.IsUnreliable {
		return nil, makeGapError(settings.Failure)
	}
	log := &storedLog{kv: reader.kv, settings: settings}
	return log, log.refreshHead(ctx)
}

// GetStatus fails with ErrDisabled, or with ErrGap if the log is unreliable.
func (reader *Reader) GetStatus(ctx context.Context) (Status, error) {
	log, err := reader.openLog(ctx)
	if err != nil {
		return Status{}, err
	}
	return Status{Settings: log.settings, Start: log.getStart(), End: log.getEnd(), ResolvedTimestamp: log.head.ResolvedTimestamp}, nil
}

// ListFiles returns the files that are not purged, oldest first.
func (reader *Reader) ListFiles(ctx context.Context) ([]*pb.BinlogFile, error) {
	log, err := reader.openLog(ctx)
	if err != nil {
		return nil, err
	}
	files, err := log.listFinishedFiles(ctx, 0)
	return append(files, log.head.LastFile), err
}

// FindPositionAt returns the position that separates the commits of the snapshot at timestamp from all later ones.
// It waits until the log has reached timestamp, which the oracle must have issued.
func (reader *Reader) FindPositionAt(ctx context.Context, timestamp uint64) (Position, error) {
	for {
		log, err := reader.openLog(ctx)
		switch {
		case err != nil:
			return Position{}, err
		case log.head.ResolvedTimestamp >= timestamp:
			return log.locateTimestamp(ctx, timestamp)
		case log.settings.Failure != "":
			return Position{}, makeGapError(log.settings.Failure)
		}
		if err := concurrency.Sleep(ctx, reader.kv.GetRuntime(), pollInterval); err != nil {
			return Position{}, err
		}
	}
}
