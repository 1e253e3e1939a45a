package worker

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/block"
	"rangefill/internal/jobs/sortrun"
)

func TestWrongEntryIsNotCommittedWithinAWindow(t *testing.T) {
	makeRows := func(letters string) *block.Rows {
		rows := &block.Rows{}
		for _, letter := range []byte(letters) {
			rows.Keys.Append([]byte{letter})
		}
		return rows
	}
	var writer sortrun.RunWriter
	writer.Reset(nil, nil)
	writer.AddKeys(&makeRows("bdfh").Keys)
	run, digest := writer.Finish()
	// The block passes its own checksum, as after a defect of the encoder.
	defective := bytes.Replace(run, block.Encode(nil, makeRows("bdfh")), block.Encode(nil, makeRows("befh")), 1)
	require.Len(t, defective, len(run))
	_, manifestBytes := sortrun.LocateManifest(0, 1)

	task := claimSubtask(t)
	task.job.Plan.CheckpointRowLimit, task.checkpointStart, task.checkpointInterval = 2, time.Now(), time.Hour
	merge := task.newMerge(nil, discardedOutput{ingestOutput{task}})
	merge.window = window{span: task.subtask.Span, endPartition: 1, expected: digest}
	task.buffers.merger.Reset([]io.Reader{bytes.NewReader(defective[manifestBytes:])})
	require.ErrorIs(t, merge.commitNextEntries(t.Context()), errDefect)
	require.Equal(t, "a", string(task.subtask.NextKey))
}
