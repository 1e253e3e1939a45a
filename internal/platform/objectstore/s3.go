package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	defaultS3Endpoint = "https://s3.amazonaws.com"
	s3ClientLifetime  = time.Minute
)

type s3Service struct{}

// s3Client is replaced after s3ClientLifetime, so that a running process finds rotated credentials.
var s3Client struct {
	sync.Mutex
	client *minio.Core
	expiry time.Time
}

func getS3Client() (_ *minio.Core, err error) {
	s3Client.Lock()
	defer s3Client.Unlock()
	if s3Client.client == nil || time.Now().After(s3Client.expiry) {
		s3Client.client, err = newS3Client()
		s3Client.expiry = time.Now().Add(s3ClientLifetime)
	}
	return s3Client.client, err
}

// newS3Client never asks an instance metadata service. Without credentials, its requests are anonymous.
func newS3Client() (*minio.Core, error) {
	endpoint, err := url.Parse(cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), defaultS3Endpoint))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("invalid AWS_ENDPOINT_URL_S3 or AWS_ENDPOINT_URL (expected https://HOST[:PORT] or http://HOST[:PORT])")
	}
	return minio.NewCore(endpoint.Host, &minio.Options{
		Creds:  credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}),
		Secure: endpoint.Scheme == "https", Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
	})
}

// convertS3Error keeps only the code of a server's error, because its message may repeat the access key.
func convertS3Error(err error) error {
	response, isResponse := errors.AsType[minio.ErrorResponse](err)
	if !isResponse {
		return err
	}
	switch response.StatusCode {
	case http.StatusNotFound:
		return fmt.Errorf("%w (%s)", fs.ErrNotExist, response.Code)
	case http.StatusUnauthorized, http.StatusForbidden:
		return fmt.Errorf("%w (%s); check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", fs.ErrPermission, response.Code)
	case http.StatusPreconditionFailed, http.StatusRequestedRangeNotSatisfiable:
		return ErrChanged
	default:
		return fmt.Errorf("the S3 request failed: status=%d code=%s", response.StatusCode, response.Code)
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
		// ListObjects has escaped all that can make a pattern malformed.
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
	return body, nil
}
