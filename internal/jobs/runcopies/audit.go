package runcopies

import (
	"context"
	"errors"
	"time"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	runAuditInterval = 30 * time.Second
	// runAuditTimeout limits the delay of the repairs. The next audit finds what remains.
	runAuditTimeout       = 5 * time.Second
	maxAuditedExtentCount = 1024
)

// runLocation is the directory of one job's runs on one store.
type runLocation struct{ jobID, storeID uint64 }

// auditCopies returns by file name the healthy stores that records list: those that lack the file, and those that have read its end.
func (repair *runRepair) auditCopies(ctx context.Context, records []runRecord) (missingCopies, confirmedCopies map[string][]uint64) {
	var locations []runLocation
	lastBytes := map[runLocation][]*pb.FileExtent{}
	for _, record := range records {
		for _, part := range record.parts {
			for _, storeID := range selectStores(part, repair.isHealthy) {
				location := runLocation{record.jobID, storeID}
				lastByte := &pb.FileExtent{Name: part.FileName, Offset: part.SizeBytes - min(part.SizeBytes, 1), Length: min(part.SizeBytes, 1)}
				if lastBytes[location] = append(lastBytes[location], lastByte); len(lastBytes[location]) == 1 {
					locations = append(locations, location)
				}
			}
		}
	}
	ctx, cancel := repair.Runtime.WithTimeout(ctx, runAuditTimeout)
	defer cancel()
	missingNames, confirmedNames := make([][]string, len(locations)), make([][]string, len(locations))
	group, _ := concurrency.NewGroup(ctx, repair.Runtime, 0)
	for index, location := range locations {
		group.Go(func() error {
			missingNames[index], confirmedNames[index] = repair.probeFiles(ctx, location, lastBytes[location])
			return nil
		})
	}
	_ = group.Wait()
	missingCopies, confirmedCopies = map[string][]uint64{}, map[string][]uint64{}
	for index, location := range locations {
		for _, name := range missingNames[index] {
			missingCopies[name] = append(missingCopies[name], location.storeID)
		}
		for _, name := range confirmedNames[index] {
			confirmedCopies[name] = append(confirmedCopies[name], location.storeID)
		}
	}
	return missingCopies, confirmedCopies
}

// probeFiles reads the extents until the store fails. It deletes a file that is too short, whose name would prevent an intact copy.
func (repair *runRepair) probeFiles(ctx context.Context, location runLocation, extents []*pb.FileExtent) (missingNames, confirmedNames []string) {
	for len(extents) > 0 {
		readCount := min(len(extents), maxAuditedExtentCount)
		request := &pb.ReadFilesRequest{Kind: pb.FileKind_FILE_KIND_RUN, JobId: location.jobID, Extents: extents[:readCount]}
		var buffer []byte
		for _, extent := range request.Extents {
			buffer = append(buffer, make([]byte, extent.Length)...)
		}
		err := repair.KV.ReadFiles(ctx, location.storeID, request, func() (next []byte) {
			next, buffer = buffer, nil
			return next
		})
		if rejection, isRejection := errors.AsType[*kvclient.ExtentError](err); isRejection && rejection.ExtentIndex < readCount {
			readCount = rejection.ExtentIndex
			name, code := extents[readCount].Name, pb.GetErrorCode(err)
			if code == pb.ErrorCode_ERROR_CODE_FILE_NOT_FOUND || code == pb.ErrorCode_ERROR_CODE_INVALID_REQUEST &&
				repair.KV.DeleteRuns(ctx, location.storeID, &pb.DeleteRunsRequest{JobId: location.jobID, OwnerClaim: repair.Claim, Names: []string{name}}) == nil {
				missingNames = append(missingNames, name)
			}
		} else if err != nil {
			break
		}
		for _, extent := range extents[:readCount] {
			confirmedNames = append(confirmedNames, extent.Name)
		}
		extents = extents[min(readCount+1, len(request.Extents)):]
	}
	return missingNames, confirmedNames
}
