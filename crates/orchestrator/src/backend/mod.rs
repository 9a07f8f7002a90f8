//! The ways to start an engine.

pub(crate) mod command;
pub(crate) mod folder;
pub(crate) mod hosts;
pub(crate) mod kubernetes;
pub(crate) mod process;
pub(crate) mod remote;

use crate::protocol::Session;
use crate::{Badge, Pass, Ticket};
use offshoot_fleet::EngineId;
use offshoot_graph::Needs;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::timeout;

/// Tells a program of the operator's which release an engine must be.
const VERSION_VARIABLE: &str = "OFFSHOOT_VERSION";

/// An engine, among those of all runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    pub session: Session,
    pub engine: EngineId,
}

/// A name that suits a folder, a pod or a cloud's machine.
impl std::fmt::Display for Key {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "offshoot-{}-{}", self.session, self.engine)
    }
}

impl Key {
    pub fn from_name(name: &str) -> Option<Self> {
        let (session, engine) = name.strip_prefix("offshoot-")?.split_once('-')?;
        let key = Self { session: session.to_owned().try_into().ok()?, engine: engine.parse().ok()? };
        (key.to_string() == name).then_some(key)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Launch {
    pub key: Key,
    /// The run's release.
    pub version: String,
    pub needs: Needs,
    #[serde(with = "crate::ticket::base64_text")]
    pub bootstrap: Arc<[u8]>,
    /// How long to wait first, so as to imitate a cloud.
    pub delay: Duration,
    /// For a blank engine, whose `bootstrap` is empty.
    pub desk: Option<Pass>,
    pub badge: Option<Badge>,
    /// The engines of its host whose GPU it is to share.
    #[serde(default)]
    pub gpu_sharers: Vec<Key>,
    /// Its host has room reserved for a file system of its own.
    #[serde(default)]
    pub has_own_disk: bool,
    /// A hash of the run's team and its program's name.
    #[serde(skip)]
    pub program: Option<u64>,
    /// Its run was accepted before this orchestrator began, so it may count on machines that have yet to come back.
    #[serde(skip)]
    pub is_inherited: bool,
}

impl Launch {
    pub(crate) fn ticket(&self, scratch: PathBuf, listen: Option<IpAddr>) -> Ticket {
        let version = Some(self.version.clone());
        Ticket {
            engine: self.key.engine,
            bootstrap: self.bootstrap.to_vec(),
            scratch,
            listen,
            version,
            desk: self.desk.clone(),
            badge: self.badge.clone(),
            exposed: None,
            disk: None,
            host_name: None,
        }
    }
}

/// What the scheduler wants of an engine.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Wish {
    Run,
    /// It has this long to end by itself. It isn't sent SIGTERM, which would tell it to drain.
    End(Duration),
    Kill,
}

impl Wish {
    fn to_stop(grace: Duration) -> Self {
        if grace.is_zero() { Self::Kill } else { Self::End(grace) }
    }

    /// Waits out a launch's delay. False if it was stopped first.
    async fn outlasts(wish: &mut watch::Receiver<Self>, delay: Duration) -> bool {
        // The timer's resolution would add a millisecond to a start with no delay.
        if !delay.is_zero() {
            _ = timeout(delay, wish.wait_for(|wish| *wish != Self::Run)).await;
        }
        *wish.borrow() == Self::Run
    }

    /// Waits until the engine must be killed.
    async fn time_up(wish: &mut watch::Receiver<Self>) {
        let Ok(Self::End(grace)) = wish.wait_for(|wish| *wish != Self::Run).await.map(|wish| *wish) else { return };
        _ = timeout(grace, wish.wait_for(|wish| *wish == Self::Kill)).await;
    }
}

pub enum Placement {
    Started,
    /// There is no room until one of the engines `among` these ends.
    Full {
        reason: String,
        among: Needs,
    },
    /// There is room, but no processor time for one more just now. [`Report::Room`] follows.
    Busy {
        reason: String,
    },
    Refused {
        reason: String,
        permanent: bool,
    },
}

/// No call may block. What comes of them is reported later, in [`Report`]s.
pub trait Backend {
    /// `passed_over` are the kinds that more urgent requests are waiting for. Room that they could grow into
    /// should be left to them.
    fn start(&mut self, launch: &Launch, passed_over: &[Needs]) -> Placement;

    /// Leads to [`Report::Gone`], even if the engine is unknown. It has `grace` to end by itself.
    fn stop(&mut self, key: Key, grace: Duration);

    /// The engine has started and been heard from.
    fn arrived(&mut self, _key: Key) {}

    /// Tells the process of `key` that the root of `engine` has exited, if there is a way to.
    fn orphan(&mut self, _key: Key, _engine: EngineId) {}

    /// The run of `session` has lost this engine, or may be about to. Its next ones had better be elsewhere.
    fn shun(&mut self, _session: Session, _key: Key) {}

    /// The engines that hold some of what `needs` lacks, if there are more kinds of place than one.
    fn holders(&self, _needs: &Needs) -> Option<BTreeSet<Key>> {
        None
    }

    /// The engines of which any one's end would make room for `needs`, if it lacks that and places differ.
    fn each_would_make_room(&self, _needs: &Needs) -> Option<BTreeSet<Key>> {
        None
    }

    /// The engines whose room would go to a request for `needs`, if places differ.
    fn worth_ending(&self, _needs: &Needs, _is_essential: bool) -> Option<BTreeSet<Key>> {
        None
    }

    /// Its run can give the engine back between items.
    fn note_offer(&mut self, _key: Key) {}

    /// The offered engines that would together make room for `needs`, where that is kept for it.
    fn offers_in_kept_room(&self, _needs: &Needs) -> Option<BTreeSet<Key>> {
        None
    }

    /// How many more such engines would fit, if that is known. It may stop counting at `enough`.
    fn room_for(&self, _needs: &Needs, _enough: usize) -> Option<usize> {
        None
    }

    /// Engines of this run that could run elsewhere, and whose going would make room for `needs`.
    fn in_the_way(&mut self, _session: Session, _needs: &Needs) -> Vec<Key> {
        Vec::new()
    }
}

impl Backend for Box<dyn Backend + Send> {
    fn start(&mut self, launch: &Launch, passed_over: &[Needs]) -> Placement {
        (**self).start(launch, passed_over)
    }

    fn stop(&mut self, key: Key, grace: Duration) {
        (**self).stop(key, grace);
    }

    fn arrived(&mut self, key: Key) {
        (**self).arrived(key);
    }

    fn orphan(&mut self, key: Key, engine: EngineId) {
        (**self).orphan(key, engine);
    }

    fn shun(&mut self, session: Session, key: Key) {
        (**self).shun(session, key);
    }

    fn holders(&self, needs: &Needs) -> Option<BTreeSet<Key>> {
        (**self).holders(needs)
    }

    fn each_would_make_room(&self, needs: &Needs) -> Option<BTreeSet<Key>> {
        (**self).each_would_make_room(needs)
    }

    fn worth_ending(&self, needs: &Needs, is_essential: bool) -> Option<BTreeSet<Key>> {
        (**self).worth_ending(needs, is_essential)
    }

    fn note_offer(&mut self, key: Key) {
        (**self).note_offer(key);
    }

    fn offers_in_kept_room(&self, needs: &Needs) -> Option<BTreeSet<Key>> {
        (**self).offers_in_kept_room(needs)
    }

    fn room_for(&self, needs: &Needs, enough: usize) -> Option<usize> {
        (**self).room_for(needs, enough)
    }

    fn in_the_way(&mut self, session: Session, needs: &Needs) -> Vec<Key> {
        (**self).in_the_way(session, needs)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Report {
    /// It exists, though this orchestrator may not have started it.
    Found { key: Key, needs: Needs },
    /// It could not be started, or it can no longer be watched. It keeps its place until it is stopped.
    Unaccounted { key: Key, reason: String },
    /// It has surely ended.
    Exited {
        key: Key,
        reason: String,
        /// As in [`offshoot_fleet::Notice::Exited`].
        #[serde(default, skip_serializing_if = "Option::is_none")]
        survivor: Option<String>,
        /// Its commands have been seen to be gone too.
        #[serde(default)]
        is_quiet: bool,
    },
    /// Its place is free.
    Gone { key: Key },
    /// There may be room that there wasn't.
    Room,
}

impl Report {
    pub(crate) fn key_mut(&mut self) -> Option<&mut Key> {
        match self {
            Self::Found { key, .. } | Self::Unaccounted { key, .. } | Self::Exited { key, .. } | Self::Gone { key } => {
                Some(key)
            }
            Self::Room => None,
        }
    }
}

/// It holds at most a few reports for each engine.
pub(crate) type Reports = tokio::sync::mpsc::UnboundedSender<Report>;
