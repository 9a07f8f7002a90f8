//! Sockets, and the options that they are given.

use std::io::{self, Read};
use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use socket2::SockRef;
use tokio::io::Interest;
use tokio::net::TcpStream;

/// Data that waits in the kernel can't move to another pipe, and goes cold in the cache.
const UNSENT_BYTES_MAX: u32 = 128 << 10;
const LOCAL_UNSENT_BYTES_MAX: u32 = 32 << 10;
/// BBR keeps two of the least round trips in flight. On a shorter path that is a few packets, so it starves whenever its
/// acknowledgements queue behind data that goes the other way.
const SHORT_ROUND_TRIP: Duration = Duration::from_millis(2);

pub fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let is_local = is_same_machine(stream.local_addr()?.ip(), stream.peer_addr()?.ip());
    if is_local {
        // Within one machine, pacing only costs timers.
        offshoot_os::send_unpaced(stream);
    }
    offshoot_os::limit_unsent_bytes(stream, (if is_local { x!("X_LOWAT", 32) } else { x!("X_LOWAT", 128) }) as u32 * 1024)
}

/// `is_near` is shared by all connections to the peer, and is set by the first that finds a short path.
pub fn tune_if_near(stream: &TcpStream, is_near: &AtomicBool) {
    let is_short = offshoot_os::path_report(stream).is_some_and(|path| path.least_round_trip < SHORT_ROUND_TRIP);
    if is_near.fetch_or(is_short, Relaxed) || is_short {
        offshoot_os::leave_bbr(stream);
    }
}

/// An engine that only dials out has the unspecified address, and may be anywhere.
pub fn is_same_machine(ours: IpAddr, theirs: IpAddr) -> bool {
    theirs.is_loopback() || (theirs == ours && !ours.is_unspecified())
}

/// Reads what has arrived, which may be nothing. The end of the stream is an error. With `insist` it asks the kernel
/// even if the runtime has seen no data.
pub fn read_available(stream: &TcpStream, buffer: &mut [u8], insist: bool) -> io::Result<usize> {
    let mut filled = 0;
    let mut read = || {
        filled = (&*SockRef::from(stream)).read(buffer)?;
        match filled {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            // A short read emptied the socket. Saying so saves the call that would find it out.
            _ if filled < buffer.len() => Err(io::ErrorKind::WouldBlock.into()),
            _ => Ok(()),
        }
    };
    match if insist { read() } else { stream.try_io(Interest::READABLE, read) } {
        Err(error) if error.kind() != io::ErrorKind::WouldBlock => Err(error),
        _ => Ok(filled),
    }
}

/// Writes what the socket will take, which may be nothing.
pub fn write_available(stream: &TcpStream, bytes: &[u8]) -> io::Result<usize> {
    match stream.try_write(bytes) {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(0),
        result => result,
    }
}
