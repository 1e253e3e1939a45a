package objectstore

import (
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/platform/objectstore/s3test"
)

func useEnvironment(t *testing.T, environment ...string) {
	for _, variable := range environment {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
	s3Client.client, profileHistory.hasSucceeded, profileHistory.lastFailureTime = nil, false, time.Time{}
}

func readRange(t *testing.T, object Object, offset, length int64) (string, error) {
	body, err := OpenRange(t.Context(), object, offset, length)
	if err != nil {
		return "", err
	}
	defer body.Close()
	data, err := io.ReadAll(body)
	return string(data), err
}

func TestBackendsListAndReadOneVersion(t *testing.T) {
	for _, scheme := range []string{"file", "s3"} {
		t.Run(scheme, func(t *testing.T) {
			directory := t.TempDir()
			baseURL := MakeFileURL(directory) + "/bucket/"
			writeFile := func(name, contents string) {
				path := filepath.Join(directory, "bucket", name)
				require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
				require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
			}
			for _, name := range []string{"b.csv", "a [1].csv", "a.txt", "2027/c.csv"} {
				writeFile(name, "0123456789")
			}
			if scheme == "s3" {
				baseURL = "s3://bucket/"
				useEnvironment(t, s3test.StartServer(t, directory)...)
			}
			for pattern, expected := range map[string][]string{
				"b.csv": {"b.csv"}, "": {"a%20%5B1%5D.csv", "a.txt", "b.csv"}, "*.csv": {"a%20%5B1%5D.csv", "b.csv"}, "a [1]*": {"a%20%5B1%5D.csv"},
				"*/*.csv": {"2027/c.csv"}, "2027/": {"2027/c.csv"}, "d.csv": nil, "d*": nil, "%2A.csv": nil,
			} {
				objects, err := ListObjects(t.Context(), baseURL+pattern)
				if expected == nil {
					require.ErrorIs(t, err, fs.ErrNotExist, pattern)
					continue
				}
				require.NoError(t, err, pattern)
				var actual []string
				for _, object := range objects {
					text, err := readRange(t, object, 2, 3)
					require.NoError(t, err, object.URL)
					require.Equal(t, "234", text)
					actual = append(actual, strings.TrimPrefix(object.URL, baseURL))
				}
				require.Equal(t, expected, actual, pattern)
			}

			objects, err := ListObjects(t.Context(), baseURL+"b.csv")
			require.NoError(t, err)
			writeFile("b.csv", "0123456789 and more")
			_, err = readRange(t, objects[0], 2, 3)
			require.ErrorIs(t, err, ErrChanged)
		})
	}
}

func TestS3CredentialsComeFromFileAndStayOutOfErrors(t *testing.T) {
	directory, credentialsPath := t.TempDir(), filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, os.Mkdir(filepath.Join(directory, "bucket"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "bucket", "a"), []byte("a"), 0o600))
	require.NoError(t, os.WriteFile(credentialsPath, []byte("[loader]\naws_access_key_id="+s3test.AccessKeyID+"\naws_secret_access_key="+s3test.SecretAccessKey), 0o600))
	useEnvironment(t, append(s3test.StartServer(t, directory), "AWS_SECRET_ACCESS_KEY=test-wrong-key")...)
	_, err := ListObjects(t.Context(), "s3://bucket/")
	require.ErrorIs(t, err, fs.ErrPermission)
	require.NotContains(t, err.Error(), "test-")

	useEnvironment(t, "AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY=", "AWS_ACCESS_KEY=", "AWS_SECRET_KEY=", "AWS_PROFILE=loader", "AWS_SHARED_CREDENTIALS_FILE="+credentialsPath)
	_, err = ListObjects(t.Context(), "s3://bucket/")
	require.NoError(t, err)
}

func TestInvalidURLIsNotRepeated(t *testing.T) {
	for _, rawURL := range []string{"s3://id:secret@bucket/a", "s3://id:secret/x@bucket/a", "s3://bucket/a?key=secret", "https://secret/a", "file://secret/a", "s3://secret"} {
		err := ValidateURL(rawURL)
		require.Error(t, err, rawURL)
		require.NotContains(t, err.Error(), "secret")
	}
}

func TestInvalidBucketNameIsRejected(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	useEnvironment(t, "AWS_ENDPOINT_URL_S3="+server.URL, "AWS_ACCESS_KEY_ID="+s3test.AccessKeyID, "AWS_SECRET_ACCESS_KEY="+s3test.SecretAccessKey)
	for _, rawURL := range []string{"s3://logs-*/orders.csv", "s3://ab/orders.csv", "s3://bucket./"} {
		_, err := ListObjects(t.Context(), rawURL)
		require.ErrorContains(t, err, "invalid bucket name", rawURL)
		require.Error(t, ValidateURL(rawURL), rawURL)
	}
}
