//! Tokens: word that an attempt at a command would lie dormant, and not die, if its engine were orphaned.
//!
//! A token climbs from owner to owner, and comes down only with a hand-off. So whoever could start that command again
//! knows of every token that the root may honour, and has it spent first. It is forgotten only once that is durable.

use super::{Path, Stamp, without_keys};
use crate::TokenId;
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

/// Those in and below one outermost frame, by place.
#[derive(Debug, Default)]
pub(crate) struct Tokens(BTreeMap<Path, Token>);

impl Tokens {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Any earlier one at its place was spent before its attempt started.
    pub fn insert(&mut self, token: Token) {
        self.0.insert(token.place.clone(), token);
    }

    pub fn remove(&mut self, place: &[u64], id: TokenId) {
        if self.0.get(place).is_some_and(|token| token.id == id) {
            self.0.remove(place);
        }
    }

    /// Those at the path and inside it.
    pub fn under(&self, path: &[u64]) -> impl Iterator<Item = &Token> + use<'_> {
        let place = without_keys(path);
        self.0.range(place.clone()..).map(|(_, token)| token).take_while(move |token| token.place.starts_with(&place))
    }

    /// Where the subgraph at this path has left commands of its own.
    pub fn runner_of(&self, path: &[u64]) -> Option<RunnerId> {
        let length = without_keys(path).len();
        self.under(path).filter(|token| token.hand_off_length == length).map(|token| token.id.runner).max()
    }
}

impl FromIterator<Token> for Tokens {
    fn from_iter<I: IntoIterator<Item = Token>>(tokens: I) -> Self {
        Self(tokens.into_iter().map(|token| (token.place.clone(), token)).collect())
    }
}
