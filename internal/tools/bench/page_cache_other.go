//go:build !linux

package bench

import "errors"

func evictFromPageCache(string) error { return errors.New("--cold-cache requires Linux") }
