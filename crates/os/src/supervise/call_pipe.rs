//! A named pipe that a command reads to ask for something, and in which it waits for the answer. Only Linux has them.
//!
//! Each serves one call. Its successor takes the name before the answer is given, so no two calls can be taken for one.

pub use system::{Call, CallPipe};

#[cfg(target_os = "linux")]
mod system {
    use crate::supervise::system::pipe::make_named;
    use rustix::event::{PollFd, PollFlags, Timespec, poll};
    use rustix::fs::{Mode, OFlags};
    use std::fs::File;
    use std::io::{self, Write};
    use std::os::fd::AsRawFd;
    use std::os::unix::fs::FileTypeExt;
    use std::path::{Path, PathBuf};
    use std::sync::{Arc, OnceLock};
    use tokio::sync::oneshot;

    const STACK_BYTES: usize = 64 << 10;

    /// Only a blocking `open` tells of a reader, so it has a thread.
    pub struct CallPipe {
        pipe: Arc<Pipe>,
        opened: oneshot::Receiver<io::Result<File>>,
    }

    /// It is reached through a descriptor, since the command may put anything in its name's place.
    struct Pipe {
        handle: File,
        /// Lets the thread's `open` return, however late that begins.
        own_reader: OnceLock<File>,
    }

    pub struct Call(File);

    impl Pipe {
        fn open(&self, how: OFlags) -> io::Result<File> {
            let path = format!("/proc/self/fd/{}", self.handle.as_raw_fd());
            Ok(rustix::io::retry_on_intr(|| rustix::fs::open(&path, how | OFlags::CLOEXEC, Mode::empty()))?.into())
        }
    }

    impl CallPipe {
        /// What a command should read, if the pipe is to be at this path.
        pub fn name(path: PathBuf) -> PathBuf {
            path
        }

        /// It replaces what is there. It blocks.
        pub fn new(path: &Path) -> io::Result<Self> {
            let fresh = path.with_extension(format!("{:x}", crate::random_id()));
            make_named(&fresh)?;
            let how = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
            let handle = File::from(rustix::fs::open(&fresh, how, Mode::empty())?);
            if !handle.metadata()?.file_type().is_fifo() {
                return Err(io::Error::other("its pipe was replaced"));
            }
            let (pipe, (has_opened, opened)) =
                (Arc::new(Pipe { handle, own_reader: OnceLock::new() }), oneshot::channel());
            let awaited = pipe.clone();
            std::thread::Builder::new()
                .stack_size(STACK_BYTES)
                .spawn(move || has_opened.send(awaited.open(OFlags::WRONLY)))?;
            let this = Self { pipe, opened };
            std::fs::rename(fresh, path).map(|()| this)
        }

        /// It may be cancelled, and gives one call only.
        pub async fn call(&mut self) -> io::Result<Call> {
            (&mut self.opened).await.map_err(io::Error::other)?.map(Call)
        }
    }

    impl Drop for CallPipe {
        fn drop(&mut self) {
            _ = self.pipe.open(OFlags::RDONLY | OFlags::NONBLOCK).map(|reader| self.pipe.own_reader.set(reader));
        }
    }

    impl Call {
        /// Whether the caller still has the pipe open.
        pub fn is_awaited(&self) -> bool {
            poll(&mut [PollFd::new(&self.0, PollFlags::empty())], Some(&Timespec::default())) == Ok(0)
        }

        /// It never waits, whatever the command has put in the pipe.
        pub fn answer(mut self, line: &str) {
            _ = rustix::io::ioctl_fionbio(&self.0, true).map(|()| self.0.write(format!("{line}\n").as_bytes()));
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use std::io;
    use std::path::{Path, PathBuf};

    pub struct CallPipe;

    pub struct Call;

    impl CallPipe {
        pub fn name(_path: PathBuf) -> PathBuf {
            if cfg!(windows) { "NUL" } else { "/dev/null" }.into()
        }

        pub fn new(_path: &Path) -> io::Result<Self> {
            Ok(Self)
        }

        pub async fn call(&mut self) -> io::Result<Call> {
            std::future::pending().await
        }
    }

    impl Call {
        pub fn is_awaited(&self) -> bool {
            false
        }

        pub fn answer(self, _line: &str) {}
    }
}
