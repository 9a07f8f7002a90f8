//! Sees each large `fallocate` of some processes before the kernel does. One that is refused whole leaves no other trace.
//!
//! It takes Linux 5.7, and `CAP_SYS_ADMIN` or a process that can gain no privileges. No process can have two such watchers.

use std::io;
use std::path::Path;

/// What tells one disk from another.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct DiskMarks {
    /// As [`crate::disk_bytes`] gives it. That shows through a container's layers.
    bytes: u64,
    /// `None` where a file's device isn't its disk's.
    device: Option<u64>,
}

impl DiskMarks {
    pub fn of(path: &Path) -> io::Result<Self> {
        Ok(Self { bytes: crate::disk_bytes(path)?, device: sure_device(path) })
    }

    pub fn may_be(self, other: Self) -> bool {
        self.bytes == other.bytes && self.device.zip(other.device).is_none_or(|(one, other)| one == other)
    }
}

/// Layers and subvolumes have devices of their own.
fn sure_device(_path: &Path) -> Option<u64> {
    #[cfg(target_os = "linux")]
    if ![libc::OVERLAYFS_SUPER_MAGIC as u32, libc::BTRFS_SUPER_MAGIC as u32]
        .contains(&(rustix::fs::statfs(_path).ok()?.f_type as u32))
    {
        return _path.metadata().ok().as_ref().map(std::os::unix::fs::MetadataExt::dev);
    }
    None
}

/// What was asked of a disk.
#[derive(Clone, Copy)]
pub struct RoomRequest {
    pub disk: DiskMarks,
    pub free_bytes: u64,
    /// Without what the file may have already.
    pub bytes: u64,
}

#[cfg(all(target_os = "linux", any(target_arch = "x86_64", target_arch = "aarch64")))]
pub use linux::RoomRequests;

#[cfg(not(all(target_os = "linux", any(target_arch = "x86_64", target_arch = "aarch64"))))]
pub struct RoomRequests;

#[cfg(not(all(target_os = "linux", any(target_arch = "x86_64", target_arch = "aarch64"))))]
impl RoomRequests {
    pub fn of<T: Send>(_bytes_max: u32, start: impl FnOnce() -> io::Result<T> + Send) -> io::Result<(T, Self)> {
        Ok((start()?, Self))
    }

    pub async fn serve(self, _note: impl Fn(RoomRequest) + Clone + Send + 'static) {}
}

#[cfg(all(target_os = "linux", any(target_arch = "x86_64", target_arch = "aarch64")))]
mod linux {
    use super::{DiskMarks, RoomRequest, io};
    use libc::{BPF_ABS, BPF_JEQ, BPF_JGT, BPF_JMP, BPF_JSET, BPF_LD, BPF_RET, BPF_W, seccomp_data, seccomp_notif};
    use rustix::event::{PollFd, PollFlags, Timespec, poll};
    use std::mem::offset_of;
    use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
    use std::os::unix::fs::MetadataExt;
    use std::sync::Arc;
    use tokio::io::Interest;
    use tokio::io::unix::AsyncFd;

    /// As the audit system numbers it.
    const ARCHITECTURE: u32 = if cfg!(target_arch = "x86_64") { 0xc000_003e } else { 0xc000_00b7 };
    const MODES_THAT_TAKE_NO_ROOM: i32 =
        libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_COLLAPSE_RANGE | libc::FALLOC_FL_INSERT_RANGE;

    /// Empty where the system allows no watcher. Once it is dropped, such requests fail.
    pub struct RoomRequests(Option<AsyncFd<OwnedFd>>);

    impl RoomRequests {
        /// Those for over `bytes_max`, of the processes that `start` starts and of all below them. Call it in a runtime.
        pub fn of<T: Send>(bytes_max: u32, start: impl FnOnce() -> io::Result<T> + Send) -> io::Result<(T, Self)> {
            let runtime = tokio::runtime::Handle::current();
            // A filter stays with its thread for good.
            let filtered = || {
                let _context = runtime.enter();
                // SAFETY: it owns the descriptor, which so stays open and the same.
                let listener =
                    filter(bytes_max).map(|it| unsafe { AsyncFd::register_with_interest(it, Interest::READABLE) });
                let requests = Self(listener.transpose()?);
                Ok((start()?, requests))
            };
            std::thread::scope(|scope| {
                let thread = std::thread::Builder::new().spawn_scoped(scope, filtered)?;
                thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
            })
        }

        /// Each request goes on once `note` has returned. It ends with the last of the processes.
        pub async fn serve(self, note: impl Fn(RoomRequest) + Clone + Send + 'static) {
            let Some(listener) = self.0.map(Arc::new) else { return };
            while let Ok(mut ready) = listener.readable().await {
                // The call that takes one would wait.
                let mut waiting = [PollFd::new(listener.get_ref(), PollFlags::IN)];
                if poll(&mut waiting, Some(&Timespec::default())).is_err() {
                    continue;
                } else if waiting[0].revents().contains(PollFlags::HUP) {
                    return;
                } else if !waiting[0].revents().contains(PollFlags::IN) {
                    ready.clear_ready();
                } else if let Some(call) = receive(listener.get_ref()) {
                    let (listener, note) = (listener.clone(), note.clone());
                    tokio::task::spawn_blocking(move || {
                        describe(&call).into_iter().for_each(note);
                        let_pass(listener.get_ref(), &call);
                    });
                }
            }
        }
    }

    fn filter(bytes_max: u32) -> Option<OwnedFd> {
        let step = |code: u32, k, jt, jf| libc::sock_filter { code: code as u16, jt, jf, k };
        let load = |offset: usize| step(BPF_LD | BPF_W | BPF_ABS, offset as u32, 0, 0);
        let [mode, length] = [1, 3].map(|index| offset_of!(seccomp_data, args) + index * size_of::<u64>());
        // A jump says how many steps to skip if its test holds, and if it doesn't.
        let mut steps = [
            load(offset_of!(seccomp_data, arch)),
            step(BPF_JMP | BPF_JEQ, ARCHITECTURE, 0, 9),
            load(offset_of!(seccomp_data, nr)),
            step(BPF_JMP | BPF_JEQ, libc::SYS_fallocate as u32, 0, 7),
            load(mode),
            step(BPF_JMP | BPF_JSET, MODES_THAT_TAKE_NO_ROOM as u32, 5, 0),
            load(length + size_of::<u32>()),
            step(BPF_JMP | BPF_JGT, 0, 2, 0),
            load(length),
            step(BPF_JMP | BPF_JGT, bytes_max, 0, 1),
            step(BPF_RET, libc::SECCOMP_RET_USER_NOTIF, 0, 0),
            step(BPF_RET, libc::SECCOMP_RET_ALLOW, 0, 0),
        ];
        let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
        // The last has no effect here, but kernels that are too old to let a call pass refuse it.
        let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER
            | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW
            | libc::SECCOMP_FILTER_FLAG_TSYNC_ESRCH;
        // SAFETY: the program outlives the call, which gives a new descriptor.
        unsafe {
            let listener = libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &program);
            (listener >= 0).then(|| OwnedFd::from_raw_fd(listener as i32))
        }
    }

    /// `None` if its process has been interrupted.
    fn receive(listener: &OwnedFd) -> Option<seccomp_notif> {
        // SAFETY: zeros are a valid record, which this request fills in.
        unsafe {
            let mut call: seccomp_notif = std::mem::zeroed();
            (libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_RECV, &mut call) == 0).then_some(call)
        }
    }

    fn describe(call: &seccomp_notif) -> Option<RoomRequest> {
        let [descriptor, _, offset, length, ..] = call.data.args;
        let path = std::path::PathBuf::from(format!("/proc/{}/fd/{}", call.pid, descriptor as i32));
        let file = path.metadata().ok().filter(|it| it.is_file())?;
        let (disk, free_bytes) = (DiskMarks::of(&path).ok()?, crate::free_disk_bytes(&path).ok()?);
        let had = (file.blocks() * 512).min(file.len().saturating_sub(offset));
        i64::try_from(length).ok().map(|_| RoomRequest { disk, free_bytes, bytes: length.saturating_sub(had) })
    }

    fn let_pass(listener: &OwnedFd, call: &seccomp_notif) {
        let flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32;
        let answer = libc::seccomp_notif_resp { id: call.id, val: 0, error: 0, flags };
        // SAFETY: this request reads that record.
        let send = || unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &answer) };
        while send() != 0 && io::Error::last_os_error().kind() == io::ErrorKind::Interrupted {}
    }
}
