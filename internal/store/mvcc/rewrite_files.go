package mvcc

import (
	"math"
	"slices"

	"rangefill/internal/encoding/segment"
	"rangefill/internal/rpc/pb"
)

// RewriteFiles gives a new main file to each segment whose file is named in fileNames or has an outdated
// layout. The rows, timestamps and fences stay the same. The range must be sealed, because a rewrite does
// not notice an ingest.
func (engine *Engine) RewriteFiles(view View, options CollectionOptions, fileNames ...string) (rewrittenCount int, err error) {
	pass := &collection{engine: engine, view: view, options: options, state: view.State}
	for _, part := range listVisibleSegments(view.State, view.State.Range.Span, math.MaxUint64) {
		isSelected := slices.Contains(fileNames, part.File.Name)
		err := engine.useFile(part.File, func(reader *segment.Reader) error {
			isSelected = isSelected || reader.IsOutdated()
			return nil
		})
		if err == nil && isSelected {
			if err = pass.rewriteFile(part); err == nil {
				rewrittenCount++
			}
		}
		if err != nil {
			return rewrittenCount, err
		}
	}
	return rewrittenCount, nil
}

func (pass *collection) rewriteFile(part *pb.Segment) error {
	rewritten := part.CloneVT()
	rewritten.PatchFile = nil
	data, err := pass.engine.encodeSegment(part, pass.options.RunUnit)
	if err == nil {
		err = pass.options.RunUnit(func() (err error) {
			rewritten.File, err = pass.engine.files.WriteSegment(data)
			return err
		})
	}
	if err != nil {
		return err
	}
	return pass.replaceSegment(rewritten)
}

// MeasureFileShare returns the fraction of the blocks' bytes in the main file of part that overlap its span.
func (engine *Engine) MeasureFileShare(part *pb.Segment) (share float64, err error) {
	err = engine.useFile(part.File, func(reader *segment.Reader) error {
		_, usedBytes := reader.MeasureBlocks(reader.FindBlocks(part.Span))
		_, totalBytes := reader.MeasureBlocks(0, reader.GetBlockCount())
		share = float64(usedBytes+1) / float64(totalBytes+1)
		return nil
	})
	return share, err
}
