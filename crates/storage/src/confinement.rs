//! Keeps the sources and sinks of an isolated run to the places that it is allowed. The engine itself has more rights.
//!
//! A path is checked once, and used later. So the run may put no link in its folders that leads out of them.

use crate::error::{Context, Result};
use crate::sources::tree::canonical_so_far;
use offshoot_graph::{Confinement, ObjectUrl};
use offshoot_treatment::Fault;
use reqwest::Url;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use std::fmt::Display;
use std::net::{IpAddr, SocketAddr};
use std::path::{Component, Path};
use std::sync::OnceLock;

/// How the refusal of an address ends. The HTTP library passes only its text on.
pub(crate) const CLOSED_ADDRESS: &str = "is the machine's own or its cloud's, and this run is isolated";

static CONFINEMENT: OnceLock<Confinement> = OnceLock::new();

/// It holds for the whole process, and for good.
pub fn confine(confinement: Confinement) {
    _ = CONFINEMENT.set(confinement);
}

pub fn current() -> Option<&'static Confinement> {
    CONFINEMENT.get()
}

fn allows(is_in: impl Fn(&str) -> bool) -> bool {
    current().is_none_or(|confinement| confinement.places.iter().any(|place| is_in(place)))
}

fn refuse(place: impl Display) -> Result<()> {
    Err(Fault::Trouble(format!(
        "can't use `{place}`: this run is isolated, and may use only its own folder and what its service's --allow names, \
         with no `..`"
    )))
}

/// `path` is absolute.
pub fn check_path(path: &Path) -> Result<()> {
    let is_inside = |path: &Path| {
        allows(|place| path.starts_with(place)) && path.components().all(|part| part != Component::ParentDir)
    };
    let is_allowed = current().is_none() || is_inside(path) && is_inside(&canonical_so_far(path));
    if is_allowed { Ok(()) } else { refuse(path.display()) }
}

pub(crate) fn check_object(url: &ObjectUrl) -> Result<()> {
    let is_below = |place: &str| {
        url.to_string().strip_prefix(place).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
            // Some servers take a key for a path.
            && url.key.split(['/', '\\']).all(|part| part != "..")
    };
    if allows(is_below) { Ok(()) } else { refuse(url) }
}

/// `link` is in a canonical folder. After any other name, a `..` could lead anywhere.
pub(crate) fn check_link(link: &Path, target: &Path) -> Result<()> {
    let parts = || target.components().filter(|&part| part != Component::CurDir);
    let climbed = parts().take_while(|&part| part == Component::ParentDir).count();
    let stays_in = |place: &str| {
        link.ancestors().nth(climbed + 1).is_some_and(|top| top.starts_with(place))
            && parts().skip(climbed).all(|part| matches!(part, Component::Normal(_)))
    };
    allows(stays_in).then_some(()).ok_or_else(|| {
        Fault::Trouble(format!(
            "`{}` is a link to `{}`, and an isolated run may have none that could lead out of its folders. Leave it out, \
             or pack it with `tar`",
            link.display(),
            target.display()
        ))
    })
}

/// For a canonical folder that holds an upload.
pub fn check_links_in(folder: &Path) -> Result<(), crate::Error> {
    let mut unlisted = vec![folder.to_owned()];
    while let Some(folder) = unlisted.pop() {
        for entry in folder.read_dir().cant("read", &folder)? {
            let (kind, path) = entry.and_then(|entry| Ok((entry.file_type()?, entry.path()))).cant("read", &folder)?;
            if kind.is_symlink() {
                check_link(&path, &path.read_link().cant("read", &path)?)?;
            } else if kind.is_dir() {
                unlisted.push(path);
            }
        }
    }
    Ok(())
}

fn is_closed(address: IpAddr) -> bool {
    let address = address.to_canonical();
    address.is_loopback() || address.is_unspecified() || offshoot_os::is_metadata_address(address)
}

/// For an address that a URL spells out. [`OpenAddresses`] sees to names.
pub(crate) fn check_url(url: &Url) -> std::result::Result<(), String> {
    let host = url.host_str().unwrap_or_default();
    let is_open = host != "localhost" && !host.trim_matches(['[', ']']).parse().is_ok_and(is_closed);
    match is_open || allows(|place| place == url.origin().ascii_serialization()) {
        true => Ok(()),
        false => Err(format!("the address {host} {CLOSED_ADDRESS}")),
    }
}

/// `image` is a name as a program gives it.
pub fn check_registry(image: &str) -> std::result::Result<(), String> {
    let url = image.split_once('/').and_then(|(registry, _)| Url::parse(&format!("http://{registry}")).ok());
    url.iter().try_for_each(check_url)
}

/// Where another program may connect for this URL. It is empty if the URL itself decides that. It blocks.
pub(crate) fn open_addresses(url: &Url) -> std::result::Result<Vec<SocketAddr>, String> {
    check_url(url)?;
    let Some(name) = url.domain().filter(|&name| name != "localhost") else { return Ok(Vec::new()) };
    keep_open(name, url.socket_addrs(|| None).map_err(|error| format!("{name}: {error}"))?)
}

fn keep_open(name: &str, mut addresses: Vec<SocketAddr>) -> std::result::Result<Vec<SocketAddr>, String> {
    addresses.retain(|address| !is_closed(address.ip()));
    if addresses.is_empty() { Err(format!("the address of {name} {CLOSED_ADDRESS}")) } else { Ok(addresses) }
}

pub(crate) struct OpenAddresses;

impl Resolve for OpenAddresses {
    fn resolve(&self, name: Name) -> Resolving {
        Box::pin(async move {
            let all = tokio::net::lookup_host((name.as_str(), 0)).await?;
            Ok(Box::new(keep_open(name.as_str(), all.collect())?.into_iter()) as Addrs)
        })
    }
}
