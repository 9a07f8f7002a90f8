//! Tokens: word that an attempt at a command would lie dormant, and not die, if its engine were orphaned.
//!
//! A token climbs from owner to owner, and comes down only with a hand-off. So whoever could start that command again
//! knows of every token that the root may honour, and has it spent first. It is forgotten only once that is durable.

use super::{Checkpoint, Path, Seam, Seams, Stamp, without_keys};
use crate::{Kept, TokenId};
use offshoot_fleet::RunnerId;
use offshoot_graph::Provenance;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// It is stored, so the order of its fields is a format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Token {
    pub id: TokenId,
    /// The command's path without keys: an attempt with other arguments supersedes it too.
    pub place: Path,
    /// How much of that is the place of the subgraph that its engine was given.
    pub hand_off_length: usize,
    /// The attempt's own, which it keeps when it thaws.
    pub stamp: Stamp,
    pub provenance: Provenance,
    /// Of what it waited for before it started.
    pub awaited: Provenance,
}

/// What climbs to the journal for the sake of a successor, and comes down with a hand-off.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Keepsake {
    Token(Box<Token>, Kept),
    Seams(Vec<Seam>),
}

/// Those in and below one outermost frame, by place.
#[derive(Debug, Default)]
pub(crate) struct Tokens {
    by_place: BTreeMap<Path, (Token, Kept)>,
    pub seams: Seams,
}

impl Tokens {
    pub fn is_empty(&self) -> bool {
        self.by_place.is_empty()
    }

    /// Any earlier token at its place was spent before its attempt started.
    pub fn insert(&mut self, keepsake: Keepsake) {
        match keepsake {
            Keepsake::Token(token, kept) => _ = self.by_place.insert(token.place.clone(), (*token, kept)),
            Keepsake::Seams(seams) => self.seams.extend(seams),
        }
    }

    pub fn remove(&mut self, place: &[u64], id: TokenId) {
        if self.by_place.get(place).is_some_and(|(token, _)| token.id == id) {
            self.by_place.remove(place);
        }
    }

    fn entries_under(&self, path: &[u64]) -> impl Iterator<Item = &(Token, Kept)> + use<'_> {
        let place = without_keys(path);
        self.by_place.range(place.clone()..).map(|(_, it)| it).take_while(move |(it, _)| it.place.starts_with(&place))
    }

    /// Those at the path and inside it.
    pub fn under(&self, path: &[u64]) -> impl Iterator<Item = &Token> + use<'_> {
        self.entries_under(path).map(|(token, _)| token)
    }

    /// Those of a step that has finished, or of the items that an `each` has joined.
    pub fn behind(&self, path: &[u64], checkpoint: &Checkpoint) -> impl Iterator<Item = TokenId> + use<'_> {
        let (length, is_done) = (without_keys(path).len(), checkpoint.done);
        let head = checkpoint.joined_items().map_or(0, |(head, _)| head);
        let is_behind = move |token: &&Token| is_done || token.place.get(length).is_some_and(|&item| item < head);
        self.under(path).take_while(is_behind).map(|token| token.id)
    }

    /// Where the subgraph at this path has left commands of its own.
    pub fn runner_of(&self, path: &[u64], counts_results: bool) -> Option<RunnerId> {
        let length = without_keys(path).len();
        let own = self.entries_under(path).filter(|(token, _)| token.hand_off_length == length);
        own.filter(|(_, kept)| counts_results || !matches!(kept, Kept::Result { has_thawed: false, .. }))
            .map(|(token, _)| token.id.runner)
            .max()
    }
}

impl FromIterator<Keepsake> for Tokens {
    fn from_iter<I: IntoIterator<Item = Keepsake>>(keepsakes: I) -> Self {
        let mut tokens = Self::default();
        keepsakes.into_iter().for_each(|keepsake| tokens.insert(keepsake));
        tokens
    }
}
