//! The line between an engine and its guard: a socket, which is the guard's standard input.

use super::pipe::PipeEnd;
use crate::supervise::{MESSAGE_ENDS_MAX, Message, Starting, frame};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage, SendFlags,
};
use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, IntoRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU32, Ordering};
use std::time::Duration;
use tokio::io::Interest;
use tokio::process::{Child, Command};

const CONTROL_BYTES: usize = rustix::cmsg_space!(ScmRights(MESSAGE_ENDS_MAX));
const READ_BYTES: usize = 4096;
/// Another thread may be starting a command, which must not inherit the pipes that have just come.
#[cfg(target_os = "linux")]
const RECEIVING: RecvFlags = RecvFlags::CMSG_CLOEXEC;
#[cfg(not(target_os = "linux"))]
const RECEIVING: RecvFlags = RecvFlags::empty();

static STOP_SIGNALS: AtomicU32 = AtomicU32::new(0);
static CHILD_SIGNAL: AtomicBool = AtomicBool::new(true);

/// Whether a child may have exited since the last call.
pub(super) fn take_child_signal() -> bool {
    CHILD_SIGNAL.swap(false, Ordering::SeqCst)
}

/// The engine's side. Dropping it tells the guard that the engine is gone.
pub struct GuardLine {
    socket: tokio::net::UnixStream,
    /// A frame of at most this size is sent whole, or not at all.
    whole_bytes_max: usize,
}

impl GuardLine {
    /// The guard gets a process group of its own, so that a signal to the engine's group misses it. It inherits the
    /// standard output, by which an engine's supervisor tells that the commands are gone too.
    pub fn start(mut guard: Command) -> io::Result<(Self, Child)> {
        let (ours, theirs) = UnixStream::pair()?;
        ours.set_nonblocking(true)?;
        // Linux cuts a message only where it passes half the socket's buffer, or 32 KiB.
        let buffer_bytes =
            if cfg!(target_os = "linux") { rustix::net::sockopt::socket_send_buffer_size(&ours)? } else { 0 };
        let whole_bytes_max = (buffer_bytes / 4).min(16 << 10);
        let line = Self { socket: tokio::net::UnixStream::from_std(ours)?, whole_bytes_max };
        Ok((line, guard.stdin(OwnedFd::from(theirs)).process_group(0).spawn()?))
    }

    /// One at a time.
    pub async fn send(&self, bytes: &[u8], ends: &[PipeEnd]) -> io::Result<()> {
        let frame = frame::encode(bytes, &vec![0; ends.len()]);
        let mut sent = 0;
        while sent < frame.len() {
            let ends = if sent == 0 { ends } else { &[] };
            sent += self
                .socket
                .async_io(Interest::WRITABLE, || PipeEnd::send_all(ends, &self.socket, &frame[sent..]))
                .await?;
        }
        Ok(())
    }

    /// Gives whether it has sent the message. It may come at any time but during the [`Self::send`] of a long one.
    pub fn try_send(&self, bytes: &[u8], ends: &[PipeEnd]) -> bool {
        let frame = frame::encode(bytes, &vec![0; ends.len()]);
        frame.len() <= self.whole_bytes_max && PipeEnd::send_all(ends, &self.socket, &frame).is_ok()
    }

    /// Fails once the guard is gone. `inbox` holds what has arrived of later messages.
    pub async fn receive(&self, inbox: &mut Vec<u8>) -> io::Result<Vec<u8>> {
        loop {
            if let Some(frame) = frame::take(inbox) {
                return Ok(frame.payload);
            }
            self.socket.readable().await?;
            let mut bytes = [0; READ_BYTES];
            match self.socket.try_read(&mut bytes) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(count) => inbox.extend(&bytes[..count]),
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Err(error) => return Err(error),
            }
        }
    }
}

impl PipeEnd {
    /// Gives how many of the bytes have gone, which the ends go with.
    pub(in crate::supervise) fn send_all(ends: &[Self], socket: impl AsFd, bytes: &[u8]) -> io::Result<usize> {
        let descriptors: Vec<_> = ends.iter().map(|end| end.0.as_fd()).collect();
        let mut space = [MaybeUninit::uninit(); CONTROL_BYTES];
        let mut control = SendAncillaryBuffer::new(&mut space);
        if !ends.is_empty() && !control.push(SendAncillaryMessage::ScmRights(&descriptors)) {
            return Err(io::Error::other("too many pipes for one message"));
        }
        Ok(rustix::net::sendmsg(socket, &[IoSlice::new(bytes)], &mut control, SendFlags::empty())?)
    }
}

/// The guard's side. It never waits for the engine, which may be frozen.
pub struct EngineLine {
    socket: UnixStream,
    signals: UnixStream,
    inbox: Vec<u8>,
    ends: VecDeque<PipeEnd>,
    outbox: Vec<u8>,
}

impl EngineLine {
    /// Takes the whole process over: closes what else it inherited, and outlives the signals that ask it to stop.
    pub fn accept() -> io::Result<Self> {
        close_inherited_descriptors()?;
        restore_signals();
        let socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
        // Fails unless it is a socket.
        socket.local_addr()?;
        socket.set_nonblocking(true)?;
        Ok(Self { socket, signals: catch_signals()?, inbox: Vec::new(), ends: VecDeque::new(), outbox: Vec::new() })
    }

    /// How many signals have asked this process to stop, up to this very moment.
    pub fn stop_signals(&self) -> u32 {
        STOP_SIGNALS.load(Ordering::SeqCst)
    }

    /// The message leaves during the next waits.
    pub fn send(&mut self, bytes: &[u8]) {
        self.outbox.extend(frame::encode(bytes, &[]));
    }

    /// Waits at most `timeout` for messages, a child's exit or the end of one of `starts`. Fails once the engine is gone.
    pub fn wait(&mut self, timeout: Option<Duration>, starts: Vec<&mut Starting>) -> io::Result<Vec<Message>> {
        let mut wanted = PollFlags::IN;
        if !self.outbox.is_empty() {
            // A broken socket shows when it is read.
            let sent = self.socket.write(&self.outbox).unwrap_or(0);
            self.outbox.drain(..sent);
            wanted.set(PollFlags::OUT, !self.outbox.is_empty());
        }
        let timeout = timeout.and_then(|timeout| Timespec::try_from(timeout).ok());
        let mut watched = vec![PollFd::new(&self.socket, wanted), PollFd::new(&self.signals, PollFlags::IN)];
        watched.extend(starts.iter().flat_map(|start| &start.failure).map(|pipe| PollFd::new(pipe, PollFlags::IN)));
        match poll(&mut watched, timeout.as_ref()) {
            Ok(_) | Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        let may_have_signal = CHILD_SIGNAL.load(Ordering::SeqCst) || !watched[1].revents().is_empty();
        let are_quiet = Vec::from_iter(watched[2..].iter().map(|pipe| pipe.revents().is_empty()));
        for (start, is_quiet) in starts.into_iter().filter(|start| start.failure.is_some()).zip(are_quiet) {
            start.is_under_way = is_quiet;
        }
        if may_have_signal {
            let _ = self.signals.read(&mut [0; READ_BYTES]);
        }
        while self.read_some()? {}
        let messages = std::iter::from_fn(|| frame::take(&mut self.inbox)).map(|frame| {
            let ends = frame.handles.iter().map(|_| self.ends.pop_front()).collect::<Option<_>>();
            Ok(Message { bytes: frame.payload, ends: ends.ok_or_else(|| io::Error::other("too many open files"))? })
        });
        messages.collect()
    }

    fn read_some(&mut self) -> io::Result<bool> {
        let (mut bytes, mut space) = ([0; READ_BYTES], [MaybeUninit::uninit(); CONTROL_BYTES]);
        let mut control = RecvAncillaryBuffer::new(&mut space);
        match rustix::net::recvmsg(&self.socket, &mut [IoSliceMut::new(&mut bytes)], &mut control, RECEIVING) {
            Ok(received) if received.bytes > 0 => self.inbox.extend(&bytes[..received.bytes]),
            Ok(_) | Err(Errno::CONNRESET) => return Err(ErrorKind::UnexpectedEof.into()),
            Err(Errno::AGAIN) => return Ok(false),
            Err(error) => return Err(error.into()),
        }
        for message in control.drain() {
            let RecvAncillaryMessage::ScmRights(descriptors) = message else { continue };
            for descriptor in descriptors {
                #[cfg(not(target_os = "linux"))]
                rustix::io::fcntl_setfd(&descriptor, rustix::io::FdFlags::CLOEXEC)?;
                self.ends.push_back(PipeEnd(descriptor));
            }
        }
        Ok(true)
    }
}

fn close_inherited_descriptors() -> io::Result<()> {
    let open: Vec<i32> =
        std::fs::read_dir("/dev/fd")?.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok()).collect();
    for descriptor in open.into_iter().filter(|&descriptor| descriptor > 2) {
        // SAFETY: whatever this process opened itself is close-on-exec, so nothing in it owns the others.
        unsafe {
            if libc::fcntl(descriptor, libc::F_GETFD) == 0 {
                libc::close(descriptor);
            }
        }
    }
    Ok(())
}

/// Blocked and ignored signals stay so through `exec`. They would hide a command's exit from the guard, and the request
/// to stop from a command. SIGPIPE stays ignored here, and the standard library restores it in each command.
fn restore_signals() {
    const SIGNAL_MAX: libc::c_int = 64;
    // SAFETY: the set is made empty before it is read. A signal that doesn't exist or can't be changed is only an error.
    unsafe {
        for signal in (1..=SIGNAL_MAX).filter(|&signal| signal != libc::SIGPIPE) {
            libc::signal(signal, libc::SIG_DFL);
        }
        let mut none = MaybeUninit::uninit();
        libc::sigemptyset(none.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_SETMASK, none.as_ptr(), std::ptr::null_mut());
    }
}

/// Gives a socket that each signal makes readable. Caught signals, unlike ignored ones, are back to normal in commands.
fn catch_signals() -> io::Result<UnixStream> {
    static WAKER: AtomicI32 = AtomicI32::new(-1);
    extern "C" fn wake(signal: libc::c_int) {
        STOP_SIGNALS.fetch_add((signal != libc::SIGCHLD).into(), Ordering::SeqCst);
        CHILD_SIGNAL.fetch_or(signal == libc::SIGCHLD, Ordering::SeqCst);
        // SAFETY: `write` is safe in a handler, and the descriptor is never closed.
        unsafe { libc::write(WAKER.load(Ordering::Relaxed), b"!".as_ptr().cast(), 1) };
    }
    let (woken, waker) = UnixStream::pair()?;
    woken.set_nonblocking(true)?;
    waker.set_nonblocking(true)?;
    WAKER.store(waker.into_raw_fd(), Ordering::Relaxed);
    for signal in [libc::SIGCHLD, libc::SIGTERM, libc::SIGINT, libc::SIGHUP, libc::SIGQUIT] {
        // SAFETY: the handler makes one call, which is allowed there.
        unsafe { libc::signal(signal, wake as extern "C" fn(libc::c_int) as libc::sighandler_t) };
    }
    Ok(woken)
}
