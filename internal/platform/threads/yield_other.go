//go:build !linux

package threads

func yieldThread() {}
