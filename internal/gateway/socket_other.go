//go:build !linux

package gateway

import "syscall"

// hasPeerClosed needs POLLRDHUP. Without it, a statement runs until it sends its result.
func hasPeerClosed(syscall.RawConn) bool { return false }
