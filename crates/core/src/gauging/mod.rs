//! Finds the hosts whose links are far slower than the others'. A wrong figure costs only time.
//!
//! Each engine has a [`Meter`], which tells the root what it sends and how long that takes. Those figures can't say which
//! end of a slow transfer is to blame, and say nothing of output that has yet to be read. So they only raise doubts, which
//! the root's [`Survey`] settles with *probes*: padding that one engine sends to another.

mod load;
mod meter;
mod survey;

pub(crate) use meter::Meter;
pub(crate) use survey::Survey;

use crate::{Peer, Time};
use std::net::IpAddr;

const REPORT_INTERVAL: Time = Time::from_millis(250);
/// A probe ends this long after its first piece has arrived, if that is within its patience.
const PROBE_TIME: Time = Time::from_millis(300);
const PROBE_PATIENCE: Time = Time::from_millis(600);

/// None for an engine on the root's own machine, and for one that is reached only through the root.
pub(crate) fn host_of(peer: Peer) -> Option<IpAddr> {
    Some(peer.address.ip()).filter(|host| !host.to_canonical().is_loopback() && peer.address.port() != 0)
}
