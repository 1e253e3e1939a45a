package kvclient

import (
	"bytes"
	"context"

	"rangefill/internal/rpc/pb"
)

// BlockPage is the rows of a prefix of a span.
type BlockPage struct {
	// Chunks ascend, and each has a row. They are valid until ReleaseChunk.
	Chunks              []*pb.ScanChunk
	RowCount, SizeBytes int
	// EndKey is the end of the prefix.
	EndKey []byte
}

// ReadBlockPage is a ScanBlocks that also ends with the chunk that reaches limitBytes. Since no stream outlasts the call,
// a slow consumer holds nothing in the stores. A failure after some progress only ends the page.
func (client *Client) ReadBlockPage(ctx context.Context, options ScanOptions, limitBytes int) (page BlockPage, err error) {
	page.EndKey, err = client.ScanBlocks(ctx, options, func(chunk *pb.ScanChunk) error {
		if chunk.RowCount > 0 {
			page.RowCount, page.SizeBytes = page.RowCount+int(chunk.RowCount), page.SizeBytes+getChunkBytes(chunk)
			page.Chunks, chunk.Blocks = append(page.Chunks, &pb.ScanChunk{Blocks: chunk.Blocks, RowCount: chunk.RowCount}), nil
		}
		if page.SizeBytes >= limitBytes {
			return ErrStopScan
		}
		return nil
	})
	if !bytes.Equal(page.EndKey, options.Span.StartKey) {
		return page, nil
	}
	return page, err
}

// ReleaseChunk lets another scan reuse the memory of a chunk of a BlockPage. The call is optional.
func ReleaseChunk(chunk *pb.ScanChunk) { releaseBlocks(chunk) }
