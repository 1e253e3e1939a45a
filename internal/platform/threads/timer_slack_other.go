//go:build !linux

package threads

// RestoreTimerSlack has an effect only on Linux.
func RestoreTimerSlack() {}
