package accesspath

// Costs are multiples of the time in which a scan returns one row.
const (
	// RowLookupCost is that of reading a row by its key, in a batch.
	RowLookupCost = 10.0
	// SpanCost is that of starting a scan, among others that start at once.
	SpanCost = 40.0
	// sortedRowCost is that of sorting a row.
	sortedRowCost = 0.5
	// In a scan on column blocks, a row costs BlockRowCost plus BlockByteCost for each byte that it may have, and an index
	// entry costs BlockEntryCost. One that passes the filter adds BlockMatchCost. They count CPU time, which threads do not reduce.
	BlockRowCost, BlockByteCost, BlockEntryCost, BlockMatchCost = 0.02, 0.001, 0.1, 0.2
)

// maxCheapSpanCount is the most spans whose seeks are not worth an estimate.
const maxCheapSpanCount = 1000

// GetRowCost returns the cost of each row of the path.
func (path *Path) GetRowCost() float64 {
	if path.IsCovering {
		return 1
	}
	return 1 + RowLookupCost
}

// EstimateCost returns the cost of reading rowCount rows of the path in the order that query requires.
func (path *Path) EstimateCost(query *Query, rowCount float64) float64 {
	cost := float64(len(path.Spans))*SpanCost + rowCount*path.GetRowCost()
	if path.IsRowKeyList {
		cost = float64(len(path.Spans)) * RowLookupCost
	}
	if len(query.Order) > 0 && !path.IsOrdered {
		cost += rowCount * sortedRowCost
	}
	return cost
}
