//! The line between an engine and its guard: the guard's standard input and output.

use super::pipe::{PipeEnd, PipeReader, PipeWriter, peek};
use super::{POLL_PERIOD, check};
use crate::process::open_process;
use crate::supervise::{Message, frame};
use std::fs::File;
use std::io::{self, IoSlice};
use std::os::windows::io::{AsHandle, AsRawHandle, FromRawHandle, OwnedHandle};
use std::time::Duration;
use tokio::process::{Child, Command};
use windows_sys::Win32::Foundation::{
    DUPLICATE_SAME_ACCESS, DuplicateHandle, HANDLE_FLAG_INHERIT, SetHandleInformation,
};
use windows_sys::Win32::System::Threading::{
    CREATE_NEW_PROCESS_GROUP, CREATE_NO_WINDOW, GetCurrentProcess, PROCESS_DUP_HANDLE,
};

pub struct GuardLine {
    requests: PipeWriter,
    reports: PipeReader,
    guard: OwnedHandle,
}

impl GuardLine {
    /// The guard gets a console of its own, which Ctrl-C doesn't reach.
    pub fn start(mut guard: Command) -> io::Result<(Self, Child)> {
        let ((requests, stdin), (reports, stdout)) = (PipeWriter::new()?, PipeReader::new()?);
        let child =
            guard.stdin(stdin).stdout(stdout).creation_flags(CREATE_NEW_PROCESS_GROUP | CREATE_NO_WINDOW).spawn()?;
        let guard = open_process(child.id().ok_or(io::ErrorKind::NotFound)?, PROCESS_DUP_HANDLE)?;
        Ok((Self { requests, reports, guard }, child))
    }

    pub fn try_send(&self, _bytes: &[u8], _ends: &[PipeEnd]) -> bool {
        false
    }

    pub async fn send(&self, bytes: &[u8], ends: &[PipeEnd]) -> io::Result<()> {
        let handles = ends.iter().map(|end| self.copy_to_guard(end)).collect::<io::Result<Vec<_>>>()?;
        let (frame, mut sent) = (frame::encode(bytes, &handles), 0);
        while sent < frame.len() {
            sent += self.requests.write(&[IoSlice::new(&frame[sent..])]).await?;
        }
        Ok(())
    }

    pub async fn receive(&self, inbox: &mut Vec<u8>) -> io::Result<Vec<u8>> {
        loop {
            if let Some(frame) = frame::take(inbox) {
                return Ok(frame.payload);
            } else if !self.reports.readable().await? {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            inbox.extend(self.reports.read(usize::MAX)?);
        }
    }

    /// Only the low 32 bits of a handle count.
    fn copy_to_guard(&self, end: &PipeEnd) -> io::Result<u32> {
        let (source, guard, mut copy) = (end.file.as_raw_handle(), self.guard.as_raw_handle(), std::ptr::null_mut());
        // SAFETY: all three handles are open.
        check(unsafe { DuplicateHandle(GetCurrentProcess(), source, guard, &mut copy, 0, 0, DUPLICATE_SAME_ACCESS) })?;
        Ok(copy as usize as u32)
    }
}

pub struct EngineLine {
    requests: PipeReader,
    reports: PipeWriter,
    inbox: Vec<u8>,
    outbox: Vec<u8>,
}

impl EngineLine {
    pub fn accept() -> io::Result<Self> {
        for handle in [io::stdin().as_raw_handle(), io::stdout().as_raw_handle(), io::stderr().as_raw_handle()] {
            // SAFETY: the call only changes a flag, so that commands don't inherit the handle.
            unsafe { SetHandleInformation(handle, HANDLE_FLAG_INHERIT, 0) };
        }
        let requests = PipeReader(io::stdin().as_handle().try_clone_to_owned()?.into());
        let reports = PipeWriter::from_file(io::stdout().as_handle().try_clone_to_owned()?.into())?;
        Ok(Self { requests, reports, inbox: Vec::new(), outbox: Vec::new() })
    }

    /// Windows has no such signals.
    pub fn stop_signals(&self) -> u32 {
        0
    }

    pub fn send(&mut self, bytes: &[u8]) {
        self.outbox.extend(frame::encode(bytes, &[]));
    }

    pub fn wait(
        &mut self,
        _timeout: Option<Duration>,
        _starts: Vec<&mut crate::supervise::Starting>,
    ) -> io::Result<Vec<Message>> {
        if !self.outbox.is_empty() {
            let sent = self.reports.try_write(&self.outbox).unwrap_or(0);
            self.outbox.drain(..sent);
        }
        if peek(&self.requests.0).map_err(|_| io::ErrorKind::UnexpectedEof)? == 0 {
            std::thread::sleep(POLL_PERIOD);
        }
        self.inbox.extend(self.requests.read(usize::MAX)?);
        // SAFETY: the engine made each of these handles in this process, for this message alone.
        let end = |handle: u32| PipeEnd { file: unsafe { File::from_raw_handle(handle as usize as _) } };
        let frames = std::iter::from_fn(|| frame::take(&mut self.inbox));
        Ok(frames
            .map(|frame| Message { bytes: frame.payload, ends: frame.handles.into_iter().map(end).collect() })
            .collect())
    }
}
