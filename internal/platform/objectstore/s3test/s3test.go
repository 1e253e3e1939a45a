// Package s3test starts the S3-compatible server that tests use.
package s3test

import (
	"bufio"
	"cmp"
	"io"
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// The only credentials that the server accepts.
const (
	AccessKeyID     = "test-access-key"
	SecretAccessKey = "test-secret-key"
)

var endpointPattern = regexp.MustCompile(`http://127\.0\.0\.1:\d+`)

// StartServer serves the subdirectories of directory as buckets on a loopback port, until the test ends. It returns the
// environment of a client. The program is $RANGEFILL_RCLONE or else rclone on the PATH, without which the test is skipped.
func StartServer(t testing.TB, directory string) (environment []string) {
	t.Helper()
	configuredProgram := os.Getenv("RANGEFILL_RCLONE")
	program, err := exec.LookPath(cmp.Or(configuredProgram, "rclone"))
	if err != nil && configuredProgram == "" {
		t.Skip("set RANGEFILL_RCLONE to rclone 1.69 or later")
	}
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), program, "serve", "s3", directory, "--addr", "127.0.0.1:0", "--config", os.DevNull,
		"--auth-key", AccessKeyID+","+SecretAccessKey, "--dir-cache-time", "0")
	log, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	for lines := bufio.NewScanner(log); lines.Scan(); t.Log(lines.Text()) {
		if endpoint := endpointPattern.FindString(lines.Text()); endpoint != "" {
			go func() { _, _ = io.Copy(io.Discard, log) }()
			return []string{
				"AWS_ENDPOINT_URL_S3=" + endpoint, "AWS_ACCESS_KEY_ID=" + AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + SecretAccessKey,
				"AWS_SESSION_TOKEN=", "AWS_REGION=us-east-1", "AWS_SHARED_CREDENTIALS_FILE=" + os.DevNull, "AWS_CONFIG_FILE=" + os.DevNull,
			}
		}
	}
	t.Fatal("rclone has ended without serving")
	return nil
}
