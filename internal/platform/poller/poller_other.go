//go:build !linux

package poller

import (
	"errors"
	"net"
	"time"
)

// Poller is unavailable on this operating system.
type Poller struct{}

// Socket is unavailable on this operating system.
type Socket struct{ net.Conn }

// New always fails, so the other functions are never called.
func New(func()) (*Poller, error) { return nil, errors.ErrUnsupported }

func (*Poller) Close()                                                       {}
func (*Poller) NewTimer(func()) (func(time.Duration), error)                 { return nil, errors.ErrUnsupported }
func (*Poller) AdoptSocket(*net.TCPConn) (*Socket, error)                    { return nil, errors.ErrUnsupported }
func (*Poller) StartDurableWrite(uintptr, []byte, int, int, func(bool)) bool { return false }
func (*Poller) TakeSegmentCounts() (_, _ uint32)                             { return 0, 0 }
func (*Socket) RunReader(_, _ func())                                        {}
func (*Socket) WriteWithoutBlocking([]byte) int                              { return 0 }
