//go:build !linux

package node

func relaxTimers() {}

func shortenTimeSlice() {}
