//! What another program on a worker's host can do to its sockets.

use ferry_node::sys::{Udp, reserve_port};
use socket2::{Domain, Socket, Type};

/// The kernel asks for no common user with `SO_REUSEADDR`, and looks at it again for each later bind.
#[test]
fn a_stranger_cannot_keep_a_worker_from_its_own_source_port() {
    let (_reserved, from) = reserve_port([127, 0, 0, 1].into()).unwrap();
    let stranger = Socket::new(Domain::IPV4, Type::DGRAM, None).unwrap();
    stranger.set_reuse_address(true).unwrap();
    stranger.bind(&from.into()).ok();
    stranger.set_reuse_address(false).unwrap();
    Udp::for_sending(from, u16::MAX).unwrap();
}
