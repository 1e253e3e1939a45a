package csvinput

import (
	"bytes"
	"context"

	"rangefill/internal/rpc/pb"
)

const (
	// The reader of a part of an unseekable file decodes all earlier parts again. Such files are therefore divided only
	// while they have fewer than maxStreamPartCount parts together, and into at most maxPartsPerStream.
	maxStreamPartCount = 16
	maxPartsPerStream  = 8
)

// Piece is a byte range of a file.
type Piece struct{ FileIndex, StartOffset, EndOffset int64 }

// GetSizeBytes returns the stored size of all files.
func (input *Input) GetSizeBytes() (sizeBytes int64) {
	for _, file := range input.Files {
		sizeBytes += file.SizeBytes
	}
	return sizeBytes
}

// ListPieces divides the files that exceed pieceBytes.
func (input *Input) ListPieces(pieceBytes int64) (pieces []Piece) {
	for fileIndex, file := range input.Files {
		for offset := int64(0); offset < file.SizeBytes && file.SizeBytes > pieceBytes; offset += pieceBytes {
			pieces = append(pieces, Piece{int64(fileIndex), offset, min(offset+pieceBytes, file.SizeBytes)})
		}
	}
	return pieces
}

// SurveyPiece counts the quotes and lines of a piece. A file without a valid layout, which the conversion reports, has none.
// No request reaches beyond lastPiece.
func (reader *Reader) SurveyPiece(ctx context.Context, piece, lastPiece Piece) (*pb.PieceSurvey, error) {
	survey := &pb.PieceSurvey{}
	layout, err := reader.getLayout(ctx, piece.FileIndex)
	switch {
	case isInputError(err):
		return survey, nil
	case err != nil:
		return nil, err
	case !layout.isSeekable:
		return &pb.PieceSurvey{EstimatedOffset: uint64(float64(piece.StartOffset) * layout.expansionRatio)}, nil
	case piece.StartOffset == 0:
		survey.LineCount = uint64(layout.firstRow.LineCount)
	}
	// A title may have an unbalanced quote.
	if err := reader.seekPosition(ctx, Position{FileIndex: piece.FileIndex, Offset: max(piece.StartOffset, layout.firstRow.Offset)}); err != nil {
		return nil, err
	}
	if piece.FileIndex == lastPiece.FileIndex {
		reader.text.source.expectedEnd = lastPiece.EndOffset + layout.markBytes
	}
	for reader.position.Offset < piece.EndOffset && !reader.isTextEnded {
		if err := reader.fillBuffer(ctx, piece.EndOffset); err != nil {
			return nil, err
		}
		layout.surveyText(survey, reader.unread, reader.position.Offset)
		reader.position.Offset, reader.unread = reader.position.Offset+int64(len(reader.unread)), nil
	}
	return survey, nil
}

// surveyText adds the next bytes of a piece, which start at offset.
func (layout *layout) surveyText(survey *pb.PieceSurvey, data []byte, offset int64) {
	isEscaped := layout.Backslash == backslashEscape
	hasQuotes := !isEscaped && !layout.HasNoQuotes && bytes.IndexByte(data, '"') >= 0
	getStart := func() **pb.LineStart {
		if survey.HasOddQuoteCount {
			return &survey.OddStart
		}
		return &survey.EvenStart
	}
	for len(data) > 0 {
		length := len(data)
		if *getStart() == nil || hasQuotes && (survey.EvenStart == nil || survey.OddStart == nil) {
			if lineBreak := bytes.IndexByte(data, '\n'); lineBreak >= 0 {
				length = lineBreak + 1
			}
		}
		text := data[:length]
		data, offset, survey.LineCount = data[length:], offset+int64(length), survey.LineCount+uint64(countLines(text))
		if hasQuotes && bytes.Count(text, []byte{'"'})%2 == 1 {
			survey.HasOddQuoteCount = !survey.HasOddQuoteCount
		}
		if *getStart() != nil || text[length-1] != '\n' {
			continue
		}
		// Backslashes at the start of text may continue a sequence of unknown length.
		if !isEscaped || len(bytes.TrimLeft(text, `\`)) > 1 && findEscapedRecordEnd(text) == length {
			*getStart() = &pb.LineStart{Offset: uint64(offset), LineCount: survey.LineCount}
		}
	}
}

// Boundary is a position at which the input can be divided.
type Boundary struct {
	Position
	// PrecedingBytes is about the stored size of all input before it.
	PrecedingBytes int64
}

// FindBoundaries takes the surveys of ListPieces(pieceBytes). It returns the start and the end of the input, and
// between them the known boundaries that are at least half a piece apart. They have no GeneratedRowCount.
func (input *Input) FindBoundaries(pieceBytes int64, surveys []*pb.PieceSurvey) []Boundary {
	boundaries, pieces := []Boundary{{}}, input.ListPieces(pieceBytes)
	addBoundary := func(position Position, precedingBytes, minDistance int64) {
		if precedingBytes-boundaries[len(boundaries)-1].PrecedingBytes >= minDistance {
			boundaries = append(boundaries, Boundary{position, precedingBytes})
		}
	}
	minDistance, minStreamDistance := (pieceBytes+1)/2, input.GetSizeBytes()/maxStreamPartCount
	var precedingBytes int64
	for index, file := range input.Files {
		fileIndex, lineCount, isInQuotes := int64(index), uint64(0), false
		addBoundary(Position{FileIndex: fileIndex}, precedingBytes, minDistance)
		for ; len(pieces) > 0 && pieces[0].FileIndex == fileIndex; pieces, surveys = pieces[1:], surveys[1:] {
			survey, start := surveys[0], surveys[0].EvenStart
			if isInQuotes {
				start = survey.OddStart
			}
			if start != nil {
				addBoundary(Position{FileIndex: fileIndex, Offset: int64(start.Offset), LineCount: int64(lineCount + start.LineCount)}, precedingBytes+int64(start.Offset), minDistance)
			} else if survey.EstimatedOffset > 0 {
				addBoundary(Position{FileIndex: fileIndex, Offset: int64(survey.EstimatedOffset)}, precedingBytes+pieces[0].StartOffset,
					max(minStreamDistance, file.SizeBytes/maxPartsPerStream))
			}
			lineCount, isInQuotes = lineCount+survey.LineCount, isInQuotes != survey.HasOddQuoteCount
		}
		precedingBytes += file.SizeBytes
	}
	return append(boundaries, Boundary{input.GetEnd(), precedingBytes})
}
