//! Requests from outside that this process stop.

use std::io;
use std::time::{Duration, Instant};

/// One request often comes twice, as when `timeout` signals a process and then its group.
const ECHO_MAX: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// Ctrl-C, SIGTERM or a shutdown of Windows.
    Asked,
    /// The terminal was closed. A process that `nohup` started doesn't hear of this.
    HungUp,
}

/// Once one of these is made, no [`Stop`] ends the process by itself.
pub struct StopSignals {
    streams: system::Streams,
    last: Option<Instant>,
}

impl StopSignals {
    /// Must be called within a tokio runtime.
    pub fn listen() -> io::Result<Self> {
        Ok(Self { streams: system::Streams::listen()?, last: None })
    }

    /// Signals within a second of one that was given count as that one. Cancelling this loses no signal.
    pub async fn next(&mut self) -> Stop {
        loop {
            let stop = self.streams.next().await;
            if self.last.is_none_or(|last| last.elapsed() > ECHO_MAX) {
                self.last = Some(Instant::now());
                return stop;
            }
        }
    }
}

/// Hears [`crate::nudge_process`].
pub struct Nudges(#[cfg(unix)] tokio::signal::unix::Signal);

impl Nudges {
    /// Must be called within a tokio runtime.
    pub fn listen() -> io::Result<Self> {
        #[cfg(unix)]
        return tokio::signal::unix::signal(tokio::signal::unix::SignalKind::from_raw(libc::SIGURG)).map(Self);
        #[cfg(windows)]
        Ok(Self())
    }

    pub async fn next(&mut self) {
        #[cfg(unix)]
        if self.0.recv().await.is_some() {
            return;
        }
        std::future::pending().await
    }
}

/// A process inherits the signals that its parent had blocked, and would never hear them. Call it before any thread starts.
pub fn unblock_signals() {
    #[cfg(unix)]
    // SAFETY: the set is initialised before it is used, and the old mask isn't asked for.
    unsafe {
        let mut none = std::mem::zeroed();
        libc::sigemptyset(&mut none);
        libc::pthread_sigmask(libc::SIG_SETMASK, &none, std::ptr::null_mut());
    }
}

#[cfg(unix)]
mod system {
    use super::*;
    use tokio::signal::unix::{Signal, SignalKind, signal};

    pub struct Streams {
        terminate: Signal,
        interrupt: Signal,
        hang_up: Option<Signal>,
    }

    impl Streams {
        pub fn listen() -> io::Result<Self> {
            // A write past `ulimit -f` then fails like any other. The handler stays when its stream is dropped.
            drop(signal(SignalKind::from_raw(libc::SIGXFSZ))?);
            let hang_up = (!is_ignored(libc::SIGHUP)).then(|| signal(SignalKind::hangup())).transpose()?;
            Ok(Self {
                terminate: signal(SignalKind::terminate())?,
                interrupt: signal(SignalKind::interrupt())?,
                hang_up,
            })
        }

        pub async fn next(&mut self) -> Stop {
            tokio::select! {
                _ = self.terminate.recv() => Stop::Asked,
                _ = self.interrupt.recv() => Stop::Asked,
                Some(()) = async { self.hang_up.as_mut()?.recv().await } => Stop::HungUp,
            }
        }
    }

    fn is_ignored(signal: libc::c_int) -> bool {
        // SAFETY: zeros are a valid action, and without a new one the call only fills in the present one.
        unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            libc::sigaction(signal, std::ptr::null(), &mut action) == 0 && action.sa_sigaction == libc::SIG_IGN
        }
    }
}

#[cfg(windows)]
mod system {
    use super::*;
    use tokio::signal::windows::{CtrlC, CtrlClose, CtrlShutdown, ctrl_c, ctrl_close, ctrl_shutdown};

    pub struct Streams(CtrlShutdown, CtrlC, CtrlClose);

    impl Streams {
        pub fn listen() -> io::Result<Self> {
            Ok(Self(ctrl_shutdown()?, ctrl_c()?, ctrl_close()?))
        }

        pub async fn next(&mut self) -> Stop {
            tokio::select! {
                _ = self.0.recv() => Stop::Asked,
                _ = self.1.recv() => Stop::Asked,
                _ = self.2.recv() => Stop::HungUp,
            }
        }
    }
}
