package plan

import (
	"encoding/binary"
	"math/bits"
	"net/netip"
	"slices"
)

const (
	ICMP = 1
	TCP  = 6
	UDP  = 17

	firstPort       = 1536
	portsPerAddress = 64000
)

// Slot is a flow's slot, as docs/design/ defines it.
func (p *Plan) Slot(protocol uint8, balanced bool, client, server netip.AddrPort) int {
	fields := appendEnd(nil, client)
	if !balanced {
		fields = appendEnd(append([]byte{protocol}, fields...), server)
	}
	slot, _ := bits.Mul64(sipHash13(p.HashKey, fields), Slots)
	return int(slot)
}

// SlotOfPort is the slot that owns a public address:port, or -1 if that is not in the pool.
func SlotOfPort(public netip.AddrPort) int {
	position := slices.Index(Pool, public.Addr())
	if position < 0 || public.Port() < firstPort {
		return -1
	}
	return (position*portsPerAddress + int(public.Port()) - firstPort) % Slots
}

func appendEnd(to []byte, end netip.AddrPort) []byte {
	return binary.BigEndian.AppendUint16(append(to, end.Addr().AsSlice()...), end.Port())
}

func sipHash13(key [16]byte, data []byte) uint64 {
	k0, k1 := binary.BigEndian.Uint64(key[:]), binary.BigEndian.Uint64(key[8:])
	v0, v1, v2, v3 := k0^0x736f6d6570736575, k1^0x646f72616e646f6d, k0^0x6c7967656e657261, k1^0x7465646279746573
	round := func() {
		v0, v2 = v0+v1, v2+v3
		v1, v3 = bits.RotateLeft64(v1, 13)^v0, bits.RotateLeft64(v3, 16)^v2
		v0, v2 = bits.RotateLeft64(v0, 32)+v3, v2+v1
		v1, v3 = bits.RotateLeft64(v1, 17)^v2, bits.RotateLeft64(v3, 21)^v0
		v2 = bits.RotateLeft64(v2, 32)
	}
	padded := make([]byte, len(data)/8*8+8)
	copy(padded, data)
	padded[len(padded)-1] = byte(len(data))
	for block := range slices.Chunk(padded, 8) {
		word := binary.LittleEndian.Uint64(block)
		v3 ^= word
		round()
		v0 ^= word
	}
	v2 ^= 0xff
	round()
	round()
	round()
	return v0 ^ v1 ^ v2 ^ v3
}
