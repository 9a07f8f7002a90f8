//! The addresses that an isolated run may not reach.

use reqwest::Url;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use std::net::{IpAddr, SocketAddr};
use std::sync::OnceLock;

/// How the refusal of an address ends. The HTTP library passes only its text on.
pub const CLOSED_ADDRESS: &str = "is the machine's own or its cloud's, and this run is isolated";

static ALLOWED_ORIGINS: OnceLock<Vec<String>> = OnceLock::new();

/// It holds for the whole process, and for good.
pub fn close_own_addresses(allowed_origins: Vec<String>) {
    _ = ALLOWED_ORIGINS.set(allowed_origins);
}

pub fn are_any_closed() -> bool {
    ALLOWED_ORIGINS.get().is_some()
}

fn is_closed(address: IpAddr) -> bool {
    let address = address.to_canonical();
    address.is_loopback() || address.is_unspecified() || offshoot_os::is_metadata_address(address)
}

/// For an address that a URL spells out. [`OpenAddresses`] sees to names.
pub fn check_url(url: &Url) -> Result<(), String> {
    let host = url.host_str().unwrap_or_default();
    let is_open = host != "localhost" && !host.trim_matches(['[', ']']).parse().is_ok_and(is_closed);
    match is_open || ALLOWED_ORIGINS.get().is_none_or(|allowed| allowed.contains(&url.origin().ascii_serialization())) {
        true => Ok(()),
        false => Err(format!("the address {host} {CLOSED_ADDRESS}")),
    }
}

/// Where another program may connect for this URL. It is empty if the URL itself decides that. It blocks.
pub fn open_addresses(url: &Url) -> Result<Vec<SocketAddr>, String> {
    check_url(url)?;
    let Some(name) = url.domain().filter(|&name| name != "localhost") else { return Ok(Vec::new()) };
    keep_open(name, url.socket_addrs(|| None).map_err(|error| format!("{name}: {error}"))?)
}

fn keep_open(name: &str, mut addresses: Vec<SocketAddr>) -> Result<Vec<SocketAddr>, String> {
    addresses.retain(|address| !is_closed(address.ip()));
    if addresses.is_empty() { Err(format!("the address of {name} {CLOSED_ADDRESS}")) } else { Ok(addresses) }
}

pub struct OpenAddresses;

impl Resolve for OpenAddresses {
    fn resolve(&self, name: Name) -> Resolving {
        Box::pin(async move {
            let all = tokio::net::lookup_host((name.as_str(), 0)).await?;
            // `check_url` has decided on that one, by its port.
            let open =
                if name.as_str() == "localhost" { all.collect() } else { keep_open(name.as_str(), all.collect())? };
            Ok(Box::new(open.into_iter()) as Addrs)
        })
    }
}
