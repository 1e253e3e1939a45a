package pb

// Bulk data may fill a disk up to a reserve of 1/reserveDivisor of its capacity, within these bounds.
const (
	reserveDivisor  = 16
	minReserveBytes = 256 << 20
	maxReserveBytes = 8 << 30
)

// ComputeReserveBytes returns the space that a store leaves to transactions.
func ComputeReserveBytes(capacityBytes uint64) uint64 {
	return min(max(capacityBytes/reserveDivisor, minReserveBytes), maxReserveBytes)
}

// GetUsableBytes returns the space that a store has for bulk data.
func (statistics *StoreStatistics) GetUsableBytes() uint64 {
	availableBytes := statistics.GetAvailableBytes()
	return availableBytes - min(ComputeReserveBytes(statistics.GetCapacityBytes()), availableBytes)
}
