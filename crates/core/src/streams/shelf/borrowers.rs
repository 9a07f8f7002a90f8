//! The engines that one chunk is lent to. There may be thousands.

use super::Party;
use crate::{EngineId, Peer};
use offshoot_fleet::Counted;

#[derive(Debug, Default)]
pub(super) struct Borrowers {
    /// By their numbers. Most chunks have one, for which a map would take ten times the memory.
    parties: Counted<Vec<Party>>,
    /// How many have said that they have read it.
    taken: usize,
}

impl Borrowers {
    fn find(&self, engine: EngineId) -> Result<usize, usize> {
        self.parties.binary_search_by_key(&engine, |party| party.peer.id)
    }

    pub fn is_empty(&self) -> bool {
        self.parties.is_empty()
    }

    pub fn contains(&self, engine: EngineId) -> bool {
        self.find(engine).is_ok()
    }

    pub fn have_all_read(&self) -> bool {
        self.taken == self.parties.len()
    }

    pub fn peers(&self) -> impl Iterator<Item = Peer> {
        (0..self.parties.len()).map(|at| self.parties[at].peer)
    }

    pub fn remove(&mut self, engine: EngineId) -> bool {
        self.replace(engine, |_| None)
    }

    /// Says whether the engine was one.
    pub fn replace(&mut self, engine: EngineId, change: impl FnOnce(Option<Party>) -> Option<Party>) -> bool {
        let place = self.find(engine);
        let old = place.ok().map(|at| self.parties[at]);
        let (new, taken) = (change(old), |party: Option<Party>| usize::from(party.is_some_and(|it| it.taken)));
        self.taken = self.taken - taken(old) + taken(new);
        match (place, new) {
            (Ok(at), Some(new)) => self.parties[at] = new,
            (Ok(at), None) => _ = self.parties.remove(at),
            (Err(at), Some(new)) => self.parties.insert(at, new),
            (Err(_), None) => {}
        }
        old.is_some()
    }
}
