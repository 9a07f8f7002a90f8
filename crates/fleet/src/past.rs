//! What earlier runs of a program found. It only decides when engines are asked for, and when and where items start.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

/// Names have no item numbers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Past {
    /// How long each command took that a hand-off waits for.
    pub durations: BTreeMap<String, Duration>,
    /// The most engines that each hand-off had at once, where the program doesn't tell.
    pub engines: BTreeMap<String, u32>,
    /// The longest start of an engine, out of enough to go by.
    pub start_time: Option<Duration>,
    /// The items of each `each`, in order: a hash of the label or value, and milliseconds of work on a usual host.
    pub items: BTreeMap<String, Vec<(u32, u32)>>,
    /// How long work takes on each host, in percent of that.
    pub hosts: BTreeMap<IpAddr, u16>,
}

impl Past {
    /// No order of starts would gain much on those, and they are best sent ahead.
    pub fn forget_short_items(&mut self) {
        const MILLISECONDS_MIN: u32 = 250;
        self.items.retain(|_, items| items.iter().any(|&(_, length)| length >= MILLISECONDS_MIN));
    }
}

pub(crate) fn without_items(name: &str) -> String {
    name.split('[').map(|part| part.split_once(']').map_or(part, |(_, rest)| rest)).collect()
}

/// The name that all items' attempts at one step share, and no other step: `movie[]/sh` is not `movie/sh`.
pub fn blank_items(name: &str) -> String {
    Vec::from_iter(name.split('[').map(|part| part.find(']').map_or(part, |at| &part[at..]))).join("[")
}
