//! What engines say to measure their hosts' links.

use crate::{Peer, Time};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::net::IpAddr;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Gauge {
    /// To a sender: this much more of its stream data has come.
    Arrived(u64),
    /// To a sender: this much more of its padding has.
    Padded(u64),
    /// From the root: send padding, `window` of it at once.
    Probe { id: u64, to: Peer, bytes: u64, window: u64 },
    /// To the root: how much of that arrived in time. The same without its first piece, which waited for a round trip.
    Probed { id: u64, whole: Flow, rest: Flow },
    /// To the root, since the last: what this engine has lent, has sent in all, and has sent to each host. Then what is on its way.
    Traffic { lent: u64, sent: Flow, to: Vec<(IpAddr, Flow)>, unconfirmed: u64 },
    /// From the root. It replaces the last.
    Slow(BTreeMap<IpAddr, SlowHost>),
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Flow {
    pub bytes: u64,
    /// How long any were on their way.
    pub busy: Time,
}

/// A host whose link is far slower than the others'.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SlowHost {
    /// In bytes a second, for each direction that is slow.
    pub sends: Option<u64>,
    pub receives: Option<u64>,
    /// What it had on its way when it was found slow. That can't be called back.
    pub backlog: u64,
    /// How many of the run's engines share it.
    pub engines: u32,
    /// Whether work that it has begun or finished may be done again elsewhere.
    pub may_undo: bool,
}

impl SlowHost {
    /// How long it takes to receive and to send so much, where that is slow.
    pub fn seconds_for(&self, received: f64, sent: f64) -> f64 {
        let seconds = |bytes: f64, rate: Option<u64>| rate.map_or(0.0, |rate| bytes / rate.max(1) as f64);
        seconds(received, self.receives) + seconds(sent, self.sends)
    }
}
