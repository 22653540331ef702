//! The capabilities that a switch needs to set up AF_XDP, and must not have when it reads its first packet.
//!
//! Each thread has its own, and a new one inherits those of the thread that starts it.

use anyhow::{Result, ensure};
use caps::CapSet;
use caps::Capability::{self, *};

const FOR_XDP: [Capability; 3] = [CAP_BPF, CAP_NET_ADMIN, CAP_NET_RAW];
/// The first lifts the limit on locked memory, and the kernel takes the last in place of the others.
const ALSO_GIVEN_UP: [Capability; 3] = [CAP_IPC_LOCK, CAP_PERFMON, CAP_SYS_ADMIN];

pub(crate) fn check_for_xdp() -> Result<()> {
    let held = caps::read(None, CapSet::Effective)?;
    let missing = Vec::from_iter(FOR_XDP.iter().filter(|it| !held.contains(it)).map(Capability::to_string));
    ensure!(missing.is_empty(), "the process lacks {}", missing.join(", "));
    Ok(())
}

/// For the calling thread. It keeps any others, such as root's access to files.
pub(crate) fn give_up() -> Result<()> {
    for set in [CapSet::Effective, CapSet::Inheritable, CapSet::Permitted] {
        let mut held = caps::read(None, set)?;
        if held.extract_if(|it| FOR_XDP.contains(it) || ALSO_GIVEN_UP.contains(it)).count() > 0 {
            caps::set(None, set, &held)?;
        }
    }
    Ok(())
}
