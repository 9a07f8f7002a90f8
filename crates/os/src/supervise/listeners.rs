//! Who listens in this process's network, and which services run there. Only Linux tells. All of this blocks.

pub use system::{ServiceSign, sockets_of, widen_send_buffers};

#[derive(Clone, Copy, PartialEq)]
pub struct Listener {
    pub socket: u64,
    /// `None` for a Unix socket.
    pub port: Option<u16>,
}

pub fn listeners() -> Vec<Listener> {
    let of_tcp = |row: &[&str]| {
        let &[_, address, _, "0A", _, _, _, _, _, socket, ..] = row else { return None };
        Some(Listener { socket: socket.parse().ok()?, port: u16::from_str_radix(address.rsplit(':').next()?, 16).ok() })
    };
    let of_unix = |row: &[&str]| {
        let &[_, _, _, "00010000", _, _, socket, ..] = row else { return None };
        Some(Listener { socket: socket.parse().ok()?, port: None })
    };
    [rows("tcp", of_tcp), rows("tcp6", of_tcp), rows("unix", of_unix)].concat()
}

/// Whether a process has a TCP connection on which it has yet to end its own sending.
pub fn may_still_send(pid: u32) -> bool {
    let (own, open) = (sockets_of(pid), |row: &[&str]| {
        let &[_, _, _, "01" | "08", _, _, _, _, _, socket, ..] = row else { return None };
        socket.parse::<u64>().ok()
    });
    rows("tcp", open).iter().any(|socket| own.contains(socket))
}

fn rows<T>(table: &str, parse: impl Fn(&[&str]) -> Option<T>) -> Vec<T> {
    let text = std::fs::read(format!("/proc/self/net/{table}")).unwrap_or_default();
    String::from_utf8_lossy(&text).lines().filter_map(|line| parse(&Vec::from_iter(line.split_whitespace()))).collect()
}

#[cfg(target_os = "linux")]
mod system {
    use crate::supervise::unix::{kernel, trees::with_descendants};
    use rustix::process::Pid;
    use std::io;
    use std::os::linux::net::SocketAddrExt;
    use std::os::unix::net::{SocketAddr, UnixDatagram};

    const PREFIX: &str = "offshoot-service/";

    /// Tells every engine in this network of a service. It is a socket's abstract name, which goes with its process.
    pub struct ServiceSign {
        _socket: UnixDatagram,
    }

    impl ServiceSign {
        pub fn put_up(kind: u64, pid: u32) -> io::Result<Self> {
            let name = format!("{PREFIX}{kind}/{pid}/{}", crate::random_id());
            Ok(Self { _socket: UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(name)?)? })
        }

        /// Each one's kind and process.
        pub fn all() -> Vec<(u64, u32)> {
            super::rows("unix", |row| {
                let mut parts = row.get(7)?.strip_prefix('@')?.strip_prefix(PREFIX)?.split('/');
                Some((parts.next()?.parse().ok()?, parts.next()?.parse().ok()?))
            })
        }
    }

    /// Those that a process and all below it have open.
    pub fn sockets_of(pid: u32) -> Vec<u64> {
        let root = i32::try_from(pid).ok().and_then(Pid::from_raw);
        with_descendants(Vec::from_iter(root)).into_iter().flat_map(kernel::sockets).collect()
    }

    /// Lets each socket of a relay take all that a sender's socket and the relay itself can hold. Only root may.
    pub fn widen_send_buffers(pid: u32) -> io::Result<()> {
        use rustix::process::{PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
        const HELD_BYTES_MIN: usize = 4 << 20;
        let limits = std::fs::read_to_string("/proc/sys/net/ipv4/tcp_wmem").unwrap_or_default();
        let held = limits.split_whitespace().flat_map(str::parse).fold(HELD_BYTES_MIN, usize::max);
        let process = pidfd_open(Pid::from_raw(pid as i32).ok_or(io::ErrorKind::NotFound)?, PidfdFlags::empty())?;
        let entries = std::fs::read_dir(format!("/proc/{pid}/fd"))?.flatten();
        for number in entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()) {
            // It may be closed by now, or be no socket. The kernel doubles the size.
            _ = pidfd_getfd(&process, number, PidfdGetfdFlags::empty()).and_then(|socket| {
                rustix::net::sockopt::set_socket_send_buffer_size_force(socket, (2 * held).min(1 << 29))
            });
        }
        Ok(())
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    pub struct ServiceSign;

    impl ServiceSign {
        pub fn put_up(_kind: u64, _pid: u32) -> std::io::Result<Self> {
            Ok(Self)
        }

        pub fn all() -> Vec<(u64, u32)> {
            Vec::new()
        }
    }

    pub fn widen_send_buffers(_pid: u32) -> std::io::Result<()> {
        Ok(())
    }

    pub fn sockets_of(_pid: u32) -> Vec<u64> {
        Vec::new()
    }
}
