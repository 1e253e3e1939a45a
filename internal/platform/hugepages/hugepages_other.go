//go:build !linux

package hugepages

import "context"

// CollapseWhileBusy does nothing.
func CollapseWhileBusy(context.Context, int64) {}
