package main

import (
	"encoding/binary"
	"io"
	"log"
	"net/http"
	"net/netip"
	"syscall"
	"time"
	"unsafe"
)

// route picks one of the ready switches by rendezvous hashing, or -1 if there is none.
func (e *edge) route(hash uint64) int {
	best, bestScore := -1, uint64(0)
	for i, isReady := range e.ready {
		score := (hash + uint64(i+1)*0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
		score = (score ^ score>>31) * 0x94d049bb133111eb
		if score ^= score >> 29; isReady && score >= bestScore {
			best, bestScore = i, score
		}
	}
	return best
}

// followReadiness asks a switch five times a second whether it wants traffic.
func (e *edge) followReadiness(i int, host netip.Addr) {
	client := http.Client{Timeout: 500 * time.Millisecond}
	for ; ; time.Sleep(200 * time.Millisecond) {
		answer, err := client.Get("http://" + host.String() + ":9701/readyz")
		isReady := err == nil && answer.StatusCode == http.StatusOK
		if err == nil {
			io.Copy(io.Discard, answer.Body)
			answer.Body.Close()
		}
		e.Lock()
		if e.ready[i] != isReady {
			log.Printf("%.3f the router finds switch %d ready: %v", seconds(now()), i, isReady)
		}
		e.ready[i] = isReady
		e.Unlock()
	}
}

// delayLine hands back, late and in order, every packet that is routed to the TUN device "line". It never returns.
func delayLine(delay time.Duration) {
	const setInterface, tunWithNoHeader = 0x400454ca, 0x1001
	device := must(syscall.Open("/dev/net/tun", syscall.O_RDWR, 0))
	var request [40]byte
	copy(request[:], "line")
	binary.NativeEndian.PutUint16(request[16:], tunWithNoHeader)
	if _, _, err := syscall.Syscall(syscall.SYS_IOCTL, uintptr(device), setInterface, uintptr(unsafe.Pointer(&request))); err != 0 {
		log.Fatal(err)
	}
	type held struct {
		due    time.Time
		packet []byte
	}
	queue := make(chan held, 1<<16)
	go func() {
		worst := 50 * time.Millisecond
		for next := range queue {
			if late := time.Since(next.due); late > 2*worst {
				log.Printf("the delay line is itself %v late, for want of a core", late)
				worst = late
			}
			if wait := time.Until(next.due); wait > 0 {
				span := syscall.NsecToTimespec(int64(wait)) // time.Sleep rounds up to a millisecond
				syscall.Nanosleep(&span, nil)
			}
			syscall.Write(device, next.packet)
		}
	}()
	for buffer := make([]byte, 65536); ; {
		if length, _ := syscall.Read(device, buffer); length > 0 {
			queue <- held{time.Now().Add(delay), append([]byte(nil), buffer[:length]...)}
		}
	}
}
