// Package record is all that passes from a run to the checker: packets, notes and faults. It judges nothing.
package record

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"time"

	"ferry/audit/plan"
)

// Time is since the Unix epoch, so that instants and durations add up with no conversions.
type Time = time.Duration

func Now() Time { return Time(time.Now().UnixNano()) }

// Clock writes a time as the nodes' logs do.
func Clock(t Time) string { return time.Unix(0, int64(t)).UTC().Format("15:04:05.000000") }

const PacketsFile = "packets.bin"

type What uint8

const (
	Opened     What = 1 + iota // a flow, before its first packet
	Sent                       // a packet of ours went to a switch
	Arrived                    // it came out
	Refused                    // a reset or an ICMP error that the tier made came out
	Damaged                    // something came out that is neither, or has a wrong checksum
	Challenged                 // a bare ACK that the tier made came out, to make a client send its SYN again
)

// The directions of a flow.
const (
	Forth = 0
	Back  = 1
)

// TCP's flags.
const (
	FIN = 0x01
	SYN = 0x02
	RST = 0x04
	ACK = 0x10
)

// TooBig is a flag of the record's own: the packet is an ICMP error, which one end sends about a packet of the other's.
const TooBig = 0x80

// An Event is one line of the packet record. Flows and packets are each numbered from 0, with no gaps.
type Event struct {
	What      What
	At        Time
	Flow      uint32
	Packet    uint32
	Direction uint8
	Switch    uint8
	Protocol  uint8
	Flags     uint8
	Side      plan.Side
	// An echo's identifier is the port of the end that asks.
	Source, Destination netip.AddrPort
	// From is the sender of the VXLAN datagram.
	From netip.AddrPort
}

const eventBytes = 40

func (e Event) appendTo(b []byte) []byte {
	b = append(b, byte(e.What), e.Direction, e.Switch, e.Protocol, e.Flags, byte(e.Side))
	b = binary.BigEndian.AppendUint64(b, uint64(e.At))
	b = binary.BigEndian.AppendUint32(b, e.Flow)
	b = binary.BigEndian.AppendUint32(b, e.Packet)
	for _, end := range [...]netip.AddrPort{e.Source, e.Destination, e.From} {
		var address [4]byte
		if end.IsValid() {
			address = end.Addr().As4()
		}
		b = binary.BigEndian.AppendUint16(append(b, address[:]...), end.Port())
	}
	return b
}

func decode(b []byte) Event {
	end := func(b []byte) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(b)), binary.BigEndian.Uint16(b[4:]))
	}
	return Event{
		What: What(b[0]), Direction: b[1], Switch: b[2], Protocol: b[3], Flags: b[4], Side: plan.Side(b[5]),
		At: Time(binary.BigEndian.Uint64(b[6:])), Flow: binary.BigEndian.Uint32(b[14:]),
		Packet: binary.BigEndian.Uint32(b[18:]), Source: end(b[22:]), Destination: end(b[28:]), From: end(b[34:]),
	}
}

func (e Event) String() string {
	what := [...]string{"", "opened", "sent", "arrived", "refused", "damaged", "challenged"}[e.What]
	line := fmt.Sprintf("%s %-7s flow %d packet %d protocol %d flags %02x %s %s > %s",
		Clock(e.At), what, e.Flow, e.Packet, e.Protocol, e.Flags, e.Side, e.Source, e.Destination)
	switch e.What {
	case Opened:
		return line
	case Sent:
		return fmt.Sprintf("%s to switch-%d", line, e.Switch)
	}
	return fmt.Sprintf("%s from %s", line, e.From)
}

// WritePackets writes events until the channel closes. It has a goroutine to itself, so a slow disk delays no packet.
func WritePackets(path string, events <-chan Event) error {
	file, err := os.Create(path)
	out := bufio.NewWriterSize(file, 1<<20)
	for event := range events {
		out.Write(event.appendTo(out.AvailableBuffer())) // Flush reports any error.
	}
	if err != nil {
		return err
	}
	return errors.Join(out.Flush(), file.Close())
}

func ReadPackets(path string, each func(Event)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	in, b := bufio.NewReaderSize(file, 1<<20), make([]byte, eventBytes)
	for {
		if _, err := io.ReadFull(in, b); err == io.EOF {
			return nil
		} else if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		each(decode(b))
	}
}
