package tableimport

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/jobs/csvinput"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/objectstore"
	"rangefill/internal/rpc/pb"
)

// encodeVersion returns a file of three frames, whose size does not depend on version, and the offsets around their ends.
func encodeVersion(codec string, version int) (data []byte, offsets []int64) {
	for _, frame := range []string{fmt.Sprintf("id,version\n1,%d\n", version), fmt.Sprintf("2,%d\n3,", version), fmt.Sprintln(version)} {
		offsets = append(offsets, int64(len(data)), int64(len(data))+1)
		switch codec {
		case "gzip":
			var member bytes.Buffer
			writer, _ := gzip.NewWriterLevel(&member, gzip.NoCompression)
			_, _ = writer.Write([]byte(frame))
			_ = writer.Close()
			data = append(data, member.Bytes()...)
		case "zstd":
			data = zstd.EncodeTo(data, []byte(frame))
		case "UTF-16":
			if len(data) == 0 {
				data = []byte("\xff\xfe")
			}
			for _, character := range []byte(frame) {
				data = append(data, character, 0)
			}
		default:
			data = append(data, frame...)
		}
		offsets = append(offsets, int64(len(data))-1)
	}
	return data, offsets
}

// objectServer serves one file, whose ETag is its contents. The next pendingCount responses that cover breakOffset end there.
type objectServer struct {
	path         string
	breakOffset  atomic.Int64
	pendingCount atomic.Int64
}

func (server *objectServer) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	data, _ := os.ReadFile(server.path)
	recorder := httptest.NewRecorder()
	recorder.Header().Set("ETag", fmt.Sprintf(`"%x"`, data))
	http.ServeContent(recorder, request, "", time.Unix(1e9, 0), bytes.NewReader(data))
	for name, values := range recorder.Header() {
		response.Header()[name] = values
	}
	response.WriteHeader(recorder.Code)
	body, startOffset := recorder.Body.Bytes(), int64(0)
	_, _ = fmt.Sscanf(request.Header.Get("Range"), "bytes=%d", &startOffset)
	if length := server.breakOffset.Load() - startOffset; length >= 0 && length < int64(len(body)) && server.pendingCount.Add(-1) >= 0 {
		body = body[:length]
	}
	_, _ = response.Write(body)
}

type recordOutput struct{ records block.Vector }

func (output *recordOutput) GetRecords(int) *block.Vector { return &output.records }
func (*recordOutput) FinishRow(int) bool                  { return false }

type rangeOpener = func(ctx context.Context, offset, length int64) (io.ReadCloser, error)

// importSource calls startFault when request requestIndex reaches offset.
func importSource(t *testing.T, sourceURL string, requestIndex int, offset int64, startFault func()) (records []string, err error) {
	return convertSource(t, sourceURL, func(openRange rangeOpener) rangeOpener {
		return func(ctx context.Context, startOffset, length int64) (io.ReadCloser, error) {
			if requestIndex == 0 && startOffset < offset {
				return openRange(ctx, startOffset, min(length, offset-startOffset))
			}
			if requestIndex--; requestIndex == -1 {
				startFault()
			}
			return openRange(ctx, startOffset, length)
		}
	})
}

// convertSource repeats the conversion as a worker does, with the requests of wrapOpener's result.
func convertSource(t *testing.T, sourceURL string, wrapOpener func(rangeOpener) rangeOpener) (records []string, err error) {
	table := &pb.Table{Name: "t", KeyspaceId: 1, PrimaryKey: []*pb.KeyPart{{}}}
	for _, name := range []string{"id", "version"} {
		column, err := rowcodec.MakeColumn(name, "int", false)
		require.NoError(t, err)
		table.Columns = append(table.Columns, column)
	}
	details, err := csvinput.MakeDetails(table, csvinput.Format{})
	require.NoError(t, err)
	schema, err := newSchema(table)
	require.NoError(t, err)
	files, err := listFiles(t.Context(), concurrency.System, "worker", []*pb.ImportFile{{Url: sourceURL}})
	require.NoError(t, err)
	stored := new(pb.ImportFileList)
	require.NoError(t, stored.UnmarshalVT(makePages(1, fileList, files)[0].Value))
	input, err := newJobInput(&pb.Job{Details: &pb.Job_Import{Import: details}}, stored.Files, cluster{runtime: concurrency.System})
	require.NoError(t, err)
	input.Files[0].OpenRange = wrapOpener(input.Files[0].OpenRange)
	for range 10 {
		encoder, output := input.NewEncoder(schema), new(recordOutput)
		_, err = encoder.EncodeRows(t.Context(), csvinput.Position{}, input.GetEnd(), output)
		if encoder.Close(); errors.As(err, new(*pb.JobFailure)) {
			break
		} else if err == nil {
			for index := range output.records.Len() {
				records = append(records, string(output.records.At(index)))
			}
			return records, input.CheckFindings(encoder.GetFindings())
		}
	}
	return nil, err
}

// A source changes or is truncated, or its responses break, around the end of each frame, in the read of its layout and in that of its rows.
func TestImportReadsOneWholeVersionOrFails(t *testing.T) {
	server := &objectServer{path: filepath.Join(t.TempDir(), "source")}
	listener := httptest.NewServer(server)
	defer listener.Close()
	for name, value := range map[string]string{"AWS_ENDPOINT_URL_S3": listener.URL, "AWS_REGION": "us-east-1", "AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": "key"} {
		t.Setenv(name, value)
	}
	writeVersion := func(codec string, version int) {
		data, _ := encodeVersion(codec, version)
		require.NoError(t, os.WriteFile(server.path, data, 0o600))
		require.NoError(t, os.Chtimes(server.path, time.Time{}, time.Unix(1e9, 0)))
	}
	for _, sourceURL := range []string{objectstore.MakeFileURL(server.path), "s3://bucket/source"} {
		for _, codec := range []string{"plain", "gzip", "zstd", "UTF-16"} {
			writeVersion(codec, 1)
			expected, err := importSource(t, sourceURL, 0, 0, func() {})
			require.NoError(t, err)
			require.Len(t, expected, 3)
			_, offsets := encodeVersion(codec, 1)
			for _, offset := range offsets {
				for requestIndex := range 2 {
					description := fmt.Sprintf("url=%s codec=%s offset=%d request_index=%d", sourceURL, codec, offset, requestIndex)
					writeVersion(codec, 1)
					actual, err := importSource(t, sourceURL, requestIndex, offset, func() {
						server.breakOffset.Store(offset)
						server.pendingCount.Store(3)
					})
					require.NoError(t, err, description)
					require.Equal(t, expected, actual, description)
					server.pendingCount.Store(0)

					_, err = importSource(t, sourceURL, requestIndex, offset, func() {
						time.Sleep(15 * time.Millisecond) // File times advance in ticks of up to 10 ms.
						writeVersion(codec, 2)
					})
					require.ErrorContains(t, err, "the file has changed", description)

					writeVersion(codec, 1)
					_, err = importSource(t, sourceURL, requestIndex, offset, func() { require.NoError(t, os.Truncate(server.path, offset)) })
					require.ErrorContains(t, err, "the file has changed", description)
				}
			}
		}
	}
}
