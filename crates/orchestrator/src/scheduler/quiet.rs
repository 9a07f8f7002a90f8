//! Tells a run's new root when no command works for its earlier ones, so that it needn't wait out their leases.
//!
//! **[`Reply::Quiet`] covers every engine that those roots ever had.** So each is counted from its grant until it is
//! seen to be dormant, or to have exited with its commands, or its root says that it had no work. One that is only
//! given up, as with a silent host, stays counted for good. Without a count from the very first grant, as after a
//! restart, there is no answer either. The root then goes by its timer.

use super::{ENGINES_PER_RUN_MAX, Scheduler};
use crate::backend::{Backend, Key};
use crate::protocol::{Reply, Session};
use offshoot_fleet::EngineId;
use std::collections::{BTreeMap, BTreeSet};

/// Of one root.
#[derive(Default)]
pub(super) struct Census {
    /// The engines whose commands may be at work, if they are all known.
    unquiet: Option<BTreeSet<EngineId>>,
    is_over: bool,
}

impl Census {
    /// A later root has said that this one has exited, and its engines have been told.
    pub fn is_over(&self) -> bool {
        self.is_over
    }
}

/// The roots that wait for an answer, each with those that it asks about.
#[derive(Default)]
pub(super) struct Inquiries(BTreeMap<Session, Vec<Session>>);

impl Inquiries {
    pub fn withdraw(&mut self, asker: Session) {
        self.0.remove(&asker);
    }
}

impl<B: Backend> Scheduler<B> {
    /// A connected root has had no engine so far, from any orchestrator.
    pub fn open_census(&mut self, session: Session) {
        self.runs.entry(session).and_modify(|run| _ = run.census.unquiet.get_or_insert_default());
    }

    pub(super) fn note_unquiet(&mut self, key: Key) {
        if let Some(Census { unquiet, .. }) = self.runs.get_mut(&key.session).map(|run| &mut run.census) {
            unquiet.take_if(|engines| engines.insert(key.engine) && engines.len() > 2 * ENGINES_PER_RUN_MAX);
        }
    }

    pub(super) fn note_quiet(&mut self, key: Key) {
        let engines = self.runs.get_mut(&key.session).and_then(|run| run.census.unquiet.as_mut());
        engines.map(|engines| engines.remove(&key.engine));
    }

    pub(super) fn inquire(&mut self, asker: Session, earlier: Vec<Session>) {
        if earlier.iter().all(|&root| root != asker && self.are_one_run(asker, root)) {
            self.inquiries.0.insert(asker, earlier);
        }
    }

    pub(super) fn review_inquiries(&mut self) {
        for (asker, earlier) in std::mem::take(&mut self.inquiries.0) {
            earlier.iter().for_each(|&root| self.orphan_engines_of(root));
            match earlier.iter().map(|root| self.is_quiet(*root)).try_fold(true, |all, is| Some(all & is?)) {
                Some(true) => self.reply(asker, Reply::Quiet),
                Some(false) => _ = self.inquiries.0.insert(asker, earlier),
                None => {}
            }
        }
    }

    /// `None` if that will never be known.
    fn is_quiet(&self, root: Session) -> Option<bool> {
        let run = self.runs.get(&root)?;
        match run.census.unquiet.as_ref()?.first() {
            Some(engine) => run.engines.contains_key(engine).then_some(false),
            None => Some(run.census.is_over),
        }
    }

    /// It waits for the end of the root's connection, which follows its last request. No other is let in.
    fn orphan_engines_of(&mut self, session: Session) {
        let run = self.runs.get_mut(&session).filter(|run| run.absent_since.is_some() && !run.census.is_over);
        let Some(run) = run else { return };
        run.census.is_over = true;
        for key in Vec::from_iter(run.engines.keys().map(|&engine| Key { session, engine })) {
            if self.stock.lacks_ticket(key) {
                self.note_quiet(key);
                self.release(key, true);
            } else {
                self.backend.orphan(self.stock.machine_of(key).unwrap_or(key), key.engine);
            }
        }
    }
}
