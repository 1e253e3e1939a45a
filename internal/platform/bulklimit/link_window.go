package bulklimit

// A rate prevents a queue only while the capacity is steady. These limits bound the bytes in flight, and
// so the queue, at any capacity: a slower link returns its credits later.

import (
	"context"
	"slices"
	"sync"
	"time"

	"rangefill/internal/platform/concurrency"
)

const (
	// A credit lets one inbound transfer use its window for creditWindowCount windows of data, and at least minCreditBytes.
	creditWindowCount = 4
	minCreditBytes    = 1 << 20
	// A fetch holds its credit mostly while it waits for the round trip and the store, so several share a window.
	fetchesPerWindow = 4
	// After creditTimeout, a credit returns and unacknowledged bytes no longer count, since the peer may be dead or paused.
	creditTimeout = 100 * time.Millisecond
	// maxCreditWait is below the senders' idle timeouts.
	maxCreditWait               = 1500 * time.Millisecond
	acknowledgementPollInterval = 500 * time.Microsecond
)

// InboundTransfer holds the credits of one transfer. It is not safe for concurrent use.
type InboundTransfer struct {
	link           *LinkLimit
	isFetch        bool
	remainingBytes int
	endUptime      time.Duration
	// returnCredit is nil without a credit.
	returnCredit func()
}

// StartInboundTransfer returns a transfer without a credit. The caller must call Finish. link may be nil.
func (link *LinkLimit) StartInboundTransfer() *InboundTransfer { return &InboundTransfer{link: link} }

// StartFetch is StartInboundTransfer for a response, whose request waits for one credit.
func (link *LinkLimit) StartFetch() *InboundTransfer {
	return &InboundTransfer{link: link, isFetch: true}
}

// WaitForCredit precedes each receipt of data. receivedBytes is the size of the previous one. It returns nil or ctx.Err().
// A transfer without a credit reads nothing, so its sender stops once the socket's window is full.
func (transfer *InboundTransfer) WaitForCredit(ctx context.Context, receivedBytes int) error {
	link := transfer.link
	if link == nil {
		return nil
	}
	runtime := link.limits.machine.runtime
	if transfer.remainingBytes -= receivedBytes; transfer.remainingBytes > 0 && runtime.GetUptime() < transfer.endUptime {
		return nil
	}
	transfer.Finish()
	windowBytes := link.GetWindowBytes()
	if windowBytes == 0 {
		return nil
	}
	credits, creditCount := link.credits, link.limits.getSetting(LinkWindowCount)
	if transfer.isFetch {
		credits, creditCount = link.fetchCredits, fetchesPerWindow*creditCount
	}
	credits.SetSlotCount(float64(creditCount))
	if err := credits.acquireSlot(ctx); err != nil {
		return err
	}
	release := sync.OnceFunc(credits.releaseSlot)
	timer := runtime.AfterFunc(creditTimeout, release)
	transfer.remainingBytes, transfer.endUptime = max(creditWindowCount*windowBytes, minCreditBytes), runtime.GetUptime()+creditTimeout
	transfer.returnCredit = func() {
		timer.Stop()
		release()
	}
	return nil
}

// Finish returns the credit. It may be called repeatedly.
func (transfer *InboundTransfer) Finish() {
	if transfer.returnCredit != nil {
		transfer.returnCredit()
	}
	transfer.returnCredit, transfer.remainingBytes = nil, 0
}

// Socket is the sending end of a bulk connection.
type Socket interface {
	// GetUnacknowledgedBytes returns the bytes that have been sent but not acknowledged, or 0 after an error.
	GetUnacknowledgedBytes() int
}

// sendWindow bounds the unacknowledged bulk bytes of a process.
type sendWindow struct {
	// mutex is held while waiting, which serves the senders in order.
	mutex concurrency.Mutex
	// sizeBytes is at least the unacknowledged part of writes.
	sizeBytes int
	writes    []socketWrite
}

type socketWrite struct {
	socket Socket
	uptime time.Duration
}

// WaitForWindow waits until few enough bytes are in flight for socket to write sizeBytes more.
func (link *LinkLimit) WaitForWindow(socket Socket, sizeBytes int) {
	maxBytes := int(link.limits.getSetting(LinkWindowCount)) * link.computeWindowBytes(Outbound)
	if maxBytes == 0 || sizeBytes < MinChargedBytes {
		return
	}
	window, runtime, meter := &link.sendWindow, link.limits.machine.runtime, &link.limits.meters[OutboundLink]
	window.mutex.Lock()
	defer window.mutex.Unlock()
	for window.sizeBytes >= maxBytes && window.measureBytes(runtime.GetUptime()) >= maxBytes {
		meter.addWaiters(1)
		_ = concurrency.Sleep(context.Background(), runtime, acknowledgementPollInterval)
		meter.addWaiters(-1)
	}
	window.writes = slices.DeleteFunc(window.writes, func(write socketWrite) bool { return write.socket == socket })
	window.writes, window.sizeBytes = append(window.writes, socketWrite{socket, runtime.GetUptime()}), window.sizeBytes+sizeBytes
}

func (window *sendWindow) measureBytes(uptime time.Duration) int {
	window.sizeBytes = 0
	window.writes = slices.DeleteFunc(window.writes, func(write socketWrite) bool {
		if uptime-write.uptime >= creditTimeout {
			return true
		}
		sizeBytes := write.socket.GetUnacknowledgedBytes()
		window.sizeBytes += sizeBytes
		// The latest writes may not have reached their sockets yet.
		return sizeBytes == 0 && uptime-write.uptime > maxTimerDelay
	})
	return window.sizeBytes
}
