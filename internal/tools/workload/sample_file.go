package workload

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"time"
)

// sampleLineFormat holds the scheduled time in Unix milliseconds, the latency in microseconds,
// whether the operation is a write, and whether it was served.
const sampleLineFormat = "%d %d %t %t\n"

var errRecordedFailure = errors.New("a sample file records a failed operation")

// WriteSample appends one line to a sample file. The files of several clients give exact percentiles for any interval.
// output.Flush reports write errors.
func WriteSample(output *bufio.Writer, sample Sample) {
	fmt.Fprintf(output, sampleLineFormat, sample.ScheduledAt.UnixMilli(), sample.Latency.Microseconds(), sample.IsWrite, sample.Err == nil)
}

// ReadSamples calls onSample for each line that WriteSample wrote to input.
func ReadSamples(input io.Reader, onSample func(Sample)) error {
	scanner := bufio.NewScanner(input)
	for scanner.Scan() {
		var sample Sample
		var unixMilliseconds, latencyMicroseconds int64
		var isServed bool
		if _, err := fmt.Sscanf(scanner.Text(), sampleLineFormat, &unixMilliseconds, &latencyMicroseconds, &sample.IsWrite, &isServed); err != nil {
			return fmt.Errorf("parse the sample %q: %w", scanner.Text(), err)
		}
		sample.ScheduledAt, sample.Latency = time.UnixMilli(unixMilliseconds), time.Duration(latencyMicroseconds)*time.Microsecond
		if !isServed {
			sample.Err = errRecordedFailure
		}
		onSample(sample)
	}
	return scanner.Err()
}
