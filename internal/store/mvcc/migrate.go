package mvcc

import (
	"math"

	"rangefill/internal/segment"
)

// MigrateSegments rewrites the range's wide files of format version 2 in the current layout. Their rows,
// timestamps and fences stay the same. The range must be sealed, because a rewrite does not notice an ingest.
func (engine *Engine) MigrateSegments(view View, options CollectionOptions) (migratedCount int, err error) {
	pass := &collection{engine: engine, view: view, options: options, state: view.State}
	for _, part := range listVisibleSegments(view.State, view.State.Range.Span, math.MaxUint64) {
		var isOutdated bool
		err := engine.useFile(part.File, func(reader *segment.Reader) error {
			isOutdated = reader.IsOutdated()
			return nil
		})
		if err != nil {
			return migratedCount, err
		}
		if !isOutdated {
			continue
		}
		migrated := part.CloneVT()
		data, err := engine.encodeSegment(part, options.RunUnit)
		if err == nil {
			err = options.RunUnit(func() (err error) {
				migrated.File, err = engine.files.WriteSegment(data)
				return err
			})
		}
		if err == nil {
			err = pass.replaceSegment(migrated)
		}
		if err != nil {
			return migratedCount, err
		}
		migratedCount++
	}
	return migratedCount, nil
}
