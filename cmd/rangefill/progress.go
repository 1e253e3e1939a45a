package main

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/term"

	"rangefill/internal/jobs/queue"
)

const (
	progressBarWidth = 30
	// plainLineInterval is the time between progress lines when the output is not a terminal.
	plainLineInterval = 2 * time.Second
)

// progressDisplay shows a job below a scrolling list of lines. On a terminal it redraws the job in
// place; otherwise it prints a plain line now and then. It is not safe for concurrent use.
type progressDisplay struct {
	output     io.Writer
	isTerminal bool
	// liveLines are on the screen and are erased by the next update.
	liveLines     []string
	lastPlainTime time.Time
	lastPlainStep string
}

func newProgressDisplay(output io.Writer) *progressDisplay {
	return &progressDisplay{output: output, isTerminal: isTerminal(output) && os.Getenv("TERM") != "dumb"}
}

func (display *progressDisplay) printLine(line string) {
	display.redrawLines([]string{escapeText(line)}, display.liveLines)
}

func (display *progressDisplay) showJob(job *queue.JobStatus) {
	step := job.State + job.Phase
	switch {
	case display.isTerminal && job.IsFinished():
		display.redrawLines(formatJobProgress(job), nil)
	case display.isTerminal:
		display.redrawLines(nil, formatJobProgress(job))
	case step != display.lastPlainStep || time.Since(display.lastPlainTime) >= plainLineInterval:
		display.lastPlainStep, display.lastPlainTime = step, time.Now()
		display.printLine(formatJobLine(job))
	}
}

func (display *progressDisplay) redrawLines(permanentLines, liveLines []string) {
	var frame strings.Builder
	if len(display.liveLines) > 0 {
		fmt.Fprintf(&frame, "\x1b[%dF\x1b[J", len(display.liveLines))
	}
	for _, line := range permanentLines {
		fmt.Fprintln(&frame, line)
	}
	for _, line := range liveLines {
		// A wrapped line would make the count of lines to erase wrong.
		if width, _, err := term.GetSize(int(display.output.(*os.File).Fd())); err == nil && width > 1 {
			line = fmt.Sprintf("%.*s", width-1, line)
		}
		fmt.Fprintln(&frame, line)
	}
	display.liveLines = liveLines
	fmt.Fprint(display.output, frame.String())
}

func formatSeconds(seconds float64) string {
	duration := time.Duration(seconds * float64(time.Second))
	if duration < 10*time.Second {
		return duration.Round(100 * time.Millisecond).String()
	}
	return duration.Round(time.Second).String()
}

func formatJobState(job *queue.JobStatus) string {
	if job.IsMismatched {
		return job.State + " (the index is MISMATCHED)"
	}
	if job.IsFinished() {
		return job.State
	}
	return fmt.Sprintf("%s (%s)", job.State, job.Phase)
}

// formatJobForecast returns the rate, the remaining time and the reason for any wait or failure.
func formatJobForecast(job *queue.JobStatus) string {
	parts := []string{fmt.Sprintf("%.0f%%", 100*job.Progress), "elapsed " + formatSeconds(job.ElapsedSeconds)}
	if job.RowsPerSecond > 0 {
		parts = append(parts, formatCount(int64(job.RowsPerSecond))+" rows/s")
	}
	if job.ETASeconds > 0 {
		parts = append(parts, "ETA "+formatSeconds(job.ETASeconds))
	}
	return strings.Join(parts, ", ")
}

func formatJobLine(job *queue.JobStatus) string {
	line := fmt.Sprintf("job %d %s: scanned %s and ingested %s of %s rows, %s",
		job.ID, formatJobState(job), formatCount(job.RowsScanned), formatCount(job.RowsIngested), formatCount(job.RowsTotal), formatJobForecast(job))
	for _, reason := range []string{job.WaitReason, job.Error} {
		if reason != "" {
			line += "; " + reason
		}
	}
	return line
}

func formatJobProgress(job *queue.JobStatus) []string {
	lines := []string{
		escapeText(fmt.Sprintf("Job %d: %s %s on %s, %s", job.ID, job.Kind, strings.Join(job.Indexes, ", "), job.Table, formatJobState(job))),
		formatProgressBar("scan", job.RowsScanned, job.RowsTotal),
		formatProgressBar("ingest", job.RowsIngested, job.RowsTotal),
	}
	if job.Phase == "validate" || job.RowsValidated > 0 {
		lines = append(lines, formatProgressBar("validate", job.RowsValidated, job.RowsTotal))
	}
	lines = append(lines, fmt.Sprintf("  %s, %d active subtasks", formatJobForecast(job), len(job.ActiveSubtasks)))
	if job.WaitReason != "" {
		lines = append(lines, "  waiting: "+escapeText(job.WaitReason))
	}
	if job.Error != "" {
		lines = append(lines, "  error: "+escapeText(job.Error))
	}
	return lines
}

func formatProgressBar(phase string, doneCount, totalCount uint64) string {
	filledWidth := int(min(doneCount*progressBarWidth/max(totalCount, 1), progressBarWidth))
	return fmt.Sprintf("  %-8s [%s%s] %s / %s", phase, strings.Repeat("#", filledWidth), strings.Repeat(".", progressBarWidth-filledWidth), formatCount(doneCount), formatCount(totalCount))
}
