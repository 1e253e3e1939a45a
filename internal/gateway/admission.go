package gateway

// Work that waits inside the cluster holds locks and timestamps, times out and is sent again, so goodput
// falls as concurrency rises. Excess statements wait here instead, where they cost nothing. See journal/overload.md.

import (
	"cmp"
	"container/list"
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/gateway/blockscan"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

const (
	minSlotCount, initialSlotCount, maxSlotCount = 32, 64, 2048
	// While statements wait, each one that ends moves the slot count by slotStep, so that half of them meet the target latency.
	// Below a quarter of the target it adds a whole slot, which doubles the count per round trip.
	slotStep = 0.25
	// The target latency is targetRoundTripCount recent round trips to the meta leader, and at least minTargetLatency.
	minTargetLatency     = 250 * time.Millisecond
	targetRoundTripCount = 30
	// A statement is overdue after slotLifetimeFactor times the target latency, or once it waits for an unavailable
	// range. It runs on, and a credit frees its slot. Under overload nearly all statements would become overdue, so
	// credits come from those that meet the target latency. The credits of a tick find out whether any does.
	slotLifetimeFactor  = 4
	creditsPerStatement = 4
	creditsPerTick      = 2
	// While clients time out, waits are limited to their timeout divided by waitLimitDivisor, and the target latency to half of that.
	waitLimitDivisor   = 4
	minWaitLimit       = 25 * time.Millisecond
	saturationDuration = 500 * time.Millisecond
)

var (
	errOverloaded = sqlerror.LockWaitTimeout.New("The cluster is overloaded and clients are timing out; the statement was not started")

	waitingGauge = promauto.NewGauge(prometheus.GaugeOpts{Name: "rangefill_gateway_waiting_statements", Help: "Statements that wait for admission."})
	shedCount    = promauto.NewCounter(prometheus.CounterOpts{
		Name: "rangefill_gateway_shed_statements_total", Help: "Statements rejected because their client would probably have timed out.",
	})
)

// admissionQueue limits the number of running statements of one class, and admits the others in order.
type admissionQueue struct {
	mutex         sync.Mutex
	slotCount     float64
	targetLatency time.Duration
	// The lists hold *ticket values, oldest first.
	running, overdue, waiting list.List
	creditCount               int
	timeouts                  clientTimeouts
	allowance                 latencyAllowance
	// saturationEndUptime is saturationDuration after the last rejection.
	saturationEndUptime time.Duration
}

// ticket is a statement in an admissionQueue, whose mutex guards it.
type ticket struct {
	queue *admissionQueue
	// owner is the list that holds element, or nil.
	owner   *list.List
	element *list.Element
	// startUptime is when the ticket entered owner.
	startUptime   time.Duration
	arrivalUptime time.Duration
	// expiredStartUptime is the admission of a statement that has outlasted its slot, if isExpired.
	expiredStartUptime time.Duration
	isExpired          bool
	// result is nil if the statement was admitted at once, and otherwise receives one value.
	result chan error
	// hasYielded is true once the statement has waited for another client.
	hasYielded atomic.Bool
}

func newAdmissionQueue() *admissionQueue {
	return &admissionQueue{slotCount: initialSlotCount, targetLatency: minTargetLatency}
}

func (entry *ticket) moveTo(owner *list.List, now time.Duration) {
	if entry.owner == &entry.queue.waiting {
		waitingGauge.Dec()
	}
	if entry.owner != nil {
		entry.owner.Remove(entry.element)
	}
	if entry.owner, entry.startUptime = owner, now; owner != nil {
		entry.element = owner.PushBack(entry)
	}
}

// addTicket must be followed by releaseSlot. It returns nil if the queue is full.
func (queue *admissionQueue) addTicket(now time.Duration) *ticket {
	entry := &ticket{queue: queue, arrivalUptime: now}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.rejectIfFull(now) {
		return nil
	}
	if queue.waiting.Len() == 0 && queue.findFreeSlot() {
		entry.moveTo(&queue.running, now)
	} else {
		entry.result = make(chan error, 1)
		entry.moveTo(&queue.waiting, now)
		waitingGauge.Inc()
	}
	return entry
}

func (entry *ticket) waitForSlot(ctx context.Context) error {
	if entry.result == nil {
		return nil
	}
	select {
	case err := <-entry.result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (entry *ticket) releaseSlot(now time.Duration) {
	queue := entry.queue
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if latency := now - entry.startUptime; entry.owner == &queue.running {
		queue.recordLatency(now, latency)
		if queue.adjustSlotCount(latency); latency <= queue.targetLatency {
			queue.addCredits(creditsPerStatement)
		}
	} else if entry.isExpired && !entry.hasYielded.Load() {
		queue.recordLatency(now, now-entry.expiredStartUptime)
	}
	entry.moveTo(nil, now)
	queue.admitWaiters(now)
}

func (entry *ticket) markOverdue(now time.Duration) {
	queue := entry.queue
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if entry.owner == &queue.running {
		entry.moveTo(&queue.overdue, now)
		queue.admitWaiters(now)
	}
}

// yieldSlot frees the slot of a statement that waits for a client's action, and so puts no load on the cluster.
func (entry *ticket) yieldSlot(now time.Duration) {
	queue := entry.queue
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if entry.owner != &queue.waiting {
		entry.hasYielded.Store(true)
		entry.moveTo(nil, now)
		queue.admitWaiters(now)
	}
}

func (queue *admissionQueue) addCredits(count int) {
	queue.creditCount = min(queue.creditCount+count, int(queue.slotCount))
}

// findFreeSlot spends credits on overdue statements, and reports whether a slot is free.
func (queue *admissionQueue) findFreeSlot() bool {
	for ; queue.creditCount > 0 && queue.overdue.Len() > 0; queue.creditCount-- {
		queue.overdue.Front().Value.(*ticket).moveTo(nil, 0)
	}
	return queue.running.Len()+queue.overdue.Len() < int(queue.slotCount)
}

func (queue *admissionQueue) recordLatency(now, latency time.Duration) {
	// The slots that a long round trip justifies are no step of the allowance.
	isTargetRaised := queue.targetLatency <= queue.allowance.allowedLatency
	if queue.allowance.recordLatency(now, latency, queue.slotCount, queue.waiting.Len() > 0, !queue.timeouts.hasRecentAbandonment(now)) && isTargetRaised {
		queue.slotCount = minSlotCount
	}
}

func (queue *admissionQueue) adjustSlotCount(latency time.Duration) {
	switch {
	case queue.waiting.Len() == 0:
	case latency > queue.targetLatency:
		queue.slotCount = max(queue.slotCount-slotStep, minSlotCount)
	case latency < queue.targetLatency/4:
		queue.slotCount = min(queue.slotCount+1, maxSlotCount)
	default:
		queue.slotCount = min(queue.slotCount+slotStep, maxSlotCount)
	}
}

func (queue *admissionQueue) getWaitLimit() time.Duration {
	return max(queue.timeouts.meanAge/waitLimitDivisor, minWaitLimit)
}

// isFull reports whether a further statement would probably be rejected after its wait, which costs more than a rejection now.
func (queue *admissionQueue) isFull(now time.Duration) bool {
	return now < queue.saturationEndUptime && queue.waiting.Len() >= int(queue.slotCount) && now-queue.waiting.Front().Value.(*ticket).startUptime > minWaitLimit
}

func (queue *admissionQueue) rejectIfFull(now time.Duration) (isRejected bool) {
	if isRejected = queue.isFull(now); isRejected {
		queue.recordRejection(now)
	}
	return isRejected
}

func (queue *admissionQueue) recordRejection(now time.Duration) {
	queue.saturationEndUptime = now + saturationDuration
	shedCount.Inc()
}

func (queue *admissionQueue) admitWaiters(now time.Duration) {
	for queue.waiting.Len() > 0 {
		switch oldest := queue.waiting.Front().Value.(*ticket); {
		case queue.timeouts.isConfirmed && now-oldest.startUptime > queue.getWaitLimit():
			oldest.moveTo(nil, now)
			oldest.result <- errOverloaded
			queue.recordRejection(now)
		case queue.findFreeSlot():
			oldest.moveTo(&queue.running, now)
			oldest.result <- nil
		default:
			return
		}
	}
}

// recordAbandonment notes that a client has disconnected age after it sent a statement. Reconnecting costs
// more than several statements, so the queue then answers such clients before they time out.
func (queue *admissionQueue) recordAbandonment(now, age time.Duration) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.waiting.Len() > 0 {
		queue.timeouts.recordAbandonment(now, age)
	}
}

// isOverloaded reports whether clients have recently abandoned waiting statements.
func (queue *admissionQueue) isOverloaded() bool {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return queue.timeouts.abandonmentCount >= minAbandonmentCount
}

func (queue *admissionQueue) isSaturated(now time.Duration) bool {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return queue.waiting.Len() > 0 || now < queue.saturationEndUptime
}

// handleTick expires slots and waits.
func (queue *admissionQueue) handleTick(now, roundTrip time.Duration) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.targetLatency = max(minTargetLatency, targetRoundTripCount*roundTrip)
	allowedLatency := queue.allowance.allowedLatency
	if queue.timeouts.expireEvidence(now); queue.timeouts.isConfirmed {
		queue.targetLatency = min(queue.targetLatency, max(queue.getWaitLimit()/2, targetRoundTripCount*roundTrip, minWaitLimit))
		allowedLatency = min(allowedLatency, queue.timeouts.meanAge/2)
	}
	slotLifetime := slotLifetimeFactor * max(queue.targetLatency, min(allowedLatency, maxSharedLatency))
	queue.targetLatency = max(queue.targetLatency, allowedLatency)
	for queue.running.Len() > 0 {
		oldest := queue.running.Front().Value.(*ticket)
		if now-oldest.startUptime < slotLifetime {
			break
		}
		queue.adjustSlotCount(now - oldest.startUptime)
		oldest.isExpired, oldest.expiredStartUptime = true, oldest.startUptime
		oldest.moveTo(&queue.overdue, now)
	}
	queue.addCredits(creditsPerTick)
	queue.admitWaiters(now)
}

// rejectsUnparsed reports whether the queue for the first keyword of text is full. Under overload most statements
// are rejected, so the cost of a rejection decides the goodput.
func (connection *connection) rejectsUnparsed(text string) bool {
	queue := connection.server.writeQueue
	switch keyword := text[:min(len(text), len("SELECT "))]; {
	case strings.EqualFold(keyword, "SELECT "):
		queue = connection.server.readQueue
	case !strings.EqualFold(keyword, "INSERT ") && !strings.EqualFold(keyword, "UPDATE ") && !strings.EqualFold(keyword, "DELETE "):
		return false
	}
	if connection.session.HasSnapshot() {
		return false
	}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return queue.rejectIfFull(time.Duration(getUptime()))
}

// admitStatement waits for a slot of queue. finishAdmission must follow.
func (connection *connection) admitStatement(queue *admissionQueue, statement *sqlparse.Statement) error {
	blockscan.CountStatement()
	entry := queue.addTicket(time.Duration(getUptime()))
	if entry == nil {
		return connection.session.WaitForAdmission(connection.ctx, statement, func(context.Context) error { return errOverloaded })
	}
	connection.ticket.Store(entry)
	if entry.result == nil {
		return nil
	}
	return connection.session.WaitForAdmission(connection.ctx, statement, func(ctx context.Context) error {
		connection.isQueued.Store(true)
		defer connection.isQueued.Store(false)
		return cmp.Or(entry.waitForSlot(ctx), connection.checkClient(entry))
	})
}

// checkClient abandons a delayed statement whose client has disconnected.
func (connection *connection) checkClient(entry *ticket) error {
	if time.Duration(getUptime())-entry.arrivalUptime > watchInterval && connection.hasClientDisconnected() {
		connection.abandonStatement()
	}
	return connection.ctx.Err()
}

func (connection *connection) finishAdmission() {
	// The oldest statements are the running ones, so they show the first timeouts.
	if entry := connection.ticket.Load(); entry != nil && entry.result != nil {
		_ = connection.checkClient(entry)
	}
	if entry := connection.ticket.Swap(nil); entry != nil {
		entry.releaseSlot(time.Duration(getUptime()))
	}
}

// handleStall keeps the statements for an unavailable range from taking the slots of all others.
func (connection *connection) handleStall() {
	if entry := connection.ticket.Load(); entry != nil {
		entry.markOverdue(time.Duration(getUptime()))
	}
}

// beginWait keeps a statement that waits for a lock, or sleeps, from delaying the admission of others.
func (connection *connection) beginWait() (endWait func()) {
	if entry := connection.ticket.Load(); entry != nil {
		entry.yieldSlot(time.Duration(getUptime()))
	}
	connection.isWaiting.Store(true)
	return func() { connection.isWaiting.Store(false) }
}

// abandonStatement cancels the statement of a client that has disconnected.
func (connection *connection) abandonStatement() {
	// A client that gives up on a lock is no sign of overload.
	if entry, now := connection.ticket.Load(), time.Duration(getUptime()); entry != nil && connection.ctx.Err() == nil && !entry.hasYielded.Load() {
		entry.queue.recordAbandonment(now, now-entry.arrivalUptime)
	}
	connection.cancel()
}
