//! Options of TCP sockets that only some systems have.

use std::io;
use std::time::Duration;
use tokio::net::TcpStream;

/// Makes the socket take no more while this much of what it has taken is unsent.
pub fn limit_unsent_bytes(stream: &TcpStream, bytes: u32) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(stream).set_tcp_notsent_lowat(bytes)?;
    #[cfg(not(target_os = "linux"))]
    let _ = (stream, bytes);
    Ok(())
}

/// Chooses congestion control that doesn't pace. A system that forbids the choice keeps its default.
pub fn send_unpaced(stream: &TcpStream) {
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(stream).set_tcp_congestion(b"reno");
    #[cfg(not(target_os = "linux"))]
    let _ = stream;
}

/// What the kernel knows of a connection's path. Busy processors don't show in it.
#[derive(Clone, Copy)]
pub struct PathReport {
    /// In all.
    pub resent_bytes: u64,
    /// Smoothed.
    pub round_trip: Duration,
}

/// `None` where the system doesn't say.
#[cfg(target_os = "linux")]
pub fn path_report(stream: &TcpStream) -> Option<PathReport> {
    use std::os::fd::AsRawFd;
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the structure holds only integers, and the kernel writes at most `length` bytes of it.
    let (status, info) = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let place = (&raw mut info).cast();
        (libc::getsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, place, &mut length), info)
    };
    let round_trip = Duration::from_micros(info.tcpi_rtt.into());
    (status == 0).then_some(PathReport { resent_bytes: info.tcpi_bytes_retrans, round_trip })
}

#[cfg(not(target_os = "linux"))]
pub fn path_report(_stream: &TcpStream) -> Option<PathReport> {
    None
}
