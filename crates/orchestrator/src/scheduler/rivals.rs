//! The engines that stand in a request's way. No other is given back for it.

use super::{Run, Scheduler};
use crate::backend::{Backend, Key};
use crate::protocol::Session;
use offshoot_fleet::{EngineId, is_among};
use offshoot_graph::Needs;
use std::collections::BTreeSet;

#[derive(Clone, PartialEq)]
pub(super) struct Rivals {
    pub among: Needs,
    /// By their names at the back end, if not all `among` these count alike.
    pub machines: Option<BTreeSet<Key>>,
}

impl<B: Backend> Scheduler<B> {
    /// Those that hold some of what `needs` lacks.
    pub(super) fn rivals(&self, needs: &Needs, among: &Needs) -> Rivals {
        let is_limit = self.limits.full(needs, |among| self.stock.places_among(among)).is_some();
        Rivals { among: among.clone(), machines: if is_limit { None } else { self.backend.holders(needs) } }
    }

    pub(super) fn is_rival(&self, key: Key, needs: &Needs, Rivals { among, machines }: &Rivals) -> bool {
        is_among(needs, among)
            && machines.as_ref().is_none_or(|all| all.contains(&self.stock.machine_of(key).unwrap_or(key)))
    }

    pub(super) fn rivals_of(&self, session: Session, run: &Run, rivals: &Rivals) -> BTreeSet<EngineId> {
        let held =
            run.engines.iter().filter(|&(&engine, it)| self.is_rival(Key { session, engine }, &it.needs, rivals));
        held.map(|(&engine, _)| engine).collect()
    }
}
