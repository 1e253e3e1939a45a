package pb

// CopyHeader returns a shallow copy of the request without its data.
func (request *PutFileRequest) CopyHeader() *PutFileRequest {
	return &PutFileRequest{
		File: request.File, Kind: request.Kind, JobId: request.JobId, Claim: request.Claim, RowCount: request.RowCount, IsReadSoon: request.IsReadSoon,
		IsVolatile: request.IsVolatile, SourceStoreId: request.SourceStoreId, ForwardStoreIds: request.ForwardStoreIds,
	}
}
