//! Keeps the [tokens](crate::checkpoints::Token) in and below each outermost frame, and passes new ones up at once.

use super::{Event, Execution, FrameId, NodeId, Parent};
use crate::TokenId;
use crate::checkpoints::{Path, Token, Tokens};
use crate::wire::ToOwner;
use offshoot_fleet::RunnerId;

impl Execution {
    /// Root only: those that the journal holds.
    pub fn inherit_tokens(&mut self, tokens: Tokens) {
        self.tokens = tokens;
    }

    /// `None` if there are none, which spares most steps the search.
    fn tokens_around(&self, id: NodeId) -> Option<&Tokens> {
        let tokens = match &self.frames[self.top_of(id)].parent {
            Parent::Guest(guest) => &guest.tokens,
            _ => &self.tokens,
        };
        Some(tokens).filter(|tokens| !tokens.is_empty())
    }

    pub(super) fn tokens_mut(&mut self, top: FrameId) -> &mut Tokens {
        match &mut self.frames[top].parent {
            Parent::Guest(guest) => &mut guest.tokens,
            _ => &mut self.tokens,
        }
    }

    /// That of a command, or those of the commands in a scope.
    pub(super) fn tokens_in(&self, id: NodeId) -> Vec<Token> {
        self.tokens_around(id).into_iter().flat_map(|tokens| tokens.under(&self.node_path(id))).cloned().collect()
    }

    pub(super) fn dormant_runner(&self, id: NodeId) -> Option<RunnerId> {
        self.tokens_around(id)?.runner_of(&self.node_path(id))
    }

    /// `id` is the command, or a hand-off that it is in.
    pub(super) fn pass_token(&mut self, id: NodeId, token: Token) {
        let top = self.top_of(id);
        self.tokens_mut(top).insert(token.clone());
        match self.frames[top].parent {
            Parent::Guest(_) => self.tell_owner(top, ToOwner::Token(token.into())),
            _ => self.events.push_back(Event::Token(token)),
        }
    }

    pub(super) fn forget_tokens(&mut self, spent: &[(Path, TokenId)]) {
        let forget = |tokens: &mut Tokens| spent.iter().for_each(|(place, id)| tokens.remove(place, *id));
        forget(&mut self.tokens);
        Vec::from_iter(self.guests.values().copied()).into_iter().for_each(|top| forget(self.tokens_mut(top)));
    }
}
