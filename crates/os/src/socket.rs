//! Options of TCP sockets that only some systems have.

use std::io;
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

/// How much the connection has had to send again so far. 0 where the system doesn't say.
#[cfg(target_os = "linux")]
pub fn resent_bytes(stream: &TcpStream) -> u64 {
    use std::os::fd::AsRawFd;
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the structure holds only integers, and the kernel writes at most `length` bytes of it.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut length);
        info
    };
    info.tcpi_bytes_retrans
}

#[cfg(not(target_os = "linux"))]
pub fn resent_bytes(_stream: &TcpStream) -> u64 {
    0
}
