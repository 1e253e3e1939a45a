package rpc

import (
	"math/bits"
	"slices"

	"rangefill/internal/platform/bulklimit"
)

const (
	// bulkProtocol is gRPC on a connection of the class Bulk. A server that does not know it selects GRPCProtocol.
	bulkProtocol = "rangefill.Bulk"
	// maxUnsentBytes keeps the data that waits in a socket, where nothing can overtake it, to about one unit.
	maxUnsentBytes = bulklimit.MaxLinkUnitBytes
)

// listOfferedProtocols returns the ALPN protocols of a client that prefers protocol.
func listOfferedProtocols(protocol string) []string {
	if protocol == bulkProtocol {
		return []string{bulkProtocol, GRPCProtocol}
	}
	return []string{protocol}
}

// LimitBulkConnections passes the bytes of the Bulk and upload connections that the pool dials from now on through link.
func (pool *Pool) LimitBulkConnections(link *bulklimit.LinkLimit) { pool.link.Store(link) }

// GetLinkLimit returns the limit of LimitBulkConnections, or nil. pool may be nil.
func (pool *Pool) GetLinkLimit() *bulklimit.LinkLimit {
	if pool == nil {
		return nil
	}
	return pool.link.Load()
}

// bulkSocket passes the ciphertext of one connection through the limit of the machine's link.
type bulkSocket struct {
	// link is nil in a process without limits and for a connection within one machine. socket is nil for a relayed connection.
	link   *bulklimit.LinkLimit
	socket *tcpSocket
	// maxWindowBytes applies without traffic. windowBytes belongs to the reader, and is the value that was last set.
	maxWindowBytes, windowBytes int
	// unchargedBytes is indexed by bulklimit.Direction. Its elements belong to the reader and the writer.
	unchargedBytes [2]int
}

// markAsBulk must precede the connection's use.
func (connection *SecureConn) markAsBulk(link *bulklimit.LinkLimit, maxWindowBytes int) {
	socket, _ := connection.socket.(*tcpSocket)
	if name := FindLinkName(connection.LocalAddr().String()); name != "" && name == FindLinkName(connection.RemoteAddr().String()) {
		link = nil
	}
	bulk := &bulkSocket{link: link, socket: socket, maxWindowBytes: maxWindowBytes}
	socket.limitUnsentBytes(maxUnsentBytes)
	bulk.resizeWindow()
	connection.records.bulk = bulk
}

func (bulk *bulkSocket) resizeWindow() {
	windowBytes := bulk.maxWindowBytes
	if bulk.link != nil {
		if limitBytes := bulk.link.GetWindowBytes(); limitBytes > 0 {
			// Rounding up to three significant bits makes changes rare.
			stepBytes := 1 << max(bits.Len(uint(limitBytes))-3, 0)
			windowBytes = min((limitBytes/stepBytes+1)*stepBytes, windowBytes)
		}
	}
	if windowBytes != bulk.windowBytes {
		bulk.windowBytes = windowBytes
		bulk.socket.setReceiveWindow(windowBytes)
	}
}

func (bulk *bulkSocket) chargeBytes(direction bulklimit.Direction, sizeBytes int) {
	if bulk.unchargedBytes[direction] += sizeBytes; bulk.unchargedBytes[direction] >= bulklimit.MinChargedBytes {
		bulk.link.WaitForTransfer(direction, bulk.unchargedBytes[direction])
		bulk.unchargedBytes[direction] = 0
	}
}

// finishRead follows each read of the socket. A nil *bulkSocket limits nothing.
func (bulk *bulkSocket) finishRead(sizeBytes int) {
	if bulk != nil && bulk.link != nil {
		bulk.resizeWindow()
		bulk.chargeBytes(bulklimit.Inbound, sizeBytes)
	}
}

// writeInUnits passes data to write at the limit's rate.
func (bulk *bulkSocket) writeInUnits(data []byte, write func([]byte) (int, error)) (writtenBytes int, err error) {
	if bulk == nil || bulk.link == nil {
		return write(data)
	}
	// The margin keeps the overhead of TLS records from causing a second write.
	for unit := range slices.Chunk(data, bulk.link.GetUnitBytes()*17/16) {
		bulk.chargeBytes(bulklimit.Outbound, len(unit))
		bulk.link.WaitForWindow(bulk.socket, len(unit))
		count, err := write(unit)
		if writtenBytes += count; err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}
