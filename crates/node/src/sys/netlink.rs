//! What the host's netlink tables have in common. See netlink(7).

use std::io::{self, Read};

use socket2::{Socket, Type};
use zerocopy::IntoBytes;

pub const HEADER_BYTES: usize = size_of::<libc::nlmsghdr>();

/// None if the kernel lacks the subsystem.
pub fn open(protocol: libc::c_int) -> io::Result<Option<Socket>> {
    match Socket::new(libc::AF_NETLINK.into(), Type::DGRAM, Some(protocol.into())) {
        Err(error) if error.raw_os_error() == Some(libc::EPROTONOSUPPORT) => Ok(None),
        socket => socket.map(Some),
    }
}

/// Whether a dump has an entry that `matters`, which is given each with its header. A kernel that lacks the subsystem has none.
pub fn has_entry(
    protocol: libc::c_int,
    kind: u16,
    body: &[u32],
    mut matters: impl FnMut(&[u8]) -> bool,
) -> io::Result<bool> {
    let Some(mut socket) = open(protocol)? else { return Ok(false) };
    let bytes = (HEADER_BYTES + size_of_val(body)) as u32;
    let flags = (libc::NLM_F_REQUEST | libc::NLM_F_DUMP) as u16;
    socket.send(&[bytes.as_bytes(), kind.as_bytes(), flags.as_bytes(), &[0; 8], body.as_bytes()].concat())?;
    let mut reply = vec![0; 64 << 10];
    loop {
        let bytes = socket.read(&mut reply)?;
        let mut rest = &reply[..bytes];
        while let Some(&[l0, l1, l2, l3, k0, k1]) = rest.first_chunk() {
            if libc::c_int::from(u16::from_ne_bytes([k0, k1])) < libc::NLMSG_MIN_TYPE {
                return Ok(false);
            }
            let length = (u32::from_ne_bytes([l0, l1, l2, l3]) as usize).max(HEADER_BYTES);
            if matters(rest.get(..length).unwrap_or(rest)) {
                return Ok(true);
            }
            rest = rest.get(length.next_multiple_of(4)..).unwrap_or_default();
        }
    }
}

pub fn word(bytes: &[u8], at: usize) -> Option<u16> {
    Some(u16::from_ne_bytes(*bytes.get(at..)?.first_chunk()?))
}

/// The value of this kind among a message's attributes.
pub fn attribute(mut attributes: &[u8], kind: u16) -> Option<&[u8]> {
    loop {
        let length = usize::from(word(attributes, 0)?);
        let value = attributes.get(4..length)?;
        if word(attributes, 2)? & libc::NLA_TYPE_MASK as u16 == kind {
            return Some(value);
        }
        attributes = attributes.get(length.next_multiple_of(4)..)?;
    }
}
