//! Options of TCP sockets that differ between systems.

use crate::predecessor::bind_after_predecessor;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// Room for every engine of a large run, or every client of a restarted server, to connect at once.
const BACKLOG: u32 = 4096;

/// Also takes the port of a process that has just ended. It must be called within a tokio runtime.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // On Unix this lets a restart bind at once. On Windows it would let another process share the port.
    socket.set_reuseaddr(cfg!(unix))?;
    // Accepted sockets inherit it, so a quiet peer whose machine is gone is noticed in the end.
    socket.set_keepalive(true)?;
    bind_after_predecessor(|| socket.bind(address))?;
    socket.listen(BACKLOG)
}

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

/// The same, but only in place of BBR. Any other choice of the system's stays.
pub fn leave_bbr(stream: &TcpStream) {
    #[cfg(target_os = "linux")]
    if socket2::SockRef::from(stream).tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr")) {
        send_unpaced(stream);
    }
    #[cfg(not(target_os = "linux"))]
    let _ = stream;
}

/// What the kernel knows of a connection's path. A busy receiver shows in it only by acknowledging some 40 ms late.
#[derive(Clone, Copy, Default)]
pub struct PathReport {
    /// In all.
    pub resent_bytes: u64,
    /// The same in packets, and how many of those the other machine already had. Both wrap round.
    pub resent_packets: u32,
    pub needless_packets: u32,
    /// Smoothed.
    pub round_trip: Duration,
    pub least_round_trip: Duration,
    /// Whether the other machine has confirmed every packet.
    pub is_confirmed: bool,
}

impl PathReport {
    /// What has been resent since then, less the share that had only been acknowledged late.
    pub fn lost_bytes_since(&self, before: &Self) -> u64 {
        let resent = u64::from(self.resent_packets.wrapping_sub(before.resent_packets));
        let lost = resent.saturating_sub(self.needless_packets.wrapping_sub(before.needless_packets).into());
        self.resent_bytes.saturating_sub(before.resent_bytes) / resent.max(1) * lost
    }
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
    let [round_trip, least_round_trip] = [info.tcpi_rtt, info.tcpi_min_rtt].map(|it| Duration::from_micros(it.into()));
    (status == 0).then_some(PathReport {
        resent_bytes: info.tcpi_bytes_retrans,
        resent_packets: info.tcpi_total_retrans,
        needless_packets: info.tcpi_dsack_dups,
        round_trip,
        least_round_trip,
        is_confirmed: info.tcpi_unacked == 0,
    })
}

#[cfg(not(target_os = "linux"))]
pub fn path_report(_stream: &TcpStream) -> Option<PathReport> {
    None
}
