//go:build !linux

package member

import "net"

func limitRetransmission(net.Conn) {}
