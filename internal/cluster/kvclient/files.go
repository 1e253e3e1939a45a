package kvclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"rangefill/internal/rpc/pb"
)

const (
	fileIdleTimeout   = 5 * time.Second
	deleteRunsTimeout = 5 * time.Second
	checksumTimeout   = time.Minute
)

// transferFile makes one attempt of transfer, with at least twice the last idle timeout that expired under
// the same Counters. Streams that share a slow link can take any time per message.
func (client *Client) transferFile(ctx context.Context, storeID uint64, idleTimeout time.Duration, transfer func(idleTimeout time.Duration) error) error {
	expired := &getCounters(ctx).expiredIdleTimeout
	idleTimeout = max(idleTimeout, 2*time.Duration(expired.Load()))
	err := transfer(idleTimeout)
	if errors.Is(err, context.DeadlineExceeded) {
		expired.Store(max(expired.Load(), int64(min(idleTimeout, fileIdleTimeout<<maxBulkTimeoutDoublingCount))))
	}
	client.recordAttempt(ctx, storeID, err)
	return err
}

// PutFile makes one attempt to store request.Data, the whole file, durably on one store.
func (client *Client) PutFile(ctx context.Context, storeID uint64, request *pb.PutFileRequest) error {
	_, err := client.PutForwardedFile(ctx, storeID, nil, request)
	return err
}

// PutForwardedFile is PutFile through a store that forwards the data to peerIDs. It returns those that have stored
// the file too. Only a PutFile of its own tells why another one has not.
func (client *Client) PutForwardedFile(ctx context.Context, storeID uint64, peerIDs []uint64, request *pb.PutFileRequest) (storedPeerIDs []uint64, err error) {
	return client.putFile(ctx, storeID, peerIDs, request, fileIdleTimeout)
}

func (client *Client) putFile(ctx context.Context, storeID uint64, peerIDs []uint64, file *pb.PutFileRequest, idleTimeout time.Duration) (storedPeerIDs []uint64, err error) {
	request := file.CopyHeader()
	request.Data, request.ForwardStoreIds = file.Data, peerIDs
	var response *pb.BulkResponse
	err = client.transferFile(ctx, storeID, idleTimeout, func(idleTimeout time.Duration) (err error) {
		response, err = client.transport.PutFile(ctx, storeID, request, idleTimeout)
		return err
	})
	if err != nil {
		return nil, err
	}
	if response.Error == nil {
		getCounters(ctx).TransferredMessageCount.Add(1)
	}
	if response.Error.GetCode() == pb.ErrorCode_ERROR_CODE_STALE_TOKEN {
		getCounters(ctx).StaleTokenCount.Add(1)
	}
	return response.ForwardedStoreIds, response.Error.AsError()
}

// ExtentError is a store's rejection of one extent of a ReadFiles request.
type ExtentError struct {
	ExtentIndex int
	Rejection   *pb.Error
}

func (err *ExtentError) Error() string {
	return fmt.Sprintf("extent_index=%d: %v", err.ExtentIndex, err.Rejection)
}

// Unwrap returns the rejection.
func (err *ExtentError) Unwrap() error { return err.Rejection }

// ReadFiles makes one attempt to read the request's extents. It fills one result of getNextBuffer
// after the other, and expects an empty one exactly at the end of the response. A rejection is an *ExtentError.
func (client *Client) ReadFiles(ctx context.Context, storeID uint64, request *pb.ReadFilesRequest, getNextBuffer func() []byte) error {
	unfilled := getNextBuffer()
	onResponse := func(response *pb.ReadFilesResponse) error {
		for data := response.Data; len(data) > 0; {
			if len(unfilled) == 0 {
				return fmt.Errorf("read files from store_id=%d: %d unexpected bytes", storeID, len(data))
			}
			count := copy(unfilled, data)
			if data, unfilled = data[count:], unfilled[count:]; len(unfilled) == 0 {
				unfilled = getNextBuffer()
			}
		}
		if response.Error != nil {
			return &ExtentError{ExtentIndex: int(response.FailedExtentIndex), Rejection: response.Error}
		}
		getCounters(ctx).TransferredMessageCount.Add(1)
		return nil
	}
	err := client.transferFile(ctx, storeID, fileIdleTimeout, func(idleTimeout time.Duration) error {
		return client.transport.ReadFiles(ctx, storeID, request, idleTimeout, onResponse)
	})
	if err == nil && len(unfilled) > 0 {
		return errIncompleteResponse
	}
	return err
}

// DeleteRuns makes one attempt to delete run files from one store.
func (client *Client) DeleteRuns(ctx context.Context, storeID uint64, request *pb.DeleteRunsRequest) error {
	attemptContext, cancel := client.runtime.WithTimeout(ctx, deleteRunsTimeout)
	defer cancel()
	response, err := client.transport.DeleteRuns(attemptContext, storeID, request)
	client.recordAttempt(ctx, storeID, err)
	if err != nil {
		return err
	}
	return response.Error.AsError()
}

// ChecksumRanges makes one attempt to hash one store's replicas, and returns one result per span.
func (client *Client) ChecksumRanges(ctx context.Context, storeID uint64, request *pb.ChecksumRangesRequest) ([]*pb.RangeChecksum, error) {
	attemptContext, cancel := client.runtime.WithTimeout(ctx, checksumTimeout)
	defer cancel()
	response, err := client.transport.ChecksumRanges(attemptContext, storeID, request)
	client.recordAttempt(ctx, storeID, err)
	if err != nil {
		return nil, err
	}
	if len(response.Checksums) != len(request.Spans) {
		return nil, errIncompleteResponse
	}
	return response.Checksums, nil
}
