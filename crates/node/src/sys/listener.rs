//! Options of a TCP listener.

use std::io;
use std::net::TcpListener;
use std::time::Duration;

/// The kernel keeps a new connection to itself until its first bytes have come, or this much time has passed.
pub fn defer_accept(listener: &TcpListener, patience: Duration) -> io::Result<()> {
    super::udp::set_option(listener, libc::SOL_TCP, libc::TCP_DEFER_ACCEPT, patience.as_secs() as libc::c_int)
}
