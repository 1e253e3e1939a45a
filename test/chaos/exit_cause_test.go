package chaos

import (
	"bytes"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
)

var (
	panicPattern = regexp.MustCompile(`(?ms)^(panic|fatal error):.*`)
	// exitMessagePatterns match a panic, the error that the command returned, and a fatal error of Pebble.
	exitMessagePatterns = []*regexp.Regexp{
		panicPattern,
		regexp.MustCompile(`(?ms)^rangefill: .*`),
		// Other goroutines can log a few lines before the process has exited.
		regexp.MustCompile(`ERROR.*pebble: (.*\n){1,20}$`),
	}
	injectedErrorPattern = regexp.MustCompile(`injected action|injected error|no space left on device`)
)

// hasInjectedCause excuses an exit only by its own message. An injected power loss always ends its process.
func hasInjectedCause(log []byte) bool {
	return injectedErrorPattern.Match(findExitMessage(log)) || bytes.Contains(log, []byte("injected power loss")) && !panicPattern.Match(log)
}

const maxExitCauseBytes = 1500

// findExitMessage returns nil if the process has exited without a message.
func findExitMessage(log []byte) []byte {
	for _, pattern := range exitMessagePatterns {
		if message := pattern.Find(log); message != nil {
			return message[:min(len(message), maxExitCauseBytes)]
		}
	}
	return nil
}

// extractExitCause returns the exit message, or else the end of the log.
func extractExitCause(log []byte) []byte {
	if message := findExitMessage(log); message != nil {
		return message
	}
	return log[max(len(log)-maxExitCauseBytes, 0):]
}

func TestExitIsExcusedOnlyByItsOwnMessage(t *testing.T) {
	const earlierError = "WARN request failed error=\"no space left on device\"\n"
	for lastLines, isExcused := range map[string]bool{
		"":                                   false,
		"panic: index out of range\n":        false,
		"rangefill: the log is damaged\n":    false,
		"ERROR pebble: checksum mismatch\n":  false,
		"panic: injected action \"panic\"\n": true,
		"rangefill: open the log: no space left on device\n":           true,
		"ERROR pebble: no space left on device\nINFO leader changed\n": true,
		"INFO injected power loss\n":                                   true,
		"ERROR pebble: file not found\nINFO injected power loss\n":     true,
	} {
		assert.Equal(t, isExcused, hasInjectedCause([]byte(earlierError+lastLines)), "last_lines=%q", lastLines)
	}
}
