package poller

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"rangefill/internal/platform/concurrency"
)

const (
	maxEventCount = 128
	// takeoverDelay is the time for which a drain callback may block before polling resumes without it.
	takeoverDelay = 100 * time.Millisecond
)

// Poller is a level-triggered epoll set. Its methods are safe for concurrent use.
type Poller struct {
	descriptor int
	// stopDescriptor becomes readable when the poller closes.
	stopDescriptor int
	onDrained      func()
	disk           *diskWriter
	runners        sync.WaitGroup
	// stopped is closed once no handler can run.
	stopped chan struct{}
	// sockets has a *Socket for each running reader.
	sockets sync.Map

	mutex    sync.Mutex
	handlers map[int32]handler
	timers   []*timer
	isClosed bool
	// drainID is 0 while the polling goroutine runs no drain callback. watchedID is lastDrainID at the
	// watchdog's last check.
	drainID, lastDrainID, watchedID uint64
	watchdog                        *time.Timer
	isWatchdogRunning               bool
}

// handler consumes the readiness of a descriptor. It returns a callback for the end of the batch, or nil.
type handler func() (drain func())

// New starts a poller that calls onDrained after each batch of handlers.
func New(onDrained func()) (*Poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	poller := &Poller{descriptor: descriptor, onDrained: onDrained, handlers: map[int32]handler{}, stopped: make(chan struct{})}
	if poller.stopDescriptor, err = poller.addEventDescriptor(func() func() { return nil }); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	poller.disk = newDiskWriter(poller)
	poller.runners.Go(poller.pollEvents)
	return poller, nil
}

// Close waits for the running callbacks and for a write in progress. The readers of the remaining sockets then fail.
func (poller *Poller) Close() {
	poller.mutex.Lock()
	poller.isClosed = true
	poller.mutex.Unlock()
	_, _ = unix.Write(poller.stopDescriptor, binary.NativeEndian.AppendUint64(nil, 1))
	poller.runners.Wait()
	close(poller.stopped)
	poller.disk.releaseResources()
	for _, timer := range poller.timers {
		timer.closeDescriptor()
	}
	_, _ = unix.Close(poller.stopDescriptor), unix.Close(poller.descriptor)
}

func (poller *Poller) addHandler(descriptor int, handle handler) error {
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	return poller.addHandlerLocked(descriptor, handle)
}

func (poller *Poller) addHandlerLocked(descriptor int, handle handler) error {
	if poller.isClosed {
		return net.ErrClosed
	}
	err := unix.EpollCtl(poller.descriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)})
	if err == nil {
		poller.handlers[int32(descriptor)] = handle
	}
	return os.NewSyscallError("epoll_ctl", err)
}

// removeHandler may be called only by the descriptor's handler.
func (poller *Poller) removeHandler(descriptor int) {
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	_ = unix.EpollCtl(poller.descriptor, unix.EPOLL_CTL_DEL, descriptor, nil)
	delete(poller.handlers, int32(descriptor))
}

func (poller *Poller) addEventDescriptor(handle handler) (int, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return 0, os.NewSyscallError("eventfd", err)
	}
	if err := poller.addHandler(descriptor, handle); err != nil {
		return 0, errors.Join(err, unix.Close(descriptor))
	}
	return descriptor, nil
}

// consumeCounter resets an eventfd or a timerfd, and reports whether it was readable.
func consumeCounter(descriptor int) bool {
	var counter uint64
	_, _, errno := unix.RawSyscall(unix.SYS_READ, uintptr(descriptor), uintptr(unsafe.Pointer(&counter)), unsafe.Sizeof(counter))
	return errno == 0
}

func (poller *Poller) pollEvents() {
	events := make([]unix.EpollEvent, maxEventCount)
	var drains []func()
	for {
		eventCount, err := unix.EpollWait(poller.descriptor, events, -1)
		if err == unix.EINTR {
			continue
		} else if err != nil {
			panic(fmt.Sprintf("epoll_wait on descriptor=%d: %v", poller.descriptor, err))
		}
		for _, event := range events[:eventCount] {
			poller.mutex.Lock()
			handle := poller.handlers[event.Fd]
			poller.mutex.Unlock()
			if drain := handle(); drain != nil {
				drains = append(drains, drain)
			}
		}
		drainID := poller.beginDrain()
		poller.onDrained()
		for _, drain := range drains {
			drain()
		}
		if drains = slices.Delete(drains, 0, len(drains)); !poller.endDrain(drainID) {
			return
		}
	}
}

func (poller *Poller) beginDrain() (drainID uint64) {
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	poller.lastDrainID++
	if poller.drainID = poller.lastDrainID; !poller.isWatchdogRunning {
		poller.startWatchdog()
	}
	return poller.drainID
}

func (poller *Poller) endDrain(drainID uint64) (shouldPoll bool) {
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	if poller.drainID != drainID {
		return false
	}
	poller.drainID = 0
	return !poller.isClosed
}

// startWatchdog requires mutex.
func (poller *Poller) startWatchdog() {
	if poller.isWatchdogRunning = true; poller.watchdog == nil {
		poller.watchdog = time.AfterFunc(takeoverDelay, poller.replaceBlockedRunner)
	} else {
		poller.watchdog.Reset(concurrency.GetTickDelay(takeoverDelay))
	}
}

func (poller *Poller) replaceBlockedRunner() {
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	switch poller.isWatchdogRunning = false; {
	case poller.isClosed:
	case poller.lastDrainID != poller.watchedID:
		poller.watchedID = poller.lastDrainID
		poller.startWatchdog()
	case poller.drainID != 0:
		poller.drainID = 0
		poller.runners.Go(poller.pollEvents)
	}
}
