//! A child that is born before its command is known, and waits in its cgroups just short of its exec.

use super::vfork::{ARGUMENTS_MAX, Birth, Program};
use crate::supervise::{PipeEnd, StandardEnds, Starting};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::net::{self, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags};
use rustix::process::{self, Pid, Signal, WaitId, WaitIdOptions};
use std::io::{self, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, IntoRawFd, OwnedFd, RawFd};
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::sync::{Arc, OnceLock};

/// The child finds its program in the memory that it borrows, and is woken by the message that brings its streams.
pub struct WaitingChild {
    pub(super) program: Arc<OnceLock<Program>>,
    pub(super) socket: UnixStream,
    pub(super) birth: Birth,
    pub(super) starting: Starting,
    /// They must stay open until its birth, which [`Self::living`] waits for.
    pub(super) _lent: [OwnedFd; 2],
}

impl WaitingChild {
    pub fn could_run(&self, arguments: usize) -> bool {
        arguments <= ARGUMENTS_MAX && !self.birth.is_due() && self.living().is_some()
    }

    /// Its id, unless it has died. Its end is then yet to be reaped.
    pub fn living(&self) -> Option<Pid> {
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        self.birth.wait().filter(|&pid| matches!(process::waitid(WaitId::Pid(pid), options), Ok(None)))
    }

    pub fn kill(&self) {
        _ = self.living().map(|pid| process::kill_process(pid, Signal::KILL));
    }

    /// `before_exec` may only make system calls. If the child has died, that counts as a shortage.
    pub fn run(
        self,
        command: &Command,
        StandardEnds { input, output, errors }: StandardEnds,
        before_exec: impl Fn() -> io::Result<()> + Send + Sync + 'static,
    ) -> io::Result<(Pid, Starting)> {
        let pid = self.living().ok_or(Errno::AGAIN)?;
        _ = self.program.set(Program::new(command, before_exec)?);
        let ends = Vec::from_iter([output, errors].into_iter().chain(input));
        PipeEnd::send_all(&ends, &self.socket, b"!").map_err(|_| Errno::AGAIN)?;
        Ok((pid, self.starting))
    }
}

/// For the child, and so it allocates nothing. It gives what are to be the standard streams.
///
/// It first closes all that it has of its parent's but these two, since it would keep other commands' pipes open.
pub(super) fn await_streams(socket: RawFd, verdict: RawFd) -> io::Result<[RawFd; 3]> {
    let (low, high) = (socket.min(verdict), socket.max(verdict));
    for (first, last) in [(3, low - 1), (low + 1, high - 1), (high + 1, RawFd::MAX)] {
        // SAFETY: the child has its own table of descriptors, and never returns to the code that owns them.
        if first <= last && unsafe { libc::syscall(libc::SYS_close_range, first, last, 0) } < 0 {
            return Err(io::Error::last_os_error());
        }
    }
    let null = rustix::fs::open(c"/dev/null", OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?.into_raw_fd();
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(3))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    // SAFETY: it was spared above.
    let socket = unsafe { BorrowedFd::borrow_raw(socket) };
    let received = net::recvmsg(socket, &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::CMSG_CLOEXEC)?;
    let is_whole = !received.flags.contains(net::ReturnFlags::CTRUNC);
    let Some(RecvAncillaryMessage::ScmRights(ends)) = control.drain().next().filter(|_| is_whole) else {
        return Err(Errno::PIPE.into());
    };
    let mut ends = ends.map(IntoRawFd::into_raw_fd);
    let (output, errors) = ends.next().zip(ends.next()).ok_or(Errno::PIPE)?;
    Ok([ends.next().unwrap_or(null), output, errors])
}
