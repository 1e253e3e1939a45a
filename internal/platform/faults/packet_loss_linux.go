//go:build faultinject

package faults

import (
	"net/netip"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// socketPollInterval bounds the time for which a new connection escapes packet loss.
const socketPollInterval = 5 * time.Millisecond

// packetLossMutex orders the removal of one state's filters before the next state's.
var packetLossMutex sync.Mutex

// dropPackets attaches a drop-all filter to this process's sockets that are connected to
// state.PacketLossAddresses, until the state is replaced.
func dropPackets(state *stateVersion) {
	packetLossMutex.Lock()
	defer packetLossMutex.Unlock()
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: 0}}
	for {
		visitSockets(state.PacketLossAddresses, func(descriptor int) {
			_ = unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
		})
		select {
		case <-time.After(socketPollInterval):
		case <-state.replaced:
			visitSockets(state.PacketLossAddresses, func(descriptor int) {
				_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
			})
			return
		}
	}
}

func visitSockets(remoteAddresses []string, visit func(descriptor int)) {
	isMatch := func(descriptor int) bool {
		peer, _ := unix.Getpeername(descriptor)
		address, isIPv4 := peer.(*unix.SockaddrInet4)
		return isIPv4 && slices.Contains(remoteAddresses, netip.AddrPortFrom(netip.AddrFrom4(address.Addr), uint16(address.Port)).String())
	}
	entries, _ := os.ReadDir("/proc/self/fd")
	for _, entry := range entries {
		descriptor, err := strconv.Atoi(entry.Name())
		if err != nil || !isMatch(descriptor) {
			continue
		}
		// The duplicate pins the socket, because the owner may close descriptor and reuse its number.
		duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			continue
		}
		if isMatch(duplicate) {
			visit(duplicate)
		}
		_ = unix.Close(duplicate)
	}
}
