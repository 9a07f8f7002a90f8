//! Finds out whether a service's `ready` may have been answered by another server on the same machine. All of this blocks.

use bytes::Bytes;
use offshoot_graph::Service;
use offshoot_os::supervise::{Listener, ServiceSign, listeners, sockets_of};

/// A smaller number in a `ready` is more likely a count or a time.
const PORT_MIN: u16 = 80;

pub struct Rivals {
    /// The same for services with the same programs.
    pub kind: u64,
    /// The numbers in its `ready`, and in the variables which that names.
    ports: Vec<u16>,
    /// What listened before it started.
    earlier: Vec<Listener>,
    /// The processes of its command's earlier services, which its `ready` may well ask.
    siblings: Vec<u32>,
}

fn words(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split(|byte| !byte.is_ascii_alphanumeric() && !b"_.".contains(byte))
}

impl Rivals {
    pub fn before_start(service: &Service, env: &[(String, Bytes)], siblings: Vec<u32>) -> Self {
        let own = || service.ready.argv.iter().flat_map(|text| words(text));
        let named = env.iter().filter(|(name, _)| own().any(|word| word == name.as_bytes()));
        let all = own().chain(named.flat_map(|(_, value)| words(value)));
        let numbers = all.filter_map(|word| str::from_utf8(word).ok()?.parse().ok());
        let ports = Vec::from_iter(numbers.filter(|&port: &u16| port >= PORT_MIN));
        let programs = postcard::to_stdvec(&(&service.run.argv, &service.ready.argv)).expect("plain data");
        let kind = u64::from_le_bytes(*blake3::hash(&programs).as_bytes().first_chunk().expect("a hash has 32 bytes"));
        Self { kind, earlier: if ports.is_empty() { Vec::new() } else { listeners() }, ports, siblings }
    }

    /// Why a pass of `ready` would prove nothing now: the service listens nowhere, and another does where it is expected to.
    pub fn doubt(&self, pid: u32) -> Option<String> {
        let (all, own) = (listeners(), sockets_of(pid));
        if all.iter().any(|it| own.contains(&it.socket)) {
            return None;
        }
        let of_siblings = Vec::from_iter(self.siblings.iter().flat_map(|&sibling| sockets_of(sibling)));
        let is_named =
            |it: &Listener| it.port.is_some_and(|port| self.ports.contains(&port)) && !of_siblings.contains(&it.socket);
        let of_service = |(kind, other)| {
            let sockets = if other == pid { Vec::new() } else { sockets_of(other) };
            all.iter().find(|it| sockets.contains(&it.socket) && (kind == self.kind || is_named(it)))
        };
        let earlier = all.iter().find(|it| is_named(it) && self.earlier.contains(it));
        let rival = earlier.or_else(|| ServiceSign::all().into_iter().find_map(of_service))?;
        let place = rival.port.map_or("a Unix socket".into(), |port| format!("port {port}"));
        Some(format!("It listens nowhere, and another server on this machine has {place}. Give each its own"))
    }
}
