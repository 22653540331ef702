// Edge plays everything around a tier for the fleet cases: clients, servers, backends and an ECMP router.
//
// It keeps long TCP and UDP flows open, translated and balanced, and opens short ones all the time. It retransmits nothing,
// so every loss shows. Traffic begins at SIGUSR1. At SIGTERM it prints its record as JSON, which rig/record.py judges.
// It knows only VXLAN and the switches' /readyz.
package main

import (
	"encoding/json"
	"flag"
	"log"
	"math/rand"
	"net"
	"net/netip"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"
)

var began = time.Now().Round(0)

// now is in microseconds since the start, by the clock with which the kernel stamps packets.
func now() int64 { return time.Now().Round(0).Sub(began).Microseconds() }

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	switches := flag.String("switches", "", "the switches' edge addresses, with commas between them")
	long := flag.Int("long", 8000, "long flows")
	pps := flag.Float64("pps", 4000, "packets a second on the long flows")
	churn := flag.Float64("churn", 1000, "new short flows a second")
	delay := flag.Duration("delay-line", 0, "play no traffic, and delay by this much what is routed to the device \"line\"")
	flag.Parse()
	if *delay > 0 {
		delayLine(*delay)
	}
	start, stop := make(chan os.Signal, 1), make(chan os.Signal, 1)
	signal.Notify(start, syscall.SIGUSR1)
	signal.Notify(stop, syscall.SIGTERM)

	var addresses []netip.AddrPort
	for _, address := range strings.Split(*switches, ",") {
		addresses = append(addresses, netip.MustParseAddrPort(address))
	}
	socket := listen()
	e := newEdge(len(addresses), func(frame []byte, via int) {
		// An error is a packet that a cut has dropped, which the record shows as lost.
		socket.WriteToUDPAddrPort(frame, addresses[via])
	})
	for i, address := range addresses {
		go e.followReadiness(i, address.Addr())
	}
	go e.receive(socket)

	<-start
	e.play(*long, *pps, *churn, stop)
	time.Sleep(3 * time.Second) // for the packets that are still on their way
	e.Lock()
	os.Stdout.Write(must(json.Marshal(e.summary())))
}

func listen() *net.UDPConn {
	socket := must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(192, 168, 255, 1), Port: 4789}))
	options := map[int]int{
		syscall.SO_RCVBUFFORCE: 128 << 20,
		syscall.SO_SNDBUFFORCE: 128 << 20,
		syscall.SO_TIMESTAMPNS: 1,
		syscall.SO_RXQ_OVFL:    1,
	}
	must(socket.SyscallConn()).Control(func(fd uintptr) {
		for option, value := range options {
			must(0, syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, option, value))
		}
	})
	return socket
}

// play sends the traffic until it is stopped. After a stall it makes up for 20 ms at most.
func (e *edge) play(long int, pps, churn float64, stop chan os.Signal) {
	pool, turn, last := make([]uint32, long), 0, now()
	var packetsOwed, flowsOwed float64
	for len(stop) == 0 {
		slept := now()
		time.Sleep(time.Millisecond)
		t := now()
		e.Lock()
		e.timerLate[t/1e6] = max(e.timerLate[t/1e6], t-slept-1000)
		elapsed := float64(min(t-last, 20_000)) / 1e6
		last, packetsOwed, flowsOwed = t, packetsOwed+elapsed*pps, flowsOwed+elapsed*churn
		for ; packetsOwed >= 1; packetsOwed-- {
			i := rand.Intn(8) // a quarter of the packets are on eight hot flows
			if rand.Intn(4) != 0 {
				turn = (turn + 1) % len(pool)
				i = turn
			}
			pool[i] = e.useLongFlow(pool[i], longMix[i%len(longMix)], t)
		}
		for ; flowsOwed >= 1; flowsOwed-- {
			e.open(drawShortClass())
		}
		e.Unlock()
	}
}
