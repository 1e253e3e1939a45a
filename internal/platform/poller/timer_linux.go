package poller

import (
	"errors"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

type timer struct {
	mutex sync.Mutex
	// descriptor is -1 once the poller has closed.
	descriptor int
}

// NewTimer returns a function that has the poller call onExpiry, as a handler, after a delay. Each
// call replaces the previous delay.
func (poller *Poller) NewTimer(onExpiry func()) (start func(delay time.Duration), err error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	err = poller.addHandlerLocked(descriptor, func() func() {
		if consumeCounter(descriptor) {
			onExpiry()
		}
		return nil
	})
	if err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	created := &timer{descriptor: descriptor}
	poller.timers = append(poller.timers, created)
	return created.setDelay, nil
}

func (timer *timer) setDelay(delay time.Duration) {
	timer.mutex.Lock()
	defer timer.mutex.Unlock()
	_ = unix.TimerfdSettime(timer.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(max(delay.Nanoseconds(), 1))}, nil)
}

func (timer *timer) closeDescriptor() {
	timer.mutex.Lock()
	defer timer.mutex.Unlock()
	_ = unix.Close(timer.descriptor)
	timer.descriptor = -1
}
