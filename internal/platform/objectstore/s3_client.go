package objectstore

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	defaultS3Endpoint = "https://s3.amazonaws.com"
	s3ClientLifetime  = time.Minute
	// credentialFailureDuration is how long a failure of the AWS profile explains a refused request.
	credentialFailureDuration = time.Minute
)

// s3IdleTimeout ends a connection on which a read or a write transfers nothing, and the wait for the AWS profile.
var s3IdleTimeout = time.Minute

// s3Client is replaced after s3ClientLifetime, so that a running process finds rotated credentials.
var s3Client struct {
	sync.Mutex
	client *minio.Core
	expiry time.Time
}

// SetS3IdleTimeout replaces the idle timeout of later requests, and returns the previous one. Tests of stalls shorten it.
func SetS3IdleTimeout(timeout time.Duration) (previous time.Duration) {
	s3Client.Lock()
	defer s3Client.Unlock()
	previous, s3IdleTimeout, s3Client.client = s3IdleTimeout, timeout, nil
	return previous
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
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	dial, idleTimeout := transport.DialContext, s3IdleTimeout
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return idleTimeoutConnection{connection, idleTimeout}, nil
	}
	return minio.NewCore(endpoint.Host, &minio.Options{
		Creds:  credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &profileProvider{timeout: idleTimeout}}),
		Secure: endpoint.Scheme == "https", Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")), Transport: anonymousGuard{transport},
	})
}

// anonymousGuard limits the anonymous requests that replace signed ones while the AWS profile fails. They may read a public bucket.
// They must not create an object that anyone owns, and a server may hide from them an object that exists.
type anonymousGuard struct{ http.RoundTripper }

func (guard anonymousGuard) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Header.Get("Authorization") != "" || !hasProfileFailed() {
		return guard.RoundTripper.RoundTrip(request)
	}
	if request.Method == http.MethodGet || request.Method == http.MethodHead {
		response, err := guard.RoundTripper.RoundTrip(request)
		if err != nil || response.StatusCode != http.StatusNotFound {
			return response, err
		}
		response.Body.Close()
	} else if request.Body != nil {
		request.Body.Close()
	}
	return nil, errors.New("the AWS profile yields no credentials")
}

// idleTimeoutConnection extends both deadlines in each call, because the read of a response is pending while its request is written.
type idleTimeoutConnection struct {
	net.Conn
	timeout time.Duration
}

func (connection idleTimeoutConnection) Read(buffer []byte) (int, error) {
	_ = connection.SetDeadline(time.Now().Add(connection.timeout)) // It fails only if the read does.
	return connection.Conn.Read(buffer)
}

func (connection idleTimeoutConnection) Write(data []byte) (int, error) {
	_ = connection.SetDeadline(time.Now().Add(connection.timeout)) // It fails only if the write does.
	return connection.Conn.Write(data)
}

// profileHistory tells an AWS profile that has failed from one that was never set up.
var profileHistory struct {
	sync.Mutex
	hasSucceeded    bool
	lastFailureTime time.Time
}

// profileProvider updates profileHistory. The chain of providers discards its error, and sends an anonymous request.
type profileProvider struct {
	credentials.FileAWSCredentials
	timeout time.Duration
}

// retrieveWithTimeout abandons a credential_process that does not end, which the library would await forever.
func (provider *profileProvider) retrieveWithTimeout(credentialContext *credentials.CredContext) (credentials.Value, error) {
	var value credentials.Value
	attempt, finished := credentials.FileAWSCredentials{}, make(chan error, 1)
	go func() {
		var err error
		value, err = attempt.RetrieveWithCredContext(credentialContext)
		finished <- err
	}()
	select {
	case err := <-finished:
		provider.FileAWSCredentials = attempt
		return value, err
	case <-time.After(provider.timeout):
		provider.FileAWSCredentials = credentials.FileAWSCredentials{}
		return credentials.Value{}, os.ErrDeadlineExceeded
	}
}

// RetrieveWithCredContext implements credentials.Provider.
func (provider *profileProvider) RetrieveWithCredContext(credentialContext *credentials.CredContext) (credentials.Value, error) {
	value, err := provider.retrieveWithTimeout(credentialContext)
	pathErr, isPathError := errors.AsType[*fs.PathError](err)
	hasProcessFailed := errors.As(err, new(*exec.ExitError)) || isPathError && pathErr.Op == "fork/exec" || errors.Is(err, os.ErrDeadlineExceeded)
	profileHistory.Lock()
	defer profileHistory.Unlock()
	if value.AccessKeyID != "" {
		profileHistory.hasSucceeded = true
	} else if profileHistory.hasSucceeded || hasProcessFailed || errors.As(err, new(*url.Error)) {
		profileHistory.lastFailureTime = time.Now()
	}
	return value, err
}

func hasProfileFailed() bool {
	profileHistory.Lock()
	defer profileHistory.Unlock()
	return time.Since(profileHistory.lastFailureTime) < credentialFailureDuration
}
