package dataservice

import (
	"context"
	"time"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/files"
)

const (
	// maxConcurrentRangeCount limits the proposals of one bulk request that are in progress.
	maxConcurrentRangeCount = 128
	// logWriteCost is what admission charges for a proposal or a small file, which share the
	// write-ahead log with foreground requests.
	logWriteCost = 200 * time.Microsecond
)

// confirmClaim returns ERROR_CODE_STALE_TOKEN unless meta holds the claim now.
func (service *Service) confirmClaim(ctx context.Context, claim *pb.Claim) error {
	if claim.GetKey() == "" || claim.FencingToken <= 0 {
		return makeInvalidRequestError("claim key=%q, fencing_token=%d (expected a key and a token > 0)", claim.GetKey(), claim.GetFencingToken())
	}
	readContext, cancel := service.runtime.WithTimeout(ctx, requestTimeout)
	defer cancel()
	entry, err := service.config.Metadata.Get(readContext, claim.Key)
	if err != nil {
		return err
	}
	if entry.CreateRevision != claim.FencingToken {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_STALE_TOKEN, "claim key=%q has ended: fencing_token=%d (current %d)",
			claim.Key, claim.FencingToken, entry.CreateRevision)
	}
	return faults.Reach(ctx, "dataservice.claim_confirmed")
}

// runPerRange calls run concurrently for the indexes below count. It confirms claim after the wait
// for admission of each group of ranges, so that throttling does not widen the window in which a
// proposal can outlive its claim.
func (service *Service) runPerRange(ctx context.Context, claim *pb.Claim, count int, run func(index int) error) *pb.BulkResponse {
	results := make([]*pb.RangeResult, count)
	for first := 0; first < count; first += maxConcurrentRangeCount {
		end := min(first+maxConcurrentRangeCount, count)
		err := service.admission.WaitForAdmission(ctx, logWriteCost*time.Duration(end-first))
		if err == nil {
			err = service.confirmClaim(ctx, claim)
		}
		if err != nil && first == 0 {
			return &pb.BulkResponse{Error: service.makeRejection(err)}
		}
		group := concurrency.NewWaitGroup(service.runtime)
		for index := first; index < end; index++ {
			results[index] = &pb.RangeResult{Error: service.makeRejection(err)}
			if err == nil {
				group.Go(func() { results[index].Error = service.makeRejection(run(index)) })
			}
		}
		group.Wait()
	}
	return &pb.BulkResponse{Results: results}
}

// Ingest implements pb.BulkServer.
func (server *bulkServer) Ingest(ctx context.Context, request *pb.IngestRequest) (*pb.BulkResponse, error) {
	response := server.runPerRange(ctx, request.Claim, len(request.Ingests), func(index int) error {
		ingest := request.Ingests[index]
		if err := validateIngest(ingest, request.Claim); err != nil {
			return err
		}
		if err := server.checkSegmentIndex(ingest.Segment.File); err != nil {
			return err
		}
		_, err := server.proposeCommand(ctx, ingest.Header, &pb.DataCommand{Command: &pb.DataCommand_Ingest{Ingest: ingest.Segment}})
		return err
	})
	countIngestRejection(response.Error)
	for _, result := range response.Results {
		countIngestRejection(result.Error)
	}
	// An error here is a lost response.
	return response, faults.Reach(ctx, "dataservice.ingest_proposed")
}

// checkSegmentIndex rejects a staged file that is not a segment. It accepts a nil file, and one
// that replication must first copy from a peer.
func (service *Service) checkSegmentIndex(file *pb.FileReference) error {
	if file == nil || !service.files.HasFile(0, file) {
		return nil
	}
	handle, err := service.files.Acquire(files.ID{Name: file.Name})
	if err != nil {
		return err
	}
	handle.Release()
	return nil
}

// Seal implements pb.BulkServer.
func (server *bulkServer) Seal(ctx context.Context, request *pb.SealRequest) (*pb.BulkResponse, error) {
	response := server.runPerRange(ctx, request.Claim, len(request.Ranges), func(index int) error {
		header := request.Ranges[index]
		if _, err := server.proposeCommand(ctx, header, &pb.DataCommand{Command: &pb.DataCommand_Seal{Seal: &pb.Empty{}}}); err != nil {
			return err
		}
		waitContext, cancel := server.runtime.WithTimeout(ctx, requestTimeout)
		defer cancel()
		return server.ranges.WaitUntilReplicated(waitContext, header)
	})
	return response, faults.Reach(ctx, "dataservice.seal_proposed")
}

// DeleteRuns implements pb.BulkServer.
func (server *bulkServer) DeleteRuns(ctx context.Context, request *pb.DeleteRunsRequest) (*pb.BulkResponse, error) {
	jobID, err := getFileJobID(pb.FileKind_FILE_KIND_RUN, request.JobId)
	if err == nil {
		err = server.confirmClaim(ctx, request.OwnerClaim)
	}
	if err == nil {
		err = server.files.DeleteRuns(jobID, request.Names)
	}
	return &pb.BulkResponse{Error: server.makeRejection(err)}, nil
}
