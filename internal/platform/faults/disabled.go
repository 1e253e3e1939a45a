//go:build !faultinject

package faults

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
)

// IsEnabled reports whether this binary has fault injection.
const IsEnabled = false

// IsDisabled reports whether a test has removed the safeguard.
func IsDisabled(Safeguard) bool { return false }

// Reach marks a named point, at which a test can pause, crash, panic or return an error.
func Reach(context.Context, string) error { return nil }

// SkewTime applies an injected clock jump.
func SkewTime(now time.Time) time.Time { return now }

// WrapFS adds injected disk faults to a store's file system.
func WrapFS(fileSystem vfs.FS) vfs.FS { return fileSystem }

// RemoveAtPowerLoss names a file in memory, which an injected power loss removes.
func RemoveAtPowerLoss(string) {}

// WrapConn adds injected partitions and delays to a connection dialled to address.
func WrapConn(connection net.Conn, _ string) net.Conn { return connection }

// IsSendImpaired reports whether a write to address must pass through WrapConn's result.
func IsSendImpaired(string) bool { return false }

// Duplicator resends the messages of one frame connection.
type Duplicator struct{}

// ScheduleDuplicate may call its last argument later with a copy of the message.
func (*Duplicator) ScheduleDuplicate(string, any, func(any)) {}

// GetDialOptions returns the interceptors that delay and duplicate requests.
func GetDialOptions() []grpc.DialOption { return nil }

// RegisterHandlers adds the fault control endpoints to a node's HTTP server.
func RegisterHandlers(*http.ServeMux) {}

// AdmitAsynchronousWrite reports whether a durable write may bypass WrapFS's result.
func AdmitAsynchronousWrite() bool { return true }

// RecordAsynchronousWrite tells an injected power loss that such a write has made a file durable up to endOffset.
func RecordAsynchronousWrite(_ string, _ int) {}
