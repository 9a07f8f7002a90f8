//! Ports for servers that bind them late, or again after a restart.

use std::fs::File;
use std::net::{Ipv4Addr, TcpListener};

/// Below those of outgoing connections, one of which could take a port before its server has bound it. SeaweedFS names
/// sockets in `/tmp` after its ports, so these are also above those of `checks/cases`, and below those of `checks/history`.
const PORTS: std::ops::Range<u16> = 15_100..20_000;

const LOCKS: &str = "/tmp/offshoot-test-port-";

/// A free TCP port that no other test gets while this process lives, even in another network.
pub fn reserve() -> u16 {
    let try_one = || {
        let port = fastrand::u16(PORTS);
        let path = format!("{LOCKS}{port}.lock");
        let lock = File::open(&path).or_else(|_| File::create(&path)).ok()?;
        lock.try_lock().ok()?;
        TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok()?;
        std::mem::forget(lock);
        Some(port)
    };
    PORTS.into_iter().find_map(|_| try_one()).expect("no port is free")
}
