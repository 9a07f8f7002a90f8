//! Keeps the [tokens](crate::checkpoints::Token) and [seams](crate::checkpoints::Seam) in and below each outermost frame,
//! and passes new ones up at once.

use super::{Event, Execution, FrameId, NodeId, Parent};
use crate::checkpoints::{Cut, Keepsake, Path, Seam, Seams, Territory, Token, Tokens};
use crate::plan::{Contents, PlanId};
use crate::wire::ToOwner;
use crate::{Action, CommandOrder, TapeOrder, TokenId};
use offshoot_fleet::RunnerId;

impl Execution {
    /// Root only: those that the journal holds.
    pub fn inherit_tokens(&mut self, tokens: Tokens) {
        self.expect_thaws(&tokens, 0, &[]);
        self.tokens = tokens;
    }

    /// For the tokens that come with a plan, which is to run at this path.
    pub(super) fn expect_thaws(&mut self, tokens: &Tokens, plan: PlanId, path: &[u64]) {
        for token in tokens.under(path) {
            let step = Territory::new(&self.plans, plan, path).step(&token.place);
            if step.is_ok_and(|(_, it)| it.contents.has(Contents::ONCE)) {
                self.placement.expect_thaw(token.place.clone());
            }
        }
    }

    pub(super) fn feeds_once(&self, id: NodeId) -> bool {
        let node = &self.nodes[id];
        node.step().node.outputs.iter().any(|&wire| node.plan.wires[wire as usize].feeds_once)
    }

    fn table_around(&self, id: NodeId) -> &Tokens {
        match &self.frames[self.top_of(id)].parent {
            Parent::Guest(guest) => &guest.tokens,
            _ => &self.tokens,
        }
    }

    /// `None` if there are none, which spares most steps the search.
    pub(super) fn tokens_around(&self, id: NodeId) -> Option<&Tokens> {
        Some(self.table_around(id)).filter(|tokens| !tokens.is_empty())
    }

    pub(super) fn seams_around(&self, id: NodeId) -> Option<&Seams> {
        Some(&self.table_around(id).seams).filter(|seams| !seams.is_empty())
    }

    pub(super) fn tokens_mut(&mut self, top: FrameId) -> &mut Tokens {
        match &mut self.frames[top].parent {
            Parent::Guest(guest) => &mut guest.tokens,
            _ => &mut self.tokens,
        }
    }

    /// That of a command.
    pub(super) fn token_of(&self, id: NodeId) -> Option<Token> {
        self.tokens_around(id)?.under(&self.node_path(id)).last().cloned()
    }

    /// For the delegate of a scope, to which the tokens are of what it must wake.
    pub(super) fn keepsakes_in(&self, id: NodeId) -> Vec<Keepsake> {
        let tokens = self.tokens_around(id).into_iter().flat_map(|tokens| tokens.under(&self.node_path(id)));
        let seams = self.seams_around(id).map(|seams| seams.under(&self.node_path(id))).filter(|it| !it.is_empty());
        let tokens = tokens.map(|token| Keepsake::Token(token.clone().into(), Default::default()));
        tokens.chain(seams.map(Keepsake::Seams)).collect()
    }

    /// A result that was made for this engine is wanted again because its runner is gone, unless this engine stood still.
    pub(super) fn dormant_runner(&self, id: NodeId) -> Option<RunnerId> {
        self.tokens_around(id)?.runner_of(&self.node_path(id), self.placement.has_stood_still())
    }

    /// Whether a `once` or `live` command is among what a scope has left on its [runner](Self::dormant_runner).
    pub(super) fn has_dormant_once(&self, id: NodeId, body: PlanId) -> bool {
        let (Some(tokens), Some(runner)) = (self.tokens_around(id), self.dormant_runner(id)) else { return false };
        tokens.under(&self.node_path(id)).any(|it| it.id.runner == runner && self.is_of_once(id, body, it))
    }

    /// For a token inside a scope.
    pub(super) fn is_of_once(&self, id: NodeId, body: PlanId, token: &Token) -> bool {
        let step = || Territory::new(&self.plans, body, &self.node_path(id)).step(&token.place);
        self.nodes[id].step().contents.has(Contents::ONCE)
            && step().is_ok_and(|(_, it)| it.contents.has(Contents::ONCE))
    }

    pub(super) fn pass_seams(&mut self, id: NodeId, seams: Vec<Seam>) {
        if !seams.is_empty() {
            self.pass_keepsake(id, Keepsake::Seams(seams));
        }
    }

    /// `id` is the step that it is of, or a hand-off that this is in.
    pub(super) fn pass_keepsake(&mut self, id: NodeId, keepsake: Keepsake) {
        let top = self.top_of(id);
        self.tokens_mut(top).insert(keepsake.clone());
        match self.frames[top].parent {
            Parent::Guest(_) => self.tell_owner(top, ToOwner::Keepsake(keepsake)),
            _ => self.events.push_back(Event::Keepsake(keepsake)),
        }
    }

    /// Root only: those of the attempts that nothing goes back to, once this cut is committed.
    pub fn tokens_behind(&self, cut: &Cut) -> Vec<TokenId> {
        let cut = cut.iter().filter(|_| !self.tokens.is_empty());
        cut.flat_map(|(path, checkpoint)| self.tokens.behind(path, checkpoint)).collect()
    }

    pub(super) fn forget_tokens(&mut self, spent: &[(Path, TokenId)]) {
        let forget = |tokens: &mut Tokens| spent.iter().for_each(|(place, id)| tokens.remove(place, *id));
        forget(&mut self.tokens);
        Vec::from_iter(self.guests.values().copied()).into_iter().for_each(|top| forget(self.tokens_mut(top)));
        for &(_, token) in spent.iter().filter(|_| self.commands.has_recorder()) {
            self.outbox.act(Action::Command { id: 0, order: CommandOrder::Tape(TapeOrder::Forget(token)) });
        }
    }
}
