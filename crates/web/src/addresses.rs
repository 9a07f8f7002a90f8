//! The addresses that an isolated run may not reach.

use reqwest::Url;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use std::error::Error;
use std::net::{IpAddr, SocketAddr};
use std::sync::OnceLock;

/// With what the address is.
#[derive(Debug)]
pub struct ClosedAddress(String);

impl std::fmt::Display for ClosedAddress {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "the address {} is the machine's own or its cloud's, and this run is isolated", self.0)
    }
}

impl Error for ClosedAddress {}

pub fn is_closed_address(error: &reqwest::Error) -> bool {
    std::iter::successors(error.source(), |&cause| cause.source()).any(|cause| cause.is::<ClosedAddress>())
}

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
pub fn check_url(url: &Url) -> Result<(), ClosedAddress> {
    let host = url.host_str().unwrap_or_default();
    let is_open = host != "localhost" && !host.trim_matches(['[', ']']).parse().is_ok_and(is_closed);
    match is_open || ALLOWED_ORIGINS.get().is_none_or(|allowed| allowed.contains(&url.origin().ascii_serialization())) {
        true => Ok(()),
        false => Err(ClosedAddress(host.into())),
    }
}

/// Where another program may connect for this URL. It is empty if the URL itself decides that. It blocks.
pub fn open_addresses(url: &Url) -> Result<Vec<SocketAddr>, String> {
    check_url(url).map_err(|closed| closed.to_string())?;
    let Some(name) = url.domain().filter(|&name| name != "localhost") else { return Ok(Vec::new()) };
    keep_open(name, url.socket_addrs(|| None).map_err(|error| format!("{name}: {error}"))?)
        .map_err(|closed| closed.to_string())
}

fn keep_open(name: &str, mut addresses: Vec<SocketAddr>) -> Result<Vec<SocketAddr>, ClosedAddress> {
    addresses.retain(|address| !is_closed(address.ip()));
    if addresses.is_empty() { Err(ClosedAddress(format!("of {name}"))) } else { Ok(addresses) }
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
