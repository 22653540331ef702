//! Loads `redirect.bpf.c`, and attaches it to one device.

use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use aya::maps::{Array, Map, XskMap};
use aya::programs::{Xdp, XdpMode};
use aya::{Ebpf, EbpfLoader, Pod};
use memmap2::{MmapOptions, MmapRaw};

use super::Device;

/// A peer whose datagrams go to the UDP socket comes back to AF_XDP once it has sent none for this long.
pub const PEER_PAUSE: Duration = Duration::from_secs(1);

/// It is kept in the repository, so that building Ferry takes no compiler for BPF.
static OBJECT: &[u8] = aya::include_bytes_aligned!("redirect.bpf.o");
const STAMP_BYTES: usize = 64;

/// As `struct settings` in the program.
#[derive(Clone, Copy)]
#[repr(C)]
struct Settings {
    pause_ns: u64,
    any_diverted_until_ns: u64,
    address: [u8; 16],
    device: u32,
    is_ipv6: u32,
    mac: [u8; 6],
    port: [u8; 2],
}

// SAFETY: it is all integers, with no padding.
unsafe impl Pod for Settings {}

pub(super) struct Program {
    loaded: Ebpf,
    last_stamps: MmapRaw,
}

impl Program {
    /// Until a queue is [redirected](Self::redirect), its frames all go to the kernel.
    pub fn attach(edge: SocketAddr, device: &Device) -> Result<Self> {
        let mut loaded = EbpfLoader::new()
            .map_max_entries("SOCKETS", device.queues)
            .map_max_entries("LAST_STAMPS", device.queues)
            .load(OBJECT)?;
        let settings = Settings {
            pause_ns: PEER_PAUSE.as_nanos() as u64,
            any_diverted_until_ns: 0,
            address: match edge.ip() {
                IpAddr::V4(address) => (u128::from(address.to_bits()) << 96).to_be_bytes(),
                IpAddr::V6(address) => address.octets(),
            },
            device: device.index,
            is_ipv6: edge.is_ipv6().into(),
            mac: device.mac,
            port: edge.port().to_be_bytes(),
        };
        Array::<_, Settings>::try_from(map(&mut loaded, "SETTINGS")?)?.set(0, settings, 0)?;
        let Map::Array(stamps) = map(&mut loaded, "LAST_STAMPS")? else { bail!("LAST_STAMPS is no array") };
        let last_stamps = MmapOptions::new()
            .len(device.queues as usize * STAMP_BYTES)
            .map_raw(stamps.fd().as_fd().as_raw_fd())?;
        let program: &mut Xdp = loaded.program_mut("ferry_edge").context("no program")?.try_into()?;
        program.load()?;
        // The kernel's emulation for other drivers is slower than a socket.
        program.attach_to_if_index(device.index, XdpMode::Driver)?;
        Ok(Self { loaded, last_stamps })
    }

    pub fn redirect(&mut self, queue: u32, socket: BorrowedFd<'_>) -> Result<()> {
        Ok(XskMap::try_from(map(&mut self.loaded, "SOCKETS")?)?.set(queue, socket, 0)?)
    }

    /// No device has the index 0, so the program then passes every frame, on all queues at once.
    pub fn stop_redirecting(&mut self) -> Result<()> {
        let mut settings = Array::<_, Settings>::try_from(map(&mut self.loaded, "SETTINGS")?)?;
        let stopped = Settings { device: 0, ..settings.get(&0, 0)? };
        Ok(settings.set(0, stopped, 0)?)
    }

    /// For each queue, when its last redirected frame arrived.
    pub fn last_stamps_ns(&self) -> impl Iterator<Item = u64> {
        (0..self.last_stamps.len()).step_by(STAMP_BYTES).map(|at| {
            // SAFETY: this is an aligned word of the mapping, which the program writes whole.
            unsafe { AtomicU64::from_ptr(self.last_stamps.as_mut_ptr().add(at).cast()) }
                .load(Ordering::Acquire)
        })
    }
}

fn map<'a>(loaded: &'a mut Ebpf, name: &str) -> Result<&'a mut Map> {
    loaded.map_mut(name).with_context(|| format!("the program has no map {name}"))
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_compiled_program_is_up_to_date() {
        let source = include_bytes!("redirect.bpf.c");
        assert!(super::OBJECT.windows(source.len()).any(|it| it == source), "run `make xdp-program`");
    }
}
