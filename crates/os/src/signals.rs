//! Requests from outside that this process stop.

use std::io;

/// Ctrl-C, and SIGTERM or a shutdown of Windows. Once one of these is made, neither ends the process by itself.
pub struct StopSignals {
    #[cfg(unix)]
    streams: (tokio::signal::unix::Signal, tokio::signal::unix::Signal),
    #[cfg(windows)]
    streams: (tokio::signal::windows::CtrlShutdown, tokio::signal::windows::CtrlC),
}

impl StopSignals {
    /// Must be called within a tokio runtime.
    pub fn listen() -> io::Result<Self> {
        #[cfg(unix)]
        let streams = {
            use tokio::signal::unix::{SignalKind, signal};
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?)
        };
        #[cfg(windows)]
        let streams = (tokio::signal::windows::ctrl_shutdown()?, tokio::signal::windows::ctrl_c()?);
        Ok(Self { streams })
    }

    /// Cancelling this loses no signal.
    pub async fn next(&mut self) {
        tokio::select! {
            _ = self.streams.0.recv() => {}
            _ = self.streams.1.recv() => {}
        }
    }
}
