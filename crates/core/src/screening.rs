//! Where a message from another engine is checked against what this one knows, before anything acts on it. Past here
//! the core indexes and counts with no doubt.
//!
//! A check refuses only what no sound engine could have sent, however late it comes. So a number that is out of date
//! passes, and one that was never given out doesn't. Each kind of message is screened beside the state that it is about.
//!
//! The sender of a refused message is given up like any engine that fails. If it is the root, the run ends.

use crate::message::{Body, ToRoot};
use crate::{Engine, Outcome, Peer, Status};

/// What is wrong with a message, if anything.
pub(crate) type Sense = Result<(), &'static str>;

pub(crate) fn require(holds: bool, otherwise: &'static str) -> Sense {
    if holds { Ok(()) } else { Err(otherwise) }
}

impl Engine {
    /// Whether a message may be acted on.
    pub(crate) fn screen(&mut self, from: Peer, body: &Body) -> bool {
        // What follows a refused message may rest on it. But the root must still be heard, to end the run.
        let is_shunned = from.id != self.me.id && self.refusals.contains_key(&from.id);
        if is_shunned && !matches!(body, Body::FromRoot(_) | Body::Lease(_)) {
            return false;
        }
        let sense = match body {
            Body::Upstream(message) => self.screen_upstream(from, message),
            Body::Downstream { channel, news } => self.screen_downstream(from, *channel, news),
            // A false address can join two connections of this engine's own. Nothing else that it tells itself can be wrong.
            _ if from.id == self.me.id => Ok(()),
            Body::ToHost { job, order } => self.screen_order(from, *job, order),
            Body::ToOwner { job, news } => self.screen_host_news(from, *job, news),
            Body::Lease(message) => self.screen_lease(message),
            Body::ToRoot(message) => self.screen_engine_message(from, message),
            Body::FromRoot(message) => self.screen_root_message(from, message),
        };
        sense.map_err(|why| self.refuse(from, why)).is_ok()
    }

    /// Whether this engine has ever given out this number.
    pub(crate) fn screen_id(&self, id: u64) -> Sense {
        require((1..=self.last_id).contains(&id), "a number that was never given out")
    }

    pub(crate) fn refuse(&mut self, sender: Peer, why: &'static str) {
        if self.refusals.contains_key(&sender.id) {
            return;
        }
        self.refusals.insert(sender.id, why);
        let reason = format!("it sent engine {} a message that makes no sense: {why}", self.me.id);
        if sender.id == self.family.root.id {
            self.fail(Outcome::new(Status::Failed, format!("the root can't be replaced, and {reason}")));
        } else {
            self.tell_root(ToRoot::Faulty { engine: sender.id, reason });
        }
    }
}
