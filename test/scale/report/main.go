// Command report merges the output directories of test/scale/machines.sh, one per machine, which are its arguments.
// It prints the latencies and the CPU use of each recorded interval. The machines' clocks must agree.
package main

import (
	"bufio"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"rangefill/internal/tools/bench"
	"rangefill/internal/tools/workload"
)

// ticksPerSecond is Linux's USER_HZ.
const ticksPerSecond = 100

type interval struct {
	name        string
	start, end  time.Time
	statistics  workload.Statistics
	usageByRole map[string]coreUsage
}

// coreUsage is the mean number of busy cores, summed over the machines of a role.
type coreUsage struct{ process, machine, stolen float64 }

type cpuReading struct {
	unixMilliseconds                        int64
	role                                    string
	processTicks, machineTicks, stolenTicks float64
}

func main() {
	var intervals []*interval
	readFiles("intervals", func(input io.Reader) error {
		return scanLines(input, func(line string) error {
			var name string
			var start, end int64
			_, err := fmt.Sscan(line, &name, &start, &end)
			intervals = append(intervals, &interval{name: name, start: time.UnixMilli(start), end: time.UnixMilli(end), usageByRole: map[string]coreUsage{}})
			return err
		})
	})
	if len(intervals) == 0 {
		log.Fatal("usage: report OUTPUT_DIRECTORY...; one directory must have the file intervals")
	}
	readFiles("samples.gz", func(input io.Reader) error { return addSamples(intervals, input) })
	readFiles("cpu", func(input io.Reader) error { return addUsage(intervals, input) })
	printIntervals(intervals)
}

// readFiles passes the file name of each output directory that has one to parse.
func readFiles(name string, parse func(io.Reader) error) {
	for _, directory := range os.Args[1:] {
		file, err := os.Open(filepath.Join(directory, name))
		if err == nil {
			err = errors.Join(parse(file), file.Close())
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			log.Fatalf("read %s in %s: %v", name, directory, err)
		}
	}
}

func scanLines(input io.Reader, parse func(line string) error) error {
	scanner := bufio.NewScanner(input)
	for scanner.Scan() {
		if err := parse(scanner.Text()); err != nil {
			return fmt.Errorf("parse %q: %w", scanner.Text(), err)
		}
	}
	return scanner.Err()
}

func addSamples(intervals []*interval, compressed io.Reader) error {
	input, err := gzip.NewReader(compressed)
	if err != nil {
		return err
	}
	return workload.ReadSamples(input, func(sample workload.Sample) {
		for _, interval := range intervals {
			if !sample.ScheduledAt.Before(interval.start) && sample.ScheduledAt.Before(interval.end) {
				interval.statistics.Add(sample)
			}
		}
	})
}

// addUsage adds one machine's CPU use between its first and last reading in each interval.
func addUsage(intervals []*interval, input io.Reader) error {
	var readings []cpuReading
	err := scanLines(input, func(line string) error {
		var reading cpuReading
		_, err := fmt.Sscan(line, &reading.unixMilliseconds, &reading.role, &reading.processTicks, &reading.machineTicks, &reading.stolenTicks)
		readings = append(readings, reading)
		return err
	})
	for _, interval := range intervals {
		inside := slices.DeleteFunc(slices.Clone(readings), func(reading cpuReading) bool {
			return reading.unixMilliseconds < interval.start.UnixMilli() || reading.unixMilliseconds > interval.end.UnixMilli()
		})
		if len(inside) < 2 {
			continue
		}
		first, last := inside[0], inside[len(inside)-1]
		elapsedTicks := float64(last.unixMilliseconds-first.unixMilliseconds) / 1000 * ticksPerSecond
		usage := interval.usageByRole[first.role]
		// A restart resets processTicks.
		usage.process += max(last.processTicks-first.processTicks, 0) / elapsedTicks
		usage.machine += (last.machineTicks - first.machineTicks) / elapsedTicks
		usage.stolen += (last.stolenTicks - first.stolenTicks) / elapsedTicks
		interval.usageByRole[first.role] = usage
	}
	return err
}

// printIntervals judges the guard at each interval named baseline, for the last one named job.
func printIntervals(intervals []*interval) {
	var job workload.Summary
	for _, interval := range intervals {
		summary, seconds := interval.statistics.Summarize(), interval.end.Sub(interval.start).Seconds()
		statementRate := float64(summary.Reads.ServedCount+summary.Writes.ServedCount) / seconds
		fmt.Printf("%-8s %6.1f s, %.0f/s, %d failed; p50/p99/max ms: read %s, write %s; %s\n", interval.name, seconds, statementRate,
			summary.Reads.FailedCount+summary.Writes.FailedCount, formatLatency(summary.Reads), formatLatency(summary.Writes), formatUsage(interval, statementRate))
		switch interval.name {
		case "job":
			job = summary
		case "baseline":
			if job.Writes.ServedCount == 0 || summary.Writes.ServedCount == 0 {
				log.Fatal("no served write in the job or its baseline; pass the clients' output directories")
			}
			fmt.Printf("is_guard_held=%t\n", bench.IsWithinGuard(job.Reads, summary.Reads) && bench.IsWithinGuard(job.Writes, summary.Writes))
		}
	}
}

func formatLatency(latency workload.LatencySummary) string {
	return fmt.Sprintf("%.1f/%.1f/%.0f", latency.P50Milliseconds, latency.P99Milliseconds, latency.MaxMilliseconds)
}

func formatUsage(interval *interval, statementRate float64) string {
	var parts []string
	var processCoreCount float64
	for _, role := range slices.Sorted(maps.Keys(interval.usageByRole)) {
		usage := interval.usageByRole[role]
		processCoreCount += usage.process
		parts = append(parts, fmt.Sprintf("%s %.1f/%.1f/%.1f", role, usage.process, usage.machine, usage.stolen))
	}
	return fmt.Sprintf("cores of process/machine/stolen: %s; %.0f us per statement", strings.Join(parts, ", "), processCoreCount*1e6/statementRate)
}
