package objectstore

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
)

type s3Service struct{}

// convertS3Error keeps only the code of a server's error, because its message may repeat the access key.
func convertS3Error(err error) error {
	response, isResponse := errors.AsType[minio.ErrorResponse](err)
	if !isResponse {
		if errors.Is(err, context.Canceled) || errors.As(err, new(*tls.CertificateVerificationError)) || err == nil {
			return err
		}
		// The cause may be io.EOF, which a caller must not take for the end of an object.
		return fmt.Errorf("%w: %s", ErrUnavailable, err.Error())
	}
	switch status := response.StatusCode; {
	case status == http.StatusNotFound:
		return fmt.Errorf("%w (%s)", fs.ErrNotExist, response.Code)
	case (status == http.StatusUnauthorized || status == http.StatusForbidden) && hasProfileFailed():
		return fmt.Errorf("%w: the AWS profile yields no credentials (%s)", ErrUnavailable, response.Code)
	case status == http.StatusUnauthorized || status == http.StatusForbidden:
		return fmt.Errorf("%w (%s); check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", fs.ErrPermission, response.Code)
	case status == http.StatusPreconditionFailed || status == http.StatusRequestedRangeNotSatisfiable:
		return ErrChanged
	case status >= http.StatusInternalServerError || status == http.StatusRequestTimeout || status == http.StatusTooManyRequests ||
		response.Code == "RequestTimeout" || response.Code == "ExpiredToken":
		return fmt.Errorf("%w: status=%d code=%s", ErrUnavailable, status, response.Code)
	default:
		return fmt.Errorf("the S3 request failed: status=%d code=%s", status, response.Code)
	}
}

func makeS3Object(bucket string, information minio.ObjectInfo) Object {
	return Object{URL: (&url.URL{Scheme: "s3", Host: bucket, Path: "/" + information.Key}).String(), SizeBytes: information.Size, Version: information.ETag}
}

func (s3Service) statObject(ctx context.Context, location *url.URL) (Object, error) {
	client, err := getS3Client()
	if err != nil {
		return Object{}, err
	}
	information, err := client.StatObject(ctx, location.Host, location.Path[1:], minio.StatObjectOptions{})
	return makeS3Object(location.Host, information), convertS3Error(err)
}

func (s3Service) listMatches(ctx context.Context, location *url.URL) (objects []Object, err error) {
	client, err := getS3Client()
	if err != nil {
		return nil, err
	}
	pattern := location.Path[1:]
	prefixLength := strings.IndexAny(pattern, `*\`)
	options := minio.ListObjectsOptions{Prefix: pattern[:prefixLength], Recursive: strings.Contains(pattern[prefixLength:], "/")}
	for information := range client.ListObjectsIter(ctx, location.Host, options) {
		if information.Err != nil {
			return nil, convertS3Error(information.Err)
		}
		// makePattern has escaped all that can make a pattern malformed.
		if isMatch, _ := path.Match(pattern, information.Key); isMatch && !strings.HasSuffix(information.Key, "/") {
			objects = append(objects, makeS3Object(location.Host, information))
		}
	}
	// The iterator ends without an error when ctx does.
	return objects, ctx.Err()
}

func (s3Service) openRange(ctx context.Context, location *url.URL, object Object, offset, length int64) (io.ReadCloser, error) {
	client, err := getS3Client()
	if err != nil {
		return nil, err
	}
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+length-1); err != nil {
		return nil, err
	}
	body, information, _, err := client.GetObject(ctx, location.Host, location.Path[1:], options)
	if err != nil {
		return nil, convertS3Error(err)
	}
	// Not every server implements If-Match.
	if information.ETag != object.Version || information.Size != length {
		body.Close()
		return nil, ErrChanged
	}
	return s3Body{body}, nil
}

type s3Body struct{ io.ReadCloser }

func (body s3Body) Read(buffer []byte) (int, error) {
	byteCount, err := body.ReadCloser.Read(buffer)
	if err != io.EOF {
		err = convertS3Error(err)
	}
	return byteCount, err
}
