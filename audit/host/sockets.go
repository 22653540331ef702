package host

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"ferry/audit/record"
)

const socketBytes = 32 << 20

// Enlarge asks for more than the system's limit first, which only root gets.
func Enlarge(socket, forced, plain int) error {
	if unix.SetsockoptInt(socket, unix.SOL_SOCKET, forced, socketBytes) == nil {
		return nil
	}
	return unix.SetsockoptInt(socket, unix.SOL_SOCKET, plain, socketBytes)
}

// Listen opens a socket at which the kernel stamps each datagram, and counts those that it drops.
func Listen(address netip.AddrPort) (*net.UDPConn, error) {
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, err
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	failure := raw.Control(func(fd uintptr) {
		err = errors.Join(Enlarge(int(fd), unix.SO_RCVBUFFORCE, unix.SO_RCVBUF),
			unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1),
			unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RXQ_OVFL, 1))
	})
	return conn, errors.Join(err, failure)
}

func ParseControl(control []byte) (at record.Time, dropped uint32) {
	messages, _ := unix.ParseSocketControlMessage(control)
	for _, message := range messages {
		switch message.Header.Type {
		case unix.SO_TIMESTAMPNS_NEW:
			at = record.Time(binary.NativeEndian.Uint64(message.Data))*time.Second + record.Time(binary.NativeEndian.Uint64(message.Data[8:]))
		case unix.SO_RXQ_OVFL:
			dropped = binary.NativeEndian.Uint32(message.Data)
		}
	}
	return at, dropped
}
