package tableimport

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/platform/objectstore"
)

const stallIdleTimeout = 500 * time.Millisecond

// stalledSource is a file of which one response stalls at offset: that which follows skipCount others that cover it.
type stalledSource struct {
	objectServer
	offset    int64
	skipCount atomic.Int64
	// stall returns when the response continues. The argument is closed once the client has abandoned it.
	stall func(abandoned <-chan struct{})
}

func (source *stalledSource) isStalled(startOffset, length int64) bool {
	return startOffset <= source.offset && source.offset < startOffset+length && source.skipCount.Add(-1) == -1
}

// ServeHTTP stalls before the header if the response starts at the offset.
func (source *stalledSource) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	recorder, startOffset := httptest.NewRecorder(), int64(0)
	source.objectServer.ServeHTTP(recorder, request)
	maps.Copy(response.Header(), recorder.Header())
	response.WriteHeader(recorder.Code)
	_, _ = fmt.Sscanf(request.Header.Get("Range"), "bytes=%d", &startOffset)
	if source.isStalled(startOffset, int64(recorder.Body.Len())) {
		if source.offset > startOffset {
			_, _ = response.Write(recorder.Body.Next(int(source.offset - startOffset)))
			response.(http.Flusher).Flush()
		}
		source.stall(request.Context().Done())
	}
	_, _ = response.Write(recorder.Body.Bytes())
}

// Read stalls, and has no bytes.
func (source *stalledSource) Read([]byte) (int, error) {
	source.stall(nil)
	return 0, io.EOF
}

// wrapFileOpener stalls the read of an open file.
func (source *stalledSource) wrapFileOpener(openRange rangeOpener) rangeOpener {
	return func(ctx context.Context, startOffset, length int64) (io.ReadCloser, error) {
		body, err := openRange(ctx, startOffset, length)
		if err != nil || !source.isStalled(startOffset, length) {
			return body, err
		}
		return struct {
			io.Reader
			io.Closer
		}{io.MultiReader(io.LimitReader(body, source.offset-startOffset), source, body), body}, nil
	}
}

type stallCase struct {
	scheme, codec        string
	offset, requestIndex int64
	// With isPermanent, the response does not continue before the client's timeout.
	isPermanent, changesFile bool
}

func (stall stallCase) checkImport(t *testing.T, sources *sync.Map) {
	source := &stalledSource{objectServer: objectServer{path: filepath.Join(t.TempDir(), "source")}, offset: stall.offset}
	writeVersion := func(version int) error {
		data, _ := encodeVersion(stall.codec, version)
		return os.WriteFile(source.path, data, 0o600)
	}
	require.NoError(t, writeVersion(1))
	sourceURL, keepOpener := objectstore.MakeFileURL(source.path), func(openRange rangeOpener) rangeOpener { return openRange }
	expected, err := convertSource(t, sourceURL, keepOpener)
	require.NoError(t, err)
	require.Len(t, expected, 3)

	stallEnds := make(chan error, 1)
	source.skipCount.Store(stall.requestIndex)
	source.stall = func(abandoned <-chan struct{}) {
		var err error
		if time.Sleep(stallIdleTimeout / 10); stall.changesFile {
			err = writeVersion(2)
		}
		if stall.isPermanent {
			<-abandoned
		}
		stallEnds <- err
	}
	wrapOpener := source.wrapFileOpener
	if stall.scheme == "s3" {
		name := fmt.Sprintf("%x", fmt.Sprint(stall))
		sources.Store(name, source)
		sourceURL, wrapOpener = "s3://bucket/"+name, keepOpener
	}
	actual, err := convertSource(t, sourceURL, wrapOpener)
	require.Negative(t, source.skipCount.Load(), "no response has stalled")
	require.NoError(t, <-stallEnds)
	if stall.changesFile && err != nil {
		require.ErrorContains(t, err, "the file has changed")
		return
	}
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

// A response stalls around the end of each frame, in the read of the layout and in that of the rows. It then continues or
// times out, with or without a change of the source. The read of a file has no timeout.
func TestStalledImportReadsOneWholeVersionOrFails(t *testing.T) {
	var sources sync.Map
	listener := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		source, _ := sources.Load(path.Base(request.URL.Path))
		source.(http.Handler).ServeHTTP(response, request)
	}))
	defer listener.Close()
	for name, value := range map[string]string{"AWS_ENDPOINT_URL_S3": listener.URL, "AWS_REGION": "us-east-1", "AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": "key"} {
		t.Setenv(name, value)
	}
	defer objectstore.SetS3IdleTimeout(objectstore.SetS3IdleTimeout(stallIdleTimeout))
	var cases errgroup.Group
	cases.SetLimit(16)
	for _, codec := range []string{"plain", "gzip", "zstd", "UTF-16"} {
		_, offsets := encodeVersion(codec, 1)
		for _, offset := range offsets {
			for requestIndex := range int64(2) {
				// The second read of a plain file skips its header.
				if codec == "plain" && requestIndex == 1 && offset < int64(len("id,version\n")) {
					continue
				}
				for _, stall := range []stallCase{
					{scheme: "file"}, {scheme: "s3"}, {scheme: "s3", isPermanent: true},
					{scheme: "file", changesFile: true}, {scheme: "s3", changesFile: true}, {scheme: "s3", isPermanent: true, changesFile: true},
				} {
					stall.codec, stall.offset, stall.requestIndex = codec, offset, requestIndex
					cases.Go(func() error {
						t.Run(fmt.Sprintf("%+v", stall), func(t *testing.T) { stall.checkImport(t, &sources) })
						return nil
					})
				}
			}
		}
	}
	require.NoError(t, cases.Wait())
}
