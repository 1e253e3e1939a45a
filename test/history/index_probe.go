package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

const (
	probeInterval    = 100 * time.Millisecond
	jobPollInterval  = 50 * time.Millisecond
	maxSampleCount   = 64
	probeRandomState = 1 << 32
)

// IndexProbe describes the queries that exercise one index.
type IndexProbe struct {
	Name string
	// Expression is the first key part, such as customer_id.
	Expression string
	// Columns is the select list. If the index covers it, a stale entry shows in the result.
	Columns string
}

// sample is a value that a row in a window has, or once had.
type sample struct {
	windowStart int64
	value       string
}

type indexProber struct {
	IndexProbe
	*client
	samples []sample
}

// ProbeIndex starts clients that query through the index, which need not exist yet.
// They end with the recording, or earlier if stop is called.
func (recorder *Recorder) ProbeIndex(probe IndexProbe) (stop func()) {
	probeContext, stop := context.WithCancel(recorder.clientContext)
	prober := &indexProber{IndexProbe: probe, client: newClient(recorder, rand.New(rand.NewPCG(recorder.config.Seed, probeRandomState)))}
	recorder.startClient(probeContext, probeInterval, false, prober.runProbe)
	recorder.clients.Go(func() {
		for isPublic := false; !isPublic && sleep(probeContext, jobPollInterval) == nil; {
			ctx, cancel := context.WithTimeout(probeContext, time.Second)
			call := recorder.GetElapsedTime()
			var err error
			if isPublic, err = recorder.config.IsIndexPublic(ctx, probe.Name); err == nil && !isPublic {
				recorder.RecordIndexEvent(IndexNotYetPublic, probe.Name, call, "")
			}
			cancel()
		}
	})
	return stop
}

// RecordIndexEvent records an observation whose request was sent at call and has just been answered.
func (recorder *Recorder) RecordIndexEvent(kind IndexEventKind, index string, call time.Duration, detail string) {
	event := IndexEvent{Interval: Interval{call, recorder.GetElapsedTime()}, Kind: kind, Index: index, Detail: detail}
	recorder.updateHistory(func(history *History) { history.IndexEvents = append(history.IndexEvents, event) })
}

// drawSample adds the current value of a row to the samples, and returns a current or former one.
func (prober *indexProber) drawSample(ctx context.Context, session *Session) (sample, error) {
	rowID := prober.drawRowID(0, windowSize)
	rows, err := session.Query(ctx, "SELECT "+prober.Expression+" FROM "+Table+" WHERE id = ?", rowID)
	if err != nil {
		return sample{}, err
	}
	if len(rows) == 0 {
		return prober.drawSample(ctx, session)
	}
	current := sample{windowStart: rowID - (rowID-prober.recorder.firstRowID)%prober.recorder.getWindowStride(), value: rows[0][0]}
	prober.samples = append(prober.samples[max(len(prober.samples)-maxSampleCount, 0):], current)
	if prober.random.IntN(2) == 0 {
		return current, nil
	}
	return prober.samples[prober.random.IntN(len(prober.samples))], nil
}

// runProbe records an SQL error of compareQueries. Its other errors are those of a closed connection.
func (prober *indexProber) runProbe(ctx context.Context, session *Session) error {
	call := prober.recorder.GetElapsedTime()
	err := prober.compareQueries(ctx, session)
	if number := GetErrorNumber(err); number != 0 {
		probeError := ProbeError{Interval: Interval{call, prober.recorder.GetElapsedTime()}, Index: prober.Name, Number: number, Message: err.Error()}
		prober.recorder.updateHistory(func(history *History) { history.ProbeErrors = append(history.ProbeErrors, probeError) })
	}
	return err
}

// compareQueries runs one query under each hint in one snapshot, and looks for the index in its
// plan and in SHOW INDEX. The id condition keeps the unhinted query from scanning the whole table.
func (prober *indexProber) compareQueries(ctx context.Context, session *Session) error {
	recorder := prober.recorder
	comparison := QueryComparison{Interval: Interval{Call: recorder.GetElapsedTime()}, Results: map[string][]string{}}
	if _, err := session.Execute(ctx, "BEGIN"); err != nil {
		return err
	}
	sample, err := prober.drawSample(ctx, session)
	if err != nil {
		return err
	}
	formatQuery := func(hint string) string {
		return fmt.Sprintf("SELECT %s FROM %s %s WHERE %s = ? AND id >= %d AND id < %d",
			prober.Columns, Table, hint, prober.Expression, sample.windowStart, sample.windowStart+windowSize)
	}
	// The delay lets the snapshot become older than the index.
	if prober.random.IntN(5) == 0 {
		_ = sleep(ctx, time.Duration(prober.random.Int64N(int64(800*time.Millisecond))))
	}
	for _, hint := range []string{"FORCE INDEX (`PRIMARY`)", "", "FORCE INDEX (" + prober.Name + ")", "IGNORE INDEX (" + prober.Name + ")"} {
		lines, err := session.QueryLines(ctx, formatQuery(hint), sample.value)
		if strings.Contains(hint, prober.Name) && GetErrorNumber(err) == UnknownIndexErrorNumber {
			break
		}
		if err != nil {
			return err
		}
		if strings.Contains(hint, prober.Name) {
			recorder.RecordIndexEvent(IndexExposed, prober.Name, comparison.Call, hint)
		}
		slices.Sort(lines)
		comparison.Results[hint] = lines
	}
	comparison.Query, comparison.Return = formatQuery("")+" with "+sample.value, recorder.GetElapsedTime()
	recorder.updateHistory(func(history *History) { history.Comparisons = append(history.Comparisons, comparison) })
	if _, err := session.Execute(ctx, "ROLLBACK"); err != nil {
		return err
	}
	if err := prober.recordIfNamed(ctx, session, "EXPLAIN PLAN SELECT id FROM "+Table+" WHERE "+prober.Expression+" = ?", sample.value); err != nil {
		return err
	}
	return prober.recordIfNamed(ctx, session, "SHOW INDEX FROM "+Table)
}

func (prober *indexProber) recordIfNamed(ctx context.Context, session *Session, query string, arguments ...any) error {
	call := prober.recorder.GetElapsedTime()
	lines, err := session.QueryLines(ctx, query, arguments...)
	if strings.Contains(strings.Join(lines, "\n"), prober.Name) {
		prober.recorder.RecordIndexEvent(IndexExposed, prober.Name, call, query)
	}
	return err
}
