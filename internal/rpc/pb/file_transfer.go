package pb

import "google.golang.org/protobuf/encoding/protowire"

// CopyHeader returns a shallow copy of the request without its data.
func (request *PutFileRequest) CopyHeader() *PutFileRequest {
	return &PutFileRequest{
		File: request.File, Kind: request.Kind, JobId: request.JobId, Claim: request.Claim, RowCount: request.RowCount, IsReadSoon: request.IsReadSoon,
		IsVolatile: request.IsVolatile, SourceStoreId: request.SourceStoreId, ForwardStoreIds: request.ForwardStoreIds, SkipsClaimCheck: request.SkipsClaimCheck,
	}
}

// LocateData returns the number and the address of the data field.
func (request *PutFileRequest) LocateData() (protowire.Number, *[]byte) { return 6, &request.Data }

// LocateData returns the number and the address of the data field.
func (response *ReadFilesResponse) LocateData() (protowire.Number, *[]byte) { return 1, &response.Data }
