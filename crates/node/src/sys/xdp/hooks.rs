//! Finds the BPF programs that a datagram passes between XDP and the edge's socket. Any of them may be a filter.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;

use super::Device;

const BPF_PROG_QUERY: libc::c_int = 16;
const BPF_CGROUP_INET_INGRESS: u32 = 0;
const BPF_SK_LOOKUP: u32 = 36;
const BPF_TCX_INGRESS: u32 = 46;
/// A cgroup's programs include those that it inherits.
const BPF_F_QUERY_EFFECTIVE: u32 = 1;

/// The kernel's `bpf_attr` for a query.
#[derive(Default)]
#[repr(C, align(8))]
struct Query {
    target: u32,
    hook: u32,
    flags: u32,
    unused: [u32; 3],
    programs: u32,
    rest: [u32; 9],
}

/// Asks the device, the network namespace and this process's cgroup. It needs `CAP_NET_ADMIN`.
pub(super) fn has_programs(device: &Device) -> io::Result<bool> {
    let of_file = |file: File, hook, flags| is_taken(file.as_raw_fd().cast_unsigned(), hook, flags);
    Ok(is_taken(device.index, BPF_TCX_INGRESS, 0)?
        || of_file(File::open("/proc/self/ns/net")?, BPF_SK_LOOKUP, 0)?
        || own_cgroup()?
            .map_or(Ok(false), |it| of_file(it, BPF_CGROUP_INET_INGRESS, BPF_F_QUERY_EFFECTIVE))?)
}

/// A kernel that lacks the hook has no program there.
fn is_taken(target: u32, hook: u32, flags: u32) -> io::Result<bool> {
    let mut query = Query { target, hook, flags, ..Query::default() };
    // SAFETY: the query has the size that is given, and no pointer for the kernel to follow.
    if unsafe { libc::syscall(libc::SYS_bpf, BPF_PROG_QUERY, &raw mut query, size_of::<Query>()) } == 0 {
        return Ok(query.programs > 0);
    }
    let error = io::Error::last_os_error();
    if error.raw_os_error() == Some(libc::EINVAL) { Ok(false) } else { Err(error) }
}

/// None if no cgroup of version 2 is mounted where this process can see it.
fn own_cgroup() -> io::Result<Option<File>> {
    let (groups, mounts) = (fs::read_to_string("/proc/self/cgroup")?, fs::read("/proc/self/mounts")?);
    let Some(own) = groups.lines().find_map(|line| line.strip_prefix("0::")) else { return Ok(None) };
    Ok(String::from_utf8_lossy(&mounts).lines().find_map(|line| match Vec::from_iter(line.split(' '))[..] {
        [_, root, "cgroup2", ..] => File::open(format!("{root}{own}")).ok(),
        _ => None,
    }))
}
