package objectstore

import (
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/objectstore/s3test"
)

func writeFiles(t *testing.T, directory string, names ...string) {
	for _, name := range names {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("0123456789"), 0o600))
	}
}

// runOnBackends gives check the URL of a directory that holds the named files.
func runOnBackends(t *testing.T, names []string, check func(t *testing.T, baseURL string)) {
	for _, scheme := range []string{"file", "s3"} {
		t.Run(scheme, func(t *testing.T) {
			directory := t.TempDir()
			writeFiles(t, filepath.Join(directory, "bucket"), names...)
			baseURL := MakeFileURL(directory) + "/bucket/"
			if scheme == "s3" {
				baseURL = "s3://bucket/"
				useEnvironment(t, s3test.StartServer(t, directory)...)
			}
			check(t, baseURL)
		})
	}
}

func TestEscapedAsteriskIsNoWildcard(t *testing.T) {
	runOnBackends(t, []string{"a*/x*.csv", "a*/xy.csv", "ab/x*.csv"}, func(t *testing.T, baseURL string) {
		for pattern, expected := range map[string][]string{
			"a%2A/": {"a%2A/x%2A.csv", "a%2A/xy.csv"}, "a%2a/*y.csv": {"a%2A/xy.csv"}, "a*/x%2A.csv": {"a%2A/x%2A.csv", "ab/x%2A.csv"}, "*%2A/x%2A*": {"a%2A/x%2A.csv"},
		} {
			objects, err := ListObjects(t.Context(), baseURL+pattern)
			require.NoError(t, err, pattern)
			var actual []string
			for _, object := range objects {
				actual = append(actual, strings.TrimPrefix(object.URL, baseURL))
			}
			require.Equal(t, expected, actual, pattern)
		}
	})
}

func TestCreateObjectReplacesNothing(t *testing.T) {
	runOnBackends(t, []string{"other"}, func(t *testing.T, baseURL string) {
		require.NoError(t, CreateObject(t.Context(), baseURL+"d/a", []byte("first")))
		require.ErrorIs(t, CreateObject(t.Context(), baseURL+"d/a", []byte("second")), fs.ErrExist)
		if store, location, _ := parseURL(baseURL + "d/a"); location.Scheme == "file" {
			require.ErrorIs(t, store.putObject(t.Context(), location, []byte("concurrent"), false), fs.ErrExist)
		}
		objects, err := ListObjects(t.Context(), baseURL+"d/")
		require.NoError(t, err)
		require.Len(t, objects, 1)
		text, err := readRange(t, objects[0], 0, objects[0].SizeBytes)
		require.NoError(t, err)
		require.Equal(t, "first", text)
	})
}

// A loop of links stands for an unreadable directory, which root does not have.
func TestListingFailsForUnreadableMatch(t *testing.T) {
	for name, createEntry := range map[string]func(directory string) error{
		"loop":              func(directory string) error { return os.Symlink("b", directory+"/b") },
		"missing directory": func(directory string) error { return os.Symlink("unmounted", directory+"/b") },
		"missing file":      func(directory string) error { return os.Symlink("unmounted", directory+"/a/2.csv") },
		"pipe":              func(directory string) error { return syscall.Mkfifo(directory+"/a/2.csv", 0o600) },
	} {
		directory := t.TempDir()
		writeFiles(t, directory, "a/1.csv", "a/directory.csv/x", "c/other.txt", "notes.txt")
		objects, err := ListObjects(t.Context(), MakeFileURL(directory)+"/*/*.csv")
		require.NoError(t, err)
		require.Len(t, objects, 1)
		require.NoError(t, createEntry(directory))
		_, err = ListObjects(t.Context(), MakeFileURL(directory)+"/*/*.csv")
		require.ErrorAs(t, err, new(*fs.PathError), name)
		require.NotErrorIs(t, err, fs.ErrNotExist, name)
	}
}

func TestRestoredModificationTimeHidesNoChange(t *testing.T) {
	directory := t.TempDir()
	writeFiles(t, directory, "a")
	objects, err := ListObjects(t.Context(), MakeFileURL(directory)+"/a")
	require.NoError(t, err)
	information, err := os.Stat(directory + "/a")
	require.NoError(t, err)
	time.Sleep(20 * time.Millisecond) // File times advance in ticks of up to 10 ms.
	require.NoError(t, os.WriteFile(directory+"/a", []byte("abcdefghij"), 0o600))
	require.NoError(t, os.Chtimes(directory+"/a", time.Time{}, information.ModTime()))
	_, err = readRange(t, objects[0], 2, 3)
	require.ErrorIs(t, err, ErrChanged)
}

// useObjectServer serves one object of 10 bytes to signed requests. writeBody sends its contents.
func useObjectServer(t *testing.T, writeBody func(http.ResponseWriter, *http.Request)) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") == "" {
			response.WriteHeader(http.StatusForbidden)
			return
		}
		response.Header().Set("Content-Length", "10")
		response.Header().Set("ETag", `"1"`)
		if response.Header().Set("Last-Modified", "Fri, 01 Jan 2027 00:00:00 GMT"); request.Method == http.MethodGet {
			writeBody(response, request)
		}
	}))
	t.Cleanup(server.Close)
	useEnvironment(t, "AWS_ENDPOINT_URL_S3="+server.URL, "AWS_REGION=us-east-1", "AWS_ACCESS_KEY_ID=id", "AWS_SECRET_ACCESS_KEY=key", "AWS_CONFIG_FILE="+os.DevNull)
}

func TestStalledResponseTimesOut(t *testing.T) {
	defer func(previous time.Duration) { s3IdleTimeout = previous }(s3IdleTimeout)
	s3IdleTimeout = time.Second
	useObjectServer(t, func(response http.ResponseWriter, request *http.Request) {
		_, _ = response.Write([]byte("0123"))
		response.(http.Flusher).Flush()
		<-request.Context().Done()
	})
	text, err := readRange(t, Object{URL: "s3://bucket/a", SizeBytes: 10, Version: "1"}, 0, 10)
	require.Equal(t, "0123", text)
	require.ErrorIs(t, err, ErrUnavailable)
	require.NotErrorIs(t, err, io.EOF)
}

func TestLossOfCredentialsIsRetried(t *testing.T) {
	path := filepath.Join(t.TempDir(), "credentials")
	useObjectServer(t, nil)
	useEnvironment(t, "AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY=", "AWS_ACCESS_KEY=", "AWS_SECRET_KEY=", "AWS_PROFILE=default", "AWS_SHARED_CREDENTIALS_FILE="+path)
	listObject := func() error {
		_, err := ListObjects(t.Context(), "s3://bucket/a")
		return err
	}
	require.ErrorIs(t, listObject(), fs.ErrPermission, "a profile that was never set up")
	require.NoError(t, os.WriteFile(path, []byte("[default]\ncredential_process = /bin/sh -c false\n"), 0o600))
	require.ErrorIs(t, listObject(), ErrUnavailable)
	require.NoError(t, RetryWhileUnavailable(t.Context(), concurrency.System, func() error {
		defer func() {
			_ = os.WriteFile(path, []byte("[default]\naws_access_key_id=id\naws_secret_access_key=key\n"), 0o600)
		}()
		return listObject()
	}))
	profileHistory.lastFailureTime = time.Time{}
	require.NoError(t, os.Remove(path))
	require.ErrorIs(t, listObject(), ErrUnavailable)
}

func TestHungCredentialProcessIsAbandoned(t *testing.T) {
	path := filepath.Join(t.TempDir(), "credentials")
	useObjectServer(t, nil)
	useEnvironment(t, "AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY=", "AWS_ACCESS_KEY=", "AWS_SECRET_KEY=", "AWS_PROFILE=default", "AWS_SHARED_CREDENTIALS_FILE="+path)
	defer SetS3IdleTimeout(SetS3IdleTimeout(200 * time.Millisecond))
	// The process ends when the test removes its script.
	script := "while [ -e $0 ]; do sleep 0.1; done; echo '{\"Version\": 1, \"AccessKeyId\": \"id\", \"SecretAccessKey\": \"key\"}'"
	require.NoError(t, os.WriteFile(path+".sh", []byte(script), 0o600))
	require.NoError(t, os.WriteFile(path, []byte("[default]\ncredential_process = /bin/sh "+path+".sh\n"), 0o600))
	_, err := ListObjects(t.Context(), "s3://bucket/a")
	require.ErrorIs(t, err, ErrUnavailable)
	require.NoError(t, os.WriteFile(path, []byte("[default]\naws_access_key_id=id\naws_secret_access_key=key\n"), 0o600))
	require.NoError(t, RetryWhileUnavailable(t.Context(), concurrency.System, func() error {
		_, err := ListObjects(t.Context(), "s3://bucket/a")
		return err
	}))
}

// The server lets anyone write, and hides its objects from anonymous requests.
func TestFailedProfileWritesNothingAndProvesNoAbsence(t *testing.T) {
	var writeCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet || request.Method == http.MethodHead {
			response.WriteHeader(http.StatusNotFound)
		} else {
			writeCount.Add(1)
		}
	}))
	defer server.Close()
	path := filepath.Join(t.TempDir(), "credentials")
	useEnvironment(t, "AWS_ENDPOINT_URL_S3="+server.URL, "AWS_REGION=us-east-1", "AWS_CONFIG_FILE="+os.DevNull,
		"AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY=", "AWS_ACCESS_KEY=", "AWS_SECRET_KEY=", "AWS_PROFILE=default", "AWS_SHARED_CREDENTIALS_FILE="+path)
	require.NoError(t, PutObject(t.Context(), "s3://bucket/a", []byte("a")), "a profile that was never set up")
	require.NoError(t, os.WriteFile(path, []byte("[default]\ncredential_process = /bin/sh -c false\n"), 0o600))
	require.ErrorIs(t, PutObject(t.Context(), "s3://bucket/a", []byte("a")), ErrUnavailable)
	require.EqualValues(t, 1, writeCount.Load())
	_, err := ListObjects(t.Context(), "s3://bucket/a")
	require.ErrorIs(t, err, ErrUnavailable)
}
