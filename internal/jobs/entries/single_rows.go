package entries

import (
	"iter"
	"math"

	"rangefill/internal/encoding/block"
)

// SplitSingleRows yields each row as a batch of its own, which is valid until the next.
func SplitSingleRows(rows *block.Rows) iter.Seq[*block.Rows] { return SplitRows(rows, math.MaxInt) }
