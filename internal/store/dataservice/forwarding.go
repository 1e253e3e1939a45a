package dataservice

import (
	"context"
	"time"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// A peer may delay an upload by minForwardWait, plus as long as the upload takes without it. A single wait ends
// after maxForwardWait, well before the sender's idle timeout.
const (
	minForwardWait = 500 * time.Millisecond
	maxForwardWait = time.Second
)

// forwardedUpload passes a file that is being received on to one peer, which treats it like any other upload. After
// a failure or a timeout it does nothing, and leaves that peer to the sender. See journal/forwarded-uploads.md.
type forwardedUpload struct {
	runtime concurrency.Runtime
	storeID uint64
	stream  pb.Bulk_PutFileClient
	cancel  context.CancelFunc
	// waitDuration is the time since startUptime that was spent waiting for the peer.
	startUptime, waitDuration time.Duration
	hasFailed                 bool
}

// forwardedUploads holds one upload per peer. They end with the context of startForwarding.
type forwardedUploads []*forwardedUpload

func (service *Service) startForwarding(ctx context.Context, request *pb.PutFileRequest) (uploads forwardedUploads) {
	for _, storeID := range request.ForwardStoreIds {
		ctx, cancel := context.WithCancel(ctx)
		upload := &forwardedUpload{runtime: service.runtime, storeID: storeID, cancel: cancel, startUptime: service.runtime.GetUptime()}
		upload.runStep(func() error {
			client, err := service.config.GetBulkClient(ctx, storeID)
			if err != nil {
				return err
			}
			if upload.stream, err = client.PutFile(ctx); err != nil {
				return err
			}
			header := request.CopyHeader()
			header.ForwardStoreIds, header.IsReadSoon = nil, false
			return upload.stream.Send(header)
		})
		uploads = append(uploads, upload)
	}
	return uploads
}

func (upload *forwardedUpload) runStep(step func() error) {
	if upload.hasFailed {
		return
	}
	stepStart := upload.runtime.GetUptime()
	otherDuration := stepStart - upload.startUptime - upload.waitDuration
	timer := upload.runtime.AfterFunc(min(minForwardWait+otherDuration-upload.waitDuration, maxForwardWait), upload.cancel)
	defer timer.Stop()
	if upload.hasFailed = step() != nil; upload.hasFailed {
		upload.cancel()
	}
	upload.waitDuration += upload.runtime.GetUptime() - stepStart
}

// sendData does not retain data.
func (uploads forwardedUploads) sendData(data []byte) {
	for _, upload := range uploads {
		upload.runStep(func() error {
			sentFileBytes.Add(float64(len(data)))
			return upload.stream.Send(&pb.PutFileRequest{Data: data})
		})
	}
}

// closeStreams lets the peers sync their files while this store does.
func (uploads forwardedUploads) closeStreams() {
	for _, upload := range uploads {
		upload.runStep(func() error { return upload.stream.CloseSend() })
	}
}

// waitForPeers returns the peers that have stored the file.
func (uploads forwardedUploads) waitForPeers() (storeIDs []uint64) {
	for _, upload := range uploads {
		var response pb.BulkResponse
		if upload.runStep(func() error { return upload.stream.RecvMsg(&response) }); !upload.hasFailed && response.Error == nil {
			storeIDs = append(storeIDs, upload.storeID)
		}
	}
	return storeIDs
}
