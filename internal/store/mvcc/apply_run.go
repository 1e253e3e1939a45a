package mvcc

import "github.com/cockroachdb/pebble/v2"

// BeginRun makes the calls of Apply on batch share one iterator, and with it the open files of each level,
// until endRun. Nothing else may write their range meanwhile.
func (engine *Engine) BeginRun(batch *pebble.Batch) (endRun func()) {
	cursor, err := openKeyCursor(batch)
	if err != nil {
		// Apply reports the failure.
		return func() {}
	}
	engine.runCursors.Store(batch, cursor)
	return func() {
		engine.runCursors.Delete(batch)
		_ = cursor.close()
	}
}

func (engine *Engine) getApplyCursor(batch *pebble.Batch) (_ *keyCursor, finishCursor func(*keyCursor) error, _ error) {
	shared, isShared := engine.runCursors.Load(batch)
	if !isShared {
		cursor, err := openKeyCursor(batch)
		return cursor, (*keyCursor).close, err
	}
	cursor := shared.(*keyCursor)
	cursor.refreshBatchView()
	return cursor, func(cursor *keyCursor) error {
		cursor.merger.close()
		cursor.merger = recordMerger{reader: cursor.merger.reader}
		return cursor.err
	}, nil
}
