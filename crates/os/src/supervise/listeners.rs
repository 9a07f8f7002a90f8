//! Who listens in this process's network, and which services run there. Only Linux tells. All of this blocks.

pub use system::{ServiceSign, sockets_of};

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

    pub fn sockets_of(_pid: u32) -> Vec<u64> {
        Vec::new()
    }
}
