//go:build !linux

package rpc

func (*tcpSocket) limitUnsentBytes(int) {}

func (*tcpSocket) setReceiveWindow(int) {}

// GetUnacknowledgedBytes implements bulklimit.Socket.
func (*tcpSocket) GetUnacknowledgedBytes() int { return 0 }
