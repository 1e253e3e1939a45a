package queue

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

const (
	modelSubtaskCount    = 80
	modelSlotCount       = 4
	modelSubtaskRowCount = 1000
)

// buildModel is a build whose subtasks run in waves of modelSlotCount, with one checkpoint each.
type buildModel struct {
	scanDuration, readDuration, ingestDuration time.Duration
	rowLimit                                   uint64
	indexSizeRatio, writeSeconds               float32
	// The build is paused for pauseDuration after its fifth wave.
	pauseDuration time.Duration
}

// getStatusAt returns the status after elapsed, and the time that really remains.
func (model buildModel) getStatusAt(elapsed time.Duration) (*JobStatus, time.Duration) {
	startTime := time.Unix(1_000_000, 0)
	now, waveEnd := startTime.Add(elapsed), startTime
	job := &Job{Record: &pb.Job{
		State: pb.JobState_JOB_STATE_RUNNING, Step: pb.JobStep_JOB_STEP_BACKFILL, Indexes: []*pb.Index{{}}, Counters: &pb.JobCounters{},
		Plan: &pb.JobPlan{EstimatedRowCount: modelSubtaskCount * modelSubtaskRowCount, IndexSizeRatio: cmp.Or(model.indexSizeRatio, 0.7)}, SubtaskCount: 2 * modelSubtaskCount,
	}}
	// The runs are half as large as planned.
	job.Record.Plan.EstimatedWriteSeconds, job.Record.Plan.EstimatedRunBytes = 2*model.writeSeconds, 2*job.Record.Plan.EstimatedRowCount
	for index := range 2 * modelSubtaskCount {
		record := &pb.Subtask{Span: &pb.Span{StartKey: []byte{1}, EndKey: []byte{2}}, NextKey: []byte{1}}
		duration, readDuration, counters := model.scanDuration, model.readDuration, &pb.JobCounters{ScannedRowCount: modelSubtaskRowCount}
		if index >= modelSubtaskCount {
			record.Kind = pb.SubtaskKind_SUBTASK_KIND_INGEST
			duration, readDuration, counters = model.ingestDuration, 0, &pb.JobCounters{IngestedEntryCount: modelSubtaskRowCount}
		}
		if index == 5*modelSlotCount && model.pauseDuration > 0 {
			waveEnd = waveEnd.Add(model.pauseDuration)
			AddJobEvent(job.Record, waveEnd, resumeEventKind, "resumed")
		}
		if index%modelSlotCount == 0 {
			waveEnd = waveEnd.Add(duration)
		}
		if record.Counters = (&pb.JobCounters{}); !waveEnd.After(now) {
			record.NextKey, record.Counters = record.Span.EndKey, counters
			record.LastCheckpointRowCount, record.LastRunBytes = modelSubtaskRowCount, modelSubtaskRowCount
			record.StartUnixMicroseconds, record.LastCheckpointUnixMicroseconds = waveEnd.Add(-duration).UnixMicro(), waveEnd.UnixMicro()
			record.LastCheckpointMicroseconds, record.LastReadMicroseconds = uint64(duration.Microseconds()), uint64(readDuration.Microseconds())
		}
		var subtask Subtask
		subtask.setRecord(record, 0)
		job.subtasks = append(job.subtasks, subtask)
	}
	return job.makeStatus(statusEnvironment{now: now, rowLimit: model.rowLimit, workerCount: 1}), waveEnd.Sub(now)
}

func TestForecastOfASteadyBuildIsWithinTwentyPercent(t *testing.T) {
	for name, model := range map[string]buildModel{
		"narrow rows":   {scanDuration: time.Second, readDuration: 500 * time.Millisecond, ingestDuration: 650 * time.Millisecond},
		"slow disks":    {scanDuration: 200 * time.Millisecond, readDuration: 150 * time.Millisecond, ingestDuration: time.Second, writeSeconds: modelSubtaskCount / modelSlotCount},
		"fast disks":    {scanDuration: 200 * time.Millisecond, readDuration: 100 * time.Millisecond, ingestDuration: 110 * time.Millisecond, writeSeconds: 0.1},
		"wide rows":     {scanDuration: 10 * time.Second, readDuration: 9250 * time.Millisecond, ingestDuration: time.Second},
		"repeated text": {scanDuration: time.Second, readDuration: 400 * time.Millisecond, ingestDuration: 450 * time.Millisecond, indexSizeRatio: 0.4},
		"row limit":     {scanDuration: 2 * time.Second, readDuration: 1990 * time.Millisecond, ingestDuration: 2 * time.Second, rowLimit: 2000},
		"paused once":   {scanDuration: time.Second, readDuration: 400 * time.Millisecond, ingestDuration: 750 * time.Millisecond, pauseDuration: 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			for elapsed := time.Duration(0); ; elapsed += 130 * time.Millisecond {
				status, remaining := model.getStatusAt(elapsed)
				if remaining < model.ingestDuration {
					break
				}
				if status.Progress >= 0.25 {
					require.InEpsilon(t, remaining.Seconds(), status.ETASeconds, 0.2, "elapsed=%s", elapsed)
				}
			}
		})
	}
}

func TestForecastFollowsALoweredRowLimitAtOnce(t *testing.T) {
	status, _ := buildModel{scanDuration: time.Second, ingestDuration: time.Second, rowLimit: 100}.getStatusAt(10 * time.Second)
	require.InEpsilon(t, 4000, status.RowsPerSecond, 0.01)
	require.InEpsilon(t, 1200, status.ETASeconds, 0.01)
	require.InDelta(t, 0.25, status.Progress, 0.001)
}

func TestRateIncludesTheClaimsWithoutACheckpoint(t *testing.T) {
	startTime := time.Unix(1_000_000, 0)
	job := &Job{Record: &pb.Job{SubtaskCount: modelSlotCount}, subtasks: make([]Subtask, modelSlotCount)}
	for index := range job.subtasks {
		record := &pb.Subtask{Span: &pb.Span{StartKey: []byte{1}, EndKey: []byte{2}}, NextKey: []byte{1}, Counters: &pb.JobCounters{}}
		AddSubtaskEvent(record, startTime, ClaimEventKind, "claimed")
		job.subtasks[index].setRecord(record, 0)
		job.subtasks[index].FencingToken = 1
	}
	first := job.subtasks[0].Record
	first.Counters.ScannedRowCount, first.LastCheckpointRowCount, first.LastCheckpointMicroseconds = 1000, 1000, 1e6
	first.StartUnixMicroseconds, first.LastCheckpointUnixMicroseconds = startTime.UnixMicro(), startTime.UnixMicro()+1e6
	scan := job.measurePhase(pb.SubtaskKind_SUBTASK_KIND_SCAN, 1, time.Unix(0, 0), startTime.Add(1500*time.Millisecond))
	require.InEpsilon(t, modelSlotCount*1000, scan.rowCount/scan.seconds, 0.01)
}
