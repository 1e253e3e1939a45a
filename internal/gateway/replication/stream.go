// Package replication sends the cluster's binlog to a client as a MySQL source does. It knows no sessions and no accounts.
//
// Invariants:
//   - A client receives every transaction after its position, or error 1236. After any other error it may reconnect.
//   - A stream holds nothing in the cluster, and one batch in memory, so a slow client delays nobody.
package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"rangefill/internal/cluster/binlog"
	"rangefill/internal/cluster/mysqlevent"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/gtid"
	"rangefill/internal/sqlengine/sqlerror"
)

const (
	fileNamePrefix = "binlog."
	// maxIdleDuration bounds the time between two calls of Sink.FlushEvents.
	maxIdleDuration = 500 * time.Millisecond
)

// Request is a COM_BINLOG_DUMP or a COM_BINLOG_DUMP_GTID.
type Request struct {
	// FileName is empty for the oldest file. It and Position are ignored with UsesGTIDs.
	FileName string
	Position uint64
	// EncodedGTIDs are the transactions that the client has.
	EncodedGTIDs []byte
	UsesGTIDs    bool
	// StopsAtEnd ends the stream at the end of the log, once that has all commits up to EndTimestamp.
	StopsAtEnd   bool
	EndTimestamp uint64
	// ExpectsChecksum is false if the client assumes no checksum until it has read a format description.
	ExpectsChecksum bool
	// HeartbeatPeriod is 0 for no heartbeats.
	HeartbeatPeriod time.Duration
	// CheckAccess follows each read of the log. Its error ends the stream before the events of that read.
	CheckAccess func() error
}

// Sink is the connection of a client.
type Sink interface {
	// WriteEvent buffers a copy of event.
	WriteEvent(event []byte)
	// FlushEvents is also called periodically while there are no events. Its error ends the stream.
	FlushEvents() error
}

type stream struct {
	Request
	reader *binlog.Reader
	sink   Sink
	source mysqlevent.UUID
	// knownGTIDs are not sent. isSkipping is set within such a transaction.
	knownGTIDs gtid.Numbers
	isSkipping bool
	// fileIndex is that of the last rotation, and position is where the client believes the next event to start.
	fileIndex, position uint32
	lastEventTime       time.Time
}

// SendEvents returns nil only for a request that StopsAtEnd.
func SendEvents(ctx context.Context, reader *binlog.Reader, request Request, sink Sink) error {
	err := (&stream{Request: request, reader: reader, sink: sink}).sendEvents(ctx)
	if slices.ContainsFunc([]error{binlog.ErrDisabled, binlog.ErrPurged, binlog.ErrInvalidPosition, binlog.ErrGap}, func(final error) bool { return errors.Is(err, final) }) {
		return sqlerror.FatalBinlogError.New("%v", err)
	}
	return err
}

func (stream *stream) sendEvents(ctx context.Context) error {
	if stream.StopsAtEnd {
		// The cursor reports a final error after the events that precede it.
		_, _ = stream.reader.FindPositionAt(ctx, stream.EndTimestamp)
	}
	cursor, err := stream.openCursor(ctx)
	if err != nil {
		return err
	}
	fileIndex, offset := cursor.GetPosition()
	if offset == uint64(mysqlevent.FileHeaderBytes) {
		// A cursor is never within the header of a file.
		offset = stream.Position
	}
	// The first read validates the position, so nothing is sent before it.
	batch, err := cursor.Read(ctx, 0)
	if err == nil {
		err = stream.startFile(ctx, fileIndex, uint32(offset))
	}
	for ; err == nil; batch, err = cursor.Read(ctx, stream.getReadTimeout()) {
		if err = stream.CheckAccess(); err == nil && batch.FileIndex != stream.fileIndex {
			err = stream.startFile(ctx, batch.FileIndex, mysqlevent.FirstPosition)
		}
		if err != nil || len(batch.Events) == 0 && stream.StopsAtEnd {
			return err
		}
		stream.sendBatch(batch)
		if err := stream.sink.FlushEvents(); err != nil {
			return err
		}
	}
	return err
}

func (stream *stream) getReadTimeout() time.Duration {
	if stream.StopsAtEnd {
		return 0
	}
	return min(cmp.Or(stream.HeartbeatPeriod, maxIdleDuration), maxIdleDuration)
}

func (stream *stream) openCursor(ctx context.Context) (*binlog.Cursor, error) {
	status, err := stream.reader.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	stream.source = mysqlevent.UUID(status.Settings.SourceUuid)
	if stream.UsesGTIDs {
		set, err := gtid.DecodeSet(stream.EncodedGTIDs)
		if err != nil {
			return nil, sqlerror.MalformedPacket.New("%v", err)
		}
		source := gtid.Source{UUID: stream.source}
		stream.knownGTIDs = set[source]
		if unknown := (gtid.Set{source: stream.knownGTIDs}).Subtract(gtid.MakePrefix(stream.source, status.End.NextNumber-1)); len(unknown) > 0 {
			return nil, fmt.Errorf("%w: the replica has %.100s, which the source lacks", binlog.ErrInvalidPosition, unknown)
		}
		stream.Position = mysqlevent.FirstPosition
		return stream.reader.OpenAtNumber(ctx, stream.knownGTIDs.FindFirstMissing())
	}
	fileIndex, err := strconv.ParseUint(strings.TrimPrefix(stream.FileName, fileNamePrefix), 10, 32)
	if stream.FileName == "" {
		fileIndex = uint64(status.Start.FileIndex)
	} else if err != nil || binlog.FormatFileName(uint32(fileIndex)) != stream.FileName {
		return nil, fmt.Errorf("%w: file_name=%q (expected one of SHOW BINARY LOGS)", binlog.ErrInvalidPosition, stream.FileName)
	}
	return stream.reader.OpenAtOffset(ctx, uint32(fileIndex), stream.Position)
}

// startFile announces a position, and sends the part of the file's header that follows it.
func (stream *stream) startFile(ctx context.Context, fileIndex, position uint32) error {
	now := time.Now()
	events := [][]byte{
		mysqlevent.MakeRotation(stream.source, binlog.FormatFileName(fileIndex), position, stream.ExpectsChecksum),
		mysqlevent.MakeFormatDescription(stream.source, now, position > mysqlevent.FirstPosition),
	}
	if position < mysqlevent.FileHeaderBytes {
		files, err := stream.reader.ListFiles(ctx)
		index := slices.IndexFunc(files, func(file *pb.BinlogFile) bool { return file.FileIndex == fileIndex })
		if err != nil || index < 0 {
			return cmp.Or(err, fmt.Errorf("%w: file_index=%d", binlog.ErrPurged, fileIndex))
		}
		isBoundary, header := position == mysqlevent.FirstPosition, mysqlevent.MakePreviousGTIDs(stream.source, now, files[index].FirstTransactionNumber)
		var event []byte
		for len(header) > 0 {
			isBoundary = isBoundary || position == mysqlevent.FileHeaderBytes-uint32(len(header))
			if event, header = mysqlevent.CutEvent(header); isBoundary {
				events = append(events, event)
			}
		}
		if !isBoundary {
			return fmt.Errorf("%w: no event starts at position=%d", binlog.ErrInvalidPosition, position)
		}
	}
	for _, event := range events {
		stream.sink.WriteEvent(event)
	}
	stream.fileIndex, stream.position, stream.ExpectsChecksum, stream.lastEventTime = fileIndex, max(position, mysqlevent.FileHeaderBytes), true, now
	return nil
}

// sendBatch takes a batch of the announced file.
func (stream *stream) sendBatch(batch binlog.Batch) {
	position, oldPosition := uint32(batch.Offset), stream.position
	mysqlevent.Seal(batch.Events, position)
	var event []byte
	for events := batch.Events; len(events) > 0; position += uint32(len(event)) {
		event, events = mysqlevent.CutEvent(events)
		if number := mysqlevent.ReadNumber(event); number != 0 {
			stream.isSkipping = stream.knownGTIDs.Contains(number)
		}
		if stream.isSkipping {
			continue
		}
		if stream.position != position {
			stream.sendHeartbeat(position)
		}
		stream.sink.WriteEvent(event)
		stream.position = position + uint32(len(event))
	}
	if stream.position != oldPosition {
		stream.lastEventTime = time.Now()
	} else if stream.HeartbeatPeriod > 0 && time.Since(stream.lastEventTime) >= stream.HeartbeatPeriod {
		stream.sendHeartbeat(max(position, stream.position))
	}
}

// sendHeartbeat also moves the client's position past the transactions that were skipped.
func (stream *stream) sendHeartbeat(position uint32) {
	stream.sink.WriteEvent(mysqlevent.MakeHeartbeat(stream.source, binlog.FormatFileName(stream.fileIndex), position))
	stream.position, stream.lastEventTime = position, time.Now()
}
