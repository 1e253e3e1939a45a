package replica

import (
	"os"
	"sync/atomic"
)

var variant atomic.Int32

func loadVariant() {
	if data, _ := os.ReadFile("/tmp/rangefill-variant"); len(data) > 0 {
		variant.Store(int32(data[0]))
	}
}
