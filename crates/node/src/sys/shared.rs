//! Memory that two processes share, by passing a descriptor.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut};
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::sync::atomic::AtomicU64;

use memmap2::{MmapOptions, MmapRaw};
use nix::fcntl::{FcntlArg, SealFlag, fcntl};
use nix::sys::memfd::{MFdFlags, memfd_create};
use nix::sys::socket::{ControlMessage, ControlMessageOwned, MsgFlags, recvmsg, sendmsg};
use parking_lot::Mutex;

/// Address space for [`FirstPage`]s is reserved this many at a time.
const RESERVED_PAGES: usize = 512;

/// The addresses of the reserved pages that are not in use.
static FREE_PAGES: Mutex<BTreeSet<usize>> = Mutex::new(BTreeSet::new());

/// A mapping, as words that another process may change at any moment.
pub struct Shared(MmapRaw);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    /// Only loads may be used on its words.
    Read,
    Write,
}

impl Shared {
    /// A file of zeros, which takes memory only where it is touched. Its size is sealed.
    pub fn create(words: usize) -> io::Result<OwnedFd> {
        let file =
            File::from(memfd_create("ferry-ring", MFdFlags::MFD_CLOEXEC | MFdFlags::MFD_ALLOW_SEALING)?);
        file.set_len((words * size_of::<u64>()) as u64)?;
        fcntl(&file, FcntlArg::F_ADD_SEALS(SealFlag::F_SEAL_SHRINK | SealFlag::F_SEAL_GROW))?;
        Ok(file.into())
    }

    /// From now on only the mappings that exist already can write to the file.
    pub fn seal_against_others(file: &OwnedFd) -> io::Result<()> {
        Ok(fcntl(file, FcntlArg::F_ADD_SEALS(SealFlag::F_SEAL_FUTURE_WRITE)).map(drop)?)
    }

    /// Refuses a file that could be cut short, since touching what is gone would end this process.
    pub fn map(file: &OwnedFd, access: Access) -> io::Result<Self> {
        if !SealFlag::from_bits_retain(fcntl(file, FcntlArg::F_GET_SEALS)?).contains(SealFlag::F_SEAL_SHRINK)
        {
            return Err(io::Error::other("its size is not sealed"));
        }
        match access {
            Access::Read => MmapOptions::new().map_raw_read_only(file).map(Self),
            Access::Write => MmapOptions::new().map_raw(file).map(Self),
        }
    }
}

impl AsRef<[AtomicU64]> for Shared {
    fn as_ref(&self) -> &[AtomicU64] {
        // SAFETY: the mapping is aligned to a page, cannot shrink, and lasts as long as `self`. Any bits make an atomic,
        // whoever writes them. Relaxed loads are allowed on read-only memory, and a store there only ends the process.
        unsafe { std::slice::from_raw_parts(self.0.as_ptr().cast(), self.0.len() / size_of::<u64>()) }
    }
}

/// A second mapping of the first page of a [`Shared`] file. All those of a process lie side by side.
pub struct FirstPage {
    address: usize,
    words: usize,
}

impl FirstPage {
    /// `whole` must be a mapping of this file.
    pub fn map(file: &OwnedFd, access: Access, whole: &Shared) -> io::Result<Self> {
        let page =
            Self { address: Self::reserve()?, words: whole.0.len().min(page_bytes()) / size_of::<u64>() };
        let protection = libc::PROT_READ | if access == Access::Write { libc::PROT_WRITE } else { 0 };
        page.replace(protection, libc::MAP_SHARED, file.as_raw_fd()).map(|()| page)
    }

    fn reserve() -> io::Result<usize> {
        let mut free = FREE_PAGES.lock();
        if let Some(address) = free.pop_first() {
            return Ok(address);
        }
        let pages =
            std::mem::ManuallyDrop::new(MmapOptions::new().len(RESERVED_PAGES * page_bytes()).map_anon()?);
        let first = pages.as_ptr().expose_provenance();
        free.extend((1..RESERVED_PAGES).map(|page| first + page * page_bytes()));
        Ok(first)
    }

    fn replace(&self, protection: libc::c_int, flags: libc::c_int, file: RawFd) -> io::Result<()> {
        // SAFETY: the page is reserved for `self`, and nothing borrows its words while it is being made or dropped.
        let mapped = unsafe {
            libc::mmap(self.address as _, page_bytes(), protection, flags | libc::MAP_FIXED, file, 0)
        };
        if mapped == libc::MAP_FAILED { Err(io::Error::last_os_error()) } else { Ok(()) }
    }
}

impl Drop for FirstPage {
    fn drop(&mut self) {
        if self.replace(libc::PROT_NONE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1).is_ok() {
            FREE_PAGES.lock().insert(self.address);
        }
    }
}

impl AsRef<[AtomicU64]> for FirstPage {
    fn as_ref(&self) -> &[AtomicU64] {
        // SAFETY: as for `Shared`.
        unsafe { std::slice::from_raw_parts(self.address as _, self.words) }
    }
}

fn page_bytes() -> usize {
    // SAFETY: it takes no pointer.
    unsafe { libc::sysconf(libc::_SC_PAGESIZE) as usize }
}

/// Sends bytes, and files with them, without waiting.
pub fn send_files(socket: BorrowedFd<'_>, bytes: &[u8], files: &[OwnedFd]) -> io::Result<()> {
    let files: Vec<_> = files.iter().map(AsRawFd::as_raw_fd).collect();
    let (rights, flags) =
        ([ControlMessage::ScmRights(&files)], MsgFlags::MSG_DONTWAIT | MsgFlags::MSG_NOSIGNAL);
    Ok(sendmsg::<()>(socket.as_raw_fd(), &[IoSlice::new(bytes)], &rights, flags, None).map(drop)?)
}

/// What [`send_files`] sent, if that was a few bytes and a few files.
pub fn receive_files(socket: BorrowedFd<'_>) -> io::Result<(Vec<u8>, Vec<OwnedFd>)> {
    // There is room for as many as one message can have, so that none is opened and then overlooked.
    let (mut bytes, mut control, mut files) = (vec![0; 256], nix::cmsg_space!([RawFd; 253]), Vec::new());
    let mut buffers = [IoSliceMut::new(&mut bytes)];
    let message =
        recvmsg::<()>(socket.as_raw_fd(), &mut buffers, Some(&mut control), MsgFlags::MSG_CMSG_CLOEXEC)?;
    for control in message.cmsgs()? {
        if let ControlMessageOwned::ScmRights(descriptors) = control {
            // SAFETY: the kernel has just opened each for this process, and nothing else knows of it.
            files.extend(descriptors.into_iter().map(|fd| unsafe { OwnedFd::from_raw_fd(fd) }));
        }
    }
    let length = message.bytes;
    bytes.truncate(length);
    Ok((bytes, files))
}
