// Command packetswitch forwards IP packets between the TUN devices of several network namespaces, with a delay and capped links.
//
// Usage: packetswitch PID... The namespace of the PID at index i has the address 10.9.0.(i+1) on its device tun0.
// Each line of the standard input is "INDEX ONE_WAY_MICROSECONDS BYTES_PER_SECOND STALL_SHARE", which sets the link of one
// machine. Each direction of a link is an unbounded FIFO queue, and a rate of 0 is no cap.
package main

import (
	"bufio"
	"container/heap"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A packet starts with a virtio header of 10 bytes. The last byte of its IPv4 destination follows at 19.
	headerBytes, destinationOffset = 10, 10 + 19
	maxPacketBytes                 = 65600
	meanStallDuration              = 20 * time.Millisecond
	timerSlack                     = 20 * time.Microsecond
)

type machine struct {
	descriptor                           int
	delay                                time.Duration
	bytesPerSecond, stallShare           float64
	outboundFreeTime, inboundFreeTime    time.Duration
	nextStallStartTime, nextStallEndTime time.Duration
}

// passLink returns when a packet that reaches one direction of the link at arrivalTime leaves it.
func (machine *machine) passLink(freeTime *time.Duration, arrivalTime time.Duration, sizeBytes int) time.Duration {
	for machine.stallShare > 0 && machine.nextStallEndTime < arrivalTime {
		machine.nextStallStartTime = machine.nextStallEndTime + time.Duration(rand.ExpFloat64()*float64(meanStallDuration)*(1/machine.stallShare-1))
		machine.nextStallEndTime = machine.nextStallStartTime + time.Duration(rand.ExpFloat64()*float64(meanStallDuration))
	}
	if machine.stallShare > 0 && arrivalTime >= machine.nextStallStartTime {
		arrivalTime = machine.nextStallEndTime
	}
	if *freeTime = max(*freeTime, arrivalTime); machine.bytesPerSecond > 0 {
		*freeTime += time.Duration(float64(sizeBytes) / machine.bytesPerSecond * float64(time.Second))
	}
	return *freeTime
}

type packet struct {
	data        []byte
	destination *machine
	// dueTime is the arrival at the destination's link, and then the delivery. sequence orders equal times.
	dueTime     time.Duration
	sequence    uint64
	hasLeftLink bool
}

type packetHeap []*packet

func (packets packetHeap) Len() int { return len(packets) }

func (packets packetHeap) Less(left, right int) bool {
	return packets[left].dueTime < packets[right].dueTime || packets[left].dueTime == packets[right].dueTime && packets[left].sequence < packets[right].sequence
}

func (packets packetHeap) Swap(left, right int) {
	packets[left], packets[right] = packets[right], packets[left]
}

func (packets *packetHeap) Push(value any) { *packets = append(*packets, value.(*packet)) }

func (packets *packetHeap) Pop() any {
	last := (*packets)[len(*packets)-1]
	*packets = (*packets)[:len(*packets)-1]
	return last
}

type packetSwitch struct {
	startTime time.Time
	// mutex guards the machines' settings.
	mutex       sync.Mutex
	machines    []*machine
	pending     packetHeap
	freePackets []*packet
	sequence    uint64
}

func requireSuccess(action string, err error) {
	if err != nil {
		log.Fatalf("%s: %v", action, err)
	}
}

// openDevice moves the calling thread into the namespace of pid.
func openDevice(pid string) int {
	namespace, err := unix.Open("/proc/"+pid+"/ns/net", unix.O_RDONLY, 0)
	requireSuccess("open the namespace of pid="+pid, err)
	requireSuccess("setns", unix.Setns(namespace, unix.CLONE_NEWNET))
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK, 0)
	requireSuccess("open /dev/net/tun", err)
	request, err := unix.NewIfreq("tun0")
	requireSuccess("name the device", err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	requireSuccess("create the device", unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request))
	requireSuccess("disable checksums", unix.IoctlSetInt(descriptor, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM))
	return descriptor
}

func (network *packetSwitch) readSettings() {
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var index, microseconds int
		var bytesPerSecond, stallShare float64
		_, err := fmt.Sscan(lines.Text(), &index, &microseconds, &bytesPerSecond, &stallShare)
		requireSuccess("parse "+lines.Text(), err)
		network.mutex.Lock()
		changed := network.machines[index]
		changed.delay, changed.bytesPerSecond, changed.stallShare = time.Duration(microseconds)*time.Microsecond, bytesPerSecond, stallShare
		network.mutex.Unlock()
	}
	os.Exit(0)
}

// deliverPackets returns the time until the next packet is due.
func (network *packetSwitch) deliverPackets() time.Duration {
	for len(network.pending) > 0 {
		next := network.pending[0]
		if delay := next.dueTime - time.Since(network.startTime); delay > 0 {
			return delay
		}
		if !next.hasLeftLink {
			next.dueTime, next.hasLeftLink = next.destination.passLink(&next.destination.inboundFreeTime, next.dueTime, len(next.data)), true
			heap.Fix(&network.pending, 0)
			continue
		}
		_, _ = unix.Write(next.destination.descriptor, next.data) // A failure loses the packet.
		network.freePackets = append(network.freePackets, heap.Pop(&network.pending).(*packet))
	}
	return time.Second
}

// receivePacket reports whether source had one.
func (network *packetSwitch) receivePacket(source *machine) bool {
	if len(network.freePackets) == 0 {
		network.freePackets = append(network.freePackets, &packet{data: make([]byte, maxPacketBytes)})
	}
	received := network.freePackets[len(network.freePackets)-1]
	sizeBytes, _ := unix.Read(source.descriptor, received.data[:maxPacketBytes])
	if sizeBytes <= destinationOffset {
		return false
	}
	received.data = received.data[:sizeBytes]
	if index := int(received.data[destinationOffset]) - 1; received.data[headerBytes]>>4 == 4 && index >= 0 && index < len(network.machines) {
		network.sequence++
		received.destination, received.sequence, received.hasLeftLink = network.machines[index], network.sequence, false
		received.dueTime = source.passLink(&source.outboundFreeTime, time.Since(network.startTime), sizeBytes) + received.destination.delay
		network.freePackets = network.freePackets[:len(network.freePackets)-1]
		heap.Push(&network.pending, received)
	}
	return true
}

func main() {
	runtime.LockOSThread()
	requireSuccess("set the timer slack", unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0))
	network := &packetSwitch{startTime: time.Now()}
	var descriptors []unix.PollFd
	for _, pid := range os.Args[1:] {
		descriptor := openDevice(pid)
		network.machines = append(network.machines, &machine{descriptor: descriptor})
		descriptors = append(descriptors, unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN})
	}
	go network.readSettings()
	fmt.Println("ready")
	for {
		network.mutex.Lock()
		for index, source := range network.machines {
			const maxBurstPacketCount = 4
			for count := 0; descriptors[index].Revents != 0 && count < maxBurstPacketCount && network.receivePacket(source); {
				count++
			}
		}
		timeout := unix.NsecToTimespec(network.deliverPackets().Nanoseconds())
		network.mutex.Unlock()
		_, _ = unix.Ppoll(descriptors, &timeout, nil) // An interrupted wait is repeated.
	}
}
