//! The time of one root's engines, by their needs.

use offshoot_graph::Needs;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// A program can ask for other needs with each item. An event leaves out all but those that have had the most time.
const KINDS_MAX: usize = 64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KindTime {
    pub needs: Needs,
    pub seconds: f64,
}

#[derive(Default)]
pub struct OwnTime {
    pub seconds: f64,
    pub kinds: Vec<KindTime>,
}

impl From<BTreeMap<Needs, Duration>> for OwnTime {
    fn from(times: BTreeMap<Needs, Duration>) -> Self {
        let seconds = times.values().sum::<Duration>().as_secs_f64();
        let used = times.into_iter().filter(|(_, time)| !time.is_zero());
        let mut kinds = Vec::from_iter(used.map(|(needs, time)| KindTime { needs, seconds: time.as_secs_f64() }));
        kinds.sort_by(|one, other| other.seconds.total_cmp(&one.seconds));
        kinds.truncate(KINDS_MAX);
        Self { seconds, kinds }
    }
}
