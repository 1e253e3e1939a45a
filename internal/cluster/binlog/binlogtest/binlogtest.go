// Package binlogtest applies the binlog to a model of a replica, with go-mysql's decoder.
package binlogtest

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/go-mysql-org/go-mysql/replication"
	"github.com/zeebo/xxh3"

	"rangefill/internal/cluster/binlog"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/mysqlevent"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// Rows counts the rows of a table by their text, in which spaces separate the values.
type Rows map[string]int

// Replica requires consecutive GTIDs and offsets, and that each changed row has the values that the log has last given it.
type Replica struct {
	// Position follows the last applied event. Its NextNumber advances at the end of a transaction.
	binlog.Position
	// Tables are indexed by DATABASE.TABLE. Statements that drop or truncate a table remove its rows, and others change nothing.
	Tables     map[string]Rows
	Statements []string
	// OnlyTable, if set, makes the replica skip the rows of other tables.
	OnlyTable string
	// Checksum covers the applied events and their positions.
	Checksum uint64

	parser  *replication.BinlogParser
	cursor  *binlog.Cursor
	unread  binlog.Batch
	isBegun bool
}

// NewReplica returns an empty replica at a position.
func NewReplica(position binlog.Position) *Replica {
	parser := replication.NewBinlogParser()
	parser.SetVerifyChecksum(true)
	if _, err := parser.Parse(mysqlevent.MakeFormatDescription(mysqlevent.UUID{}, time.Time{}, false)); err != nil {
		panic(err)
	}
	return &Replica{Position: position, Tables: map[string]Rows{}, parser: parser}
}

// Connect opens a cursor at the replica's position: by its GTID if isByNumber and no transaction has begun, and otherwise by its offset.
func (replica *Replica) Connect(ctx context.Context, reader *binlog.Reader, isByNumber bool) (err error) {
	if replica.unread = (binlog.Batch{}); isByNumber && !replica.isBegun {
		replica.cursor, err = reader.OpenAtNumber(ctx, replica.NextNumber)
	} else {
		replica.cursor, err = reader.OpenAtOffset(ctx, replica.FileIndex, replica.Offset)
	}
	return err
}

// ApplyUntil applies the transactions before nextNumber. It returns an error of the cursor, or an *InconsistencyError.
func (replica *Replica) ApplyUntil(ctx context.Context, nextNumber uint64) (err error) {
	for replica.NextNumber < nextNumber {
		if len(replica.unread.Events) == 0 {
			if replica.unread, err = replica.cursor.Read(ctx, time.Second); err != nil {
				return err
			}
			mysqlevent.Seal(replica.unread.Events, uint32(replica.unread.Offset))
			continue
		}
		if err := replica.applyNextEvent(); err != nil {
			return &InconsistencyError{replica.Position, err}
		}
	}
	return nil
}

// InconsistencyError means that the log has an event that cannot follow the earlier ones.
type InconsistencyError struct {
	Position binlog.Position
	Cause    error
}

func (err *InconsistencyError) Error() string {
	return fmt.Sprintf("the binlog is inconsistent at %+v: %v", err.Position, err.Cause)
}

func (replica *Replica) applyNextEvent() error {
	batch := &replica.unread
	isNewFile := batch.FileIndex > replica.FileIndex && batch.Offset == uint64(mysqlevent.FileHeaderBytes) && !replica.isBegun
	if !isNewFile && (batch.FileIndex != replica.FileIndex || batch.Offset != replica.Offset) {
		return fmt.Errorf("the next event has file_index=%d, offset=%d", batch.FileIndex, batch.Offset)
	}
	var data []byte
	data, batch.Events = mysqlevent.CutEvent(batch.Events)
	batch.Offset += uint64(len(data))
	replica.FileIndex, replica.Offset, replica.Checksum = batch.FileIndex, batch.Offset, xxh3.HashSeed(data, replica.Checksum+uint64(batch.FileIndex))
	parsed, err := replica.parser.Parse(bytes.Clone(data))
	if err != nil {
		return err
	}
	if gtid, isGTID := parsed.Event.(*replication.GTIDEvent); isGTID == replica.isBegun || isGTID && uint64(gtid.GNO) != replica.NextNumber {
		return fmt.Errorf("unexpected event: %+v", parsed.Event)
	}
	switch event := parsed.Event.(type) {
	case *replication.GTIDEvent:
		replica.isBegun = true
	case *replication.RowsEvent:
		return replica.applyRows(parsed.Header.EventType, event)
	case *replication.XIDEvent:
		replica.isBegun, replica.NextNumber = false, replica.NextNumber+1
	case *replication.QueryEvent:
		if text := string(event.Query); text != "BEGIN" {
			replica.isBegun, replica.NextNumber, replica.Statements = false, replica.NextNumber+1, append(replica.Statements, text)
			if match := removalPattern.FindStringSubmatch(text); match != nil {
				delete(replica.Tables, string(event.Schema)+"."+match[1])
			}
		}
	}
	return nil
}

var removalPattern = regexp.MustCompile("^(?:DROP TABLE IF EXISTS|TRUNCATE TABLE) `(.*)`$")

func (replica *Replica) applyRows(eventType replication.EventType, event *replication.RowsEvent) error {
	name, tables := string(event.Table.Schema)+"."+string(event.Table.Table), replica.Tables
	if replica.OnlyTable != "" && name != replica.OnlyTable {
		return nil
	}
	if tables[name] == nil {
		tables[name] = Rows{}
	}
	for index, values := range event.Rows {
		rows, text := tables[name], strings.TrimSuffix(fmt.Sprintln(values...), "\n")
		if eventType == replication.WRITE_ROWS_EVENTv2 || eventType == replication.UPDATE_ROWS_EVENTv2 && index%2 == 1 {
			rows[text]++
		} else if rows[text]--; rows[text] < 0 {
			return fmt.Errorf("table %s lacks the changed row %.200s", name, text)
		} else if rows[text] == 0 {
			delete(rows, text)
		}
	}
	return nil
}

// ReadPairs returns the stored rows of a table. It reads no index, so it ignores forced commits.
func ReadPairs(ctx context.Context, kv *kvclient.Client, keyspaceID uint32, timestamp uint64) (pairs []*pb.KeyValue, err error) {
	for span := keys.MakeKeyspaceSpan(keyspaceID); !span.IsEmpty() && err == nil; {
		var page []*pb.KeyValue
		page, span, err = kv.ScanPage(ctx, &pb.ScanRequest{Timestamp: timestamp, Span: span, ForcedListTimestamp: math.MaxUint64})
		pairs = append(pairs, page...)
	}
	return pairs, err
}

// ReadRows returns a snapshot of a table in the form that a Replica has.
func ReadRows(ctx context.Context, kv *kvclient.Client, definition *pb.Table, timestamp uint64) (Rows, error) {
	pairs, err := ReadPairs(ctx, kv, definition.KeyspaceId, timestamp)
	if err != nil {
		return nil, err
	}
	table, err := mysqlevent.NewTable(definition)
	if err != nil || len(pairs) == 0 {
		return Rows{}, err
	}
	changes := make([]mysqlevent.RowChange, len(pairs))
	for index, pair := range pairs {
		changes[index] = mysqlevent.RowChange{Table: table, Key: pair.Key, After: append([]byte{}, pair.Value...)}
	}
	replica := NewReplica(binlog.Position{NextNumber: 1})
	var events bytes.Buffer
	if err := new(mysqlevent.Encoder).WriteTransaction(&events, mysqlevent.Header{Number: 1}, slices.Values(changes)); err != nil {
		return nil, err
	}
	replica.unread.Events = events.Bytes()
	for mysqlevent.Seal(replica.unread.Events, 0); len(replica.unread.Events) > 0 && err == nil; {
		err = replica.applyNextEvent()
	}
	return replica.Tables[definition.Database+"."+definition.Name], err
}
