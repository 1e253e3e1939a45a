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

// auditCopies returns by file name the healthy stores that records list: those that report the file as absent, and those that have read it.
func (repair *runRepair) auditCopies(ctx context.Context, records []runRecord) (missingCopies, confirmedCopies map[string][]uint64) {
	var locations []runLocation
	fileNames := map[runLocation][]string{}
	for _, record := range records {
		for _, part := range record.parts {
			for _, storeID := range selectStores(part, repair.isHealthy) {
				location := runLocation{record.jobID, storeID}
				if fileNames[location] = append(fileNames[location], part.FileName); len(fileNames[location]) == 1 {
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
			missingNames[index], confirmedNames[index] = repair.probeFiles(ctx, location, fileNames[location])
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

// probeFiles reads the first byte of each file, until the store fails.
func (repair *runRepair) probeFiles(ctx context.Context, location runLocation, names []string) (missingNames, confirmedNames []string) {
	for len(names) > 0 {
		request := &pb.ReadFilesRequest{Kind: pb.FileKind_FILE_KIND_RUN, JobId: location.jobID}
		count := min(len(names), maxAuditedExtentCount)
		for _, name := range names[:count] {
			request.Extents = append(request.Extents, &pb.FileExtent{Name: name, Length: 1})
		}
		buffer := make([]byte, count)
		err := repair.KV.ReadFiles(ctx, location.storeID, request, func() (next []byte) {
			next, buffer = buffer, nil
			return next
		})
		if rejection, isRejection := errors.AsType[*kvclient.ExtentError](err); isRejection && rejection.ExtentIndex < count {
			confirmedNames = append(confirmedNames, names[:rejection.ExtentIndex]...)
			if count = rejection.ExtentIndex + 1; pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_FILE_NOT_FOUND {
				missingNames = append(missingNames, names[rejection.ExtentIndex])
			}
		} else if err != nil {
			break
		} else {
			confirmedNames = append(confirmedNames, names[:count]...)
		}
		names = names[count:]
	}
	return missingNames, confirmedNames
}
