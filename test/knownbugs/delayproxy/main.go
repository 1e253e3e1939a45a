// Command delayproxy delays the TCP connections that an nft rule redirects to it. overload_support.py starts it.
//
// Each line of the standard input is "PORT MINIMUM_MICROSECONDS MEAN_JITTER_MICROSECONDS". It sets the one-way delay of
// both directions for the connections to PORT, or for all other ports if PORT is 0. The jitter is exponentially distributed.
package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"time"
)

const (
	listenAddress = "127.0.0.1:999"
	// originalDestinationOption is SO_ORIGINAL_DST of Linux.
	originalDestinationOption = 80
	// bypassMark exempts the proxy's own connections from the nft rule.
	bypassMark = 1
)

type delay struct{ minimum, meanJitter time.Duration }

type chunk struct {
	data         []byte
	deliveryTime time.Time
}

var delaysByPort sync.Map

func drawDelay(port int) time.Duration {
	value, isFound := delaysByPort.Load(port)
	if !isFound {
		value, _ = delaysByPort.Load(0)
	}
	selected := value.(delay)
	return selected.minimum + time.Duration(rand.ExpFloat64()*float64(selected.meanJitter))
}

func copyWithDelay(source, destination net.Conn, port int) {
	chunks := make(chan chunk, 1024)
	go func() {
		defer close(chunks)
		for buffer := make([]byte, 32<<10); ; {
			length, err := source.Read(buffer)
			if err != nil {
				return
			}
			chunks <- chunk{append([]byte(nil), buffer[:length]...), time.Now().Add(drawDelay(port))}
		}
	}()
	for next := range chunks {
		time.Sleep(time.Until(next.deliveryTime))
		if _, err := destination.Write(next.data); err != nil {
			source.Close()
		}
	}
	destination.Close()
}

func getOriginalPort(connection *net.TCPConn) (port int) {
	rawConnection, _ := connection.SyscallConn()
	_ = rawConnection.Control(func(descriptor uintptr) {
		// The option returns a sockaddr_in, which fits in an ipv6_mreq.
		if address, err := syscall.GetsockoptIPv6Mreq(int(descriptor), syscall.IPPROTO_IP, originalDestinationOption); err == nil {
			port = int(address.Multiaddr[2])<<8 | int(address.Multiaddr[3])
		}
	})
	return port
}

func serveConnection(client *net.TCPConn) {
	dialer := net.Dialer{Control: func(_, _ string, rawConnection syscall.RawConn) error {
		return rawConnection.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_MARK, bypassMark)
		})
	}}
	port := getOriginalPort(client)
	server, err := dialer.Dial("tcp", fmt.Sprintf("127.0.0.1:%d", port))
	if err != nil {
		_ = client.SetLinger(0)
		client.Close()
		return
	}
	go copyWithDelay(client, server, port)
	copyWithDelay(server, client, port)
}

func main() {
	delaysByPort.Store(0, delay{})
	listener, err := net.Listen("tcp", listenAddress)
	if err != nil {
		log.Fatal(err)
	}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				log.Fatal(err)
			}
			go serveConnection(client.(*net.TCPConn))
		}
	}()
	fmt.Println("listening")
	for {
		var port int
		var minimumMicroseconds, meanJitterMicroseconds int64
		if _, err := fmt.Scanln(&port, &minimumMicroseconds, &meanJitterMicroseconds); err != nil {
			return
		}
		delaysByPort.Store(port, delay{time.Duration(minimumMicroseconds) * time.Microsecond, time.Duration(meanJitterMicroseconds) * time.Microsecond})
	}
}
