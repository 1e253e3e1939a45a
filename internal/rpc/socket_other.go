//go:build !linux

package rpc

func (*tcpSocket) limitUnsentBytes(int) {}

func (*tcpSocket) setReceiveWindow(int) {}
