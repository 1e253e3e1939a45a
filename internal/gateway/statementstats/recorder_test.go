package statementstats

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlparse"
)

func makeExecution(t testing.TB, text string, latency time.Duration) *Execution {
	statement, _, err := sqlparse.Parse(t.Context(), text, ast.ParserOptions{})
	require.NoError(t, err)
	execution := &Execution{Statement: statement, Account: Account{"app", "%"}, Database: "shop", EndTime: time.Now(), Latency: latency, RowsExamined: 1, RowsReturned: 1}
	execution.AddKeyRead(KeyRead{Table: &pb.Table{Database: "shop", Name: "t"}, Index: &pb.Index{Name: "PRIMARY"}})
	return execution
}

func TestConcurrentExecutionsAreCountedOnce(t *testing.T) {
	recorder := NewRecorder()
	var group sync.WaitGroup
	for index := range 100 {
		execution := makeExecution(t, fmt.Sprint("SELECT ", index), time.Duration(index+1)*time.Millisecond)
		execution.ErrorCode = index % 2 * 1213
		group.Go(func() {
			for range 100 {
				recorder.RecordExecution(execution)
			}
			recorder.MakeReport()
		})
	}
	group.Wait()
	shapes := SummarizeShapes(recorder.MakeReport().Variants)
	require.Len(t, shapes, 1)
	require.EqualValues(t, 10_000, shapes[0].ExecutionCount)
	require.Equal(t, map[int]uint64{1213: 5000}, shapes[0].ErrorCounts)
	require.InEpsilon(t, 50, shapes[0].P50Milliseconds, 0.07)
	require.InEpsilon(t, 99, shapes[0].P99Milliseconds, 0.07)
}

func TestEvictionBoundsMemoryAndKeepsTheExpensiveShape(t *testing.T) {
	const shapeCount = 3 * setCount * setSize
	recorder := NewRecorder()
	recorder.RecordExecution(makeExecution(t, "SELECT "+strings.Repeat("`é`, ", maxTextBytes)+"1 FROM t WHERE a = 1", time.Minute))
	for index := range shapeCount - 1 {
		recorder.RecordExecution(makeExecution(t, fmt.Sprint("SELECT c", index), time.Millisecond))
	}
	report := recorder.MakeReport()
	require.Len(t, report.Variants, setCount*setSize)
	require.EqualValues(t, shapeCount-setCount*setSize, report.EvictedCount)
	text := SummarizeShapes(report.Variants)[0].Text
	require.LessOrEqual(t, len(text), maxTextBytes)
	require.Contains(t, text, "FROM t WHERE a = ?")
}

func TestReportOfManyGatewaysIsBounded(t *testing.T) {
	total, variantsByID := &Report{}, map[uint64]*Variant{}
	for gatewayIndex := range uint64(10) {
		report := &Report{Variants: []*Variant{{Counters: Counters{ExecutionCount: 1, TotalLatency: time.Second}}}}
		for index := range uint64(setCount * setSize) {
			report.Variants = append(report.Variants, &Variant{ID: gatewayIndex<<32 + index + 1})
		}
		total.addReport(report, variantsByID)
	}
	require.Len(t, total.Variants, maxVariantCount)
	require.EqualValues(t, 10, variantsByID[0].ExecutionCount)
}

func TestRowsSavedAreExtrapolatedFromFewTrials(t *testing.T) {
	recorder, execution, trialCount := NewRecorder(), makeExecution(t, "SELECT 1", time.Second), 0
	execution.RowsExamined, execution.EndTime = 1000, time.Now().Add(time.Hour)
	for range 100 {
		if execution.Trial = nil; recorder.AdmitTrial(execution) {
			execution.Trial = &Trial{1000, []Candidate{{RowsSaved: 900}}}
			trialCount++
		}
		recorder.RecordExecution(execution)
	}
	require.Equal(t, initialTrialCount, trialCount)
	require.Equal(t, []Candidate{{RowsSaved: 90_000}}, recorder.MakeReport().Variants[0].Candidates)
}

func TestRecordingNeedsNoAllocationAndNoLock(t *testing.T) {
	recorder, execution := NewRecorder(), makeExecution(t, "SELECT 1", time.Millisecond)
	recorder.RecordExecution(execution)
	for _, mutex := range []*sync.Mutex{&recorder.insertMutex, &recorder.findEntry(execution.computeHash()).mutex} {
		mutex.Lock()
	}
	require.Zero(t, testing.AllocsPerRun(100, func() { recorder.RecordExecution(execution) }))
}

// BenchmarkRecordExecution has all threads count one shape, which is the worst case for the caches.
func BenchmarkRecordExecution(b *testing.B) {
	recorder, execution := NewRecorder(), makeExecution(b, "SELECT 1", time.Millisecond)
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			recorder.RecordExecution(execution)
		}
	})
}
