//! Lets a command be the dormant attempt that an earlier engine left, or else makes sure that that one never thaws.

use super::{Execution, NodeId, STREAMS, Stage};
use crate::checkpoints::{Cut, Keepsake, Pos, Stamp, Token, without_keys};
use crate::execution::{Parent, State};
use crate::plan::Contents;
use crate::wire::ToRoot;
use crate::{CommandOrder, InputStamp, Kept, TapeNews, TapeOrder, TokenId};
use offshoot_graph::{CommandSpec, Piece, Provenance};

#[derive(Default)]
pub(super) struct Thawing {
    is_recorded: bool,
    /// That of the last attempt at its place, until the root has answered for it.
    earlier: Option<Box<Token>>,
    /// Whether the recorder has that attempt, and it has had the same inputs.
    is_matched: bool,
    /// As in its token, once it has thawed.
    awaited: Option<Provenance>,
}

impl Thawing {
    pub fn must_spend(&self) -> bool {
        self.earlier.is_some()
    }

    /// The token that would thaw it.
    pub fn matched(&self) -> Option<TokenId> {
        self.earlier.as_ref().filter(|_| self.is_matched).map(|token| token.id)
    }

    pub fn has_thawed(&self) -> bool {
        self.awaited.is_some()
    }
}

/// The others share files with other attempts, are watched by their runner, or may be raced.
fn may_lie_dormant(spec: &CommandSpec) -> bool {
    let shares = spec.shared || spec.same_path || !spec.cache_folders.is_empty();
    let is_watched = !spec.services.is_empty() || !spec.emit.is_empty() || spec.mounted.is_some();
    spec.freeze && !(shares || is_watched || spec.duplicate || spec.cache_request.is_some())
}

impl Execution {
    pub fn use_recorder(&mut self) {
        self.commands.use_recorder();
    }

    pub(super) fn plan_thawing(&self, id: NodeId, spec: &CommandSpec) -> Thawing {
        Thawing {
            is_recorded: self.commands.has_recorder() && may_lie_dormant(spec),
            earlier: self.token_of(id).map(Box::new),
            ..Thawing::default()
        }
    }

    /// For a command that has its secrets, just before it is spawned.
    pub(super) fn begin_tape(&mut self, id: NodeId, spec: &CommandSpec) {
        if self.command(id).thawing.is_recorded {
            // Those depend on its engine's other work.
            let spec = CommandSpec { held: false, reports_exit: false, ..spec.clone() };
            let basis = (spec, self.needs_around(id), self.node_path(id), self.body_stamp(id));
            let basis = blake3::hash(&postcard::to_stdvec(&basis).expect("it is plain data")).into();
            let token = self.command(id).thawing.earlier.as_ref().map(|token| token.id);
            let from = |port: usize| self.nodes[id].checkpoints.last().map_or(0, |last| last.outs[port].offset);
            let live_from = self.is_live(id).then(|| std::array::from_fn(from));
            let copy_rate = self.copy_rate.unwrap_or(self.limits.copy_bytes_a_worked_second);
            // Claims wait for the token of a `once` or `live` command, which must therefore expire.
            let is_kept = self.placement.may_outlive_parent() && !self.nodes[id].step().contents.has(Contents::ONCE);
            let copy_rate = (is_kept && !self.is_live(id)).then_some(copy_rate);
            self.order(id, CommandOrder::Tape(TapeOrder::Begin { basis, token, live_from, copy_rate }));
            self.keep_inputs_to_match(id, true);
        }
    }

    /// A dormant attempt may prove to differ only at the end of its inputs, which a fresh one then needs from their start.
    fn keep_inputs_to_match(&mut self, id: NodeId, keeps: bool) {
        let from = self.command(id).thawing.earlier.as_ref().filter(|_| keeps).map(|_| 0);
        self.nodes[id].inputs().iter().for_each(|&reader| self.streams.set_rereads_from(reader, from));
    }

    /// The tapes of `live` commands would otherwise grow for as long as they run. The root must have accepted the cut:
    /// one that has only been sent may be lost, and a later core then needs what it covers.
    pub(in crate::execution) fn trim_tapes(&mut self, cut: &Cut) {
        let saved = self.nodes.iter().filter_map(|(id, node)| match &node.state {
            State::Command(run) if run.thawing.is_recorded && run.has_started() && self.is_live(id) => {
                cut.iter().find(|(path, _)| *path == run.path).map(|(_, checkpoint)| (run.id, checkpoint))
            }
            _ => None,
        });
        for (command, checkpoint) in Vec::from_iter(saved) {
            for output in STREAMS.map(|output| output as usize) {
                self.tell_tape(command, TapeOrder::Saved { output, offset: checkpoint.outs[output].offset });
            }
        }
    }

    /// A recorded command is fed data of one stamp at a time.
    pub(super) fn cut_at_stamp(&mut self, id: NodeId, pieces: &mut Vec<(Piece, Pos)>) {
        if self.command(id).thawing.is_recorded {
            pieces.truncate(pieces.iter().take_while(|(_, pos)| pos.mark == pieces[0].1.mark).count());
        }
    }

    /// For what has just been taken from the input, and is about to be fed.
    pub(super) fn stamp_feed(&mut self, id: NodeId, input: usize) {
        if self.command(id).thawing.is_recorded {
            let mut pos = self.streams.pos(self.nodes[id].inputs()[input]);
            if self.goes_by_provenance(id, input) {
                pos.stamp = pos.rests_on().and(Stamp::of(&pos.provenance.partial()));
                // How many attempts the first piece names is down to timing, if there are others beside the stamped ones.
                if pos.mark == Stamp::default() {
                    pos.mark = pos.stamp;
                }
            }
            self.order(id, CommandOrder::Tape(TapeOrder::Stamp { input, stamp: InputStamp(pos) }));
        }
    }

    /// A `repeatable` command has no stamp, but another attempt at it may undo what its reader has done. A `once` or `live`
    /// reader can't start again for that, and the provenance of `live` output changes with each root.
    fn goes_by_provenance(&self, id: NodeId, input: usize) -> bool {
        let node = &self.nodes[id];
        let wire = &node.plan.wires[node.step().node.inputs[input] as usize];
        let is_live = wire.risks.has(Contents::ENDLESS) && !wire.risks.has(Contents::STDIN);
        (wire.risks.has(Contents::REPEATABLE) || !wire.nondeterministic && !is_live)
            && !node.step().contents.has(Contents::ONCE)
    }

    pub fn on_tape_news(&mut self, news: TapeNews) {
        match news {
            TapeNews::Offered { id, token, kept } => {
                self.commands.node_of(id).into_iter().for_each(|it| self.offer(it, token, kept))
            }
            TapeNews::Matched { id } => {
                self.commands.node_of(id).into_iter().for_each(|it| self.command(it).thawing.is_matched = true);
            }
            TapeNews::Withdrawn(token) => self.outbox.tell_root(ToRoot::Withdraw(token)),
            TapeNews::LogTail { id, tail } => {
                let Some(node) = self.commands.node_of(id) else { return };
                let name = self.node_name(node);
                let steps = self.command(node).steps.iter().map(|step| format!("{name}/{step}"));
                let names = steps.chain([name.clone()]).collect();
                self.outbox.tell_root(ToRoot::MendLog { id, names, tail });
            }
        }
    }

    pub(in crate::execution) fn tell_tape(&mut self, command: u64, order: TapeOrder) {
        if let Some(id) = self.commands.node_of(command).filter(|&id| self.command(id).thawing.is_recorded) {
            self.order(id, CommandOrder::Tape(order));
        }
    }

    fn offer(&mut self, id: NodeId, token: TokenId, kept: Kept) {
        let Parent::Guest(guest) = &self.frames[self.top_of(id)].parent else { return };
        let (hand_off_length, awaited) = (without_keys(&guest.place.path).len(), self.body_provenance(id));
        let run = self.command(id);
        let (place, stamp, provenance) = (without_keys(&run.path), run.stamp, run.provenance);
        let awaited = run.thawing.awaited.unwrap_or(awaited);
        let token = Token { id: token, place, hand_off_length, stamp, provenance, awaited };
        self.pass_keepsake(id, Keepsake::Token(token.into(), kept));
    }

    /// For a command that could start now. Says whether it must wait for the root.
    pub(super) fn spend_token(&mut self, id: NodeId) -> bool {
        let (is_once, run) = (self.nodes[id].step().contents.has(Contents::ONCE), self.command(id));
        // A `once` command that may thaw asks with its claim.
        let earlier = run.thawing.earlier.as_ref().filter(|_| !(is_once && run.thawing.is_matched));
        let Some(token) = earlier.map(|token| token.id) else { return false };
        run.stage = Stage::Spending;
        let request = ToRoot::Spend { id: run.id, token };
        if !run.thawing.is_matched {
            self.outbox.tell_root(ToRoot::Withdraw(token));
        }
        self.outbox.tell_root(request);
        true
    }

    pub(in crate::execution) fn on_spent(&mut self, command: u64, may_thaw: bool) {
        // A rollback that came meanwhile stops the attempt.
        self.commands.node_of(command).into_iter().for_each(|id| self.follow_rollbacks(id));
        let Some(id) = self.commands.node_of(command) else { return };
        let run = self.command(id);
        let Some(token) = run.thawing.earlier.take_if(|_| matches!(run.stage, Stage::Spending | Stage::Claiming))
        else {
            return;
        };
        if !may_thaw {
            self.tokens_mut(self.top_of(id)).remove(&token.place, token.id);
        }
        let run = self.command(id);
        if run.thawing.is_matched && !may_thaw {
            return self.order(id, CommandOrder::Tape(TapeOrder::Discard));
        }
        self.keep_inputs_to_match(id, false);
        let run = self.command(id);
        if run.thawing.is_matched {
            (run.stamp, run.provenance, run.thawing.awaited) = (token.stamp, token.provenance, Some(token.awaited));
        } else if self.nodes[id].step().contents.has(Contents::ONCE) {
            self.command(id).stage = Stage::AwaitingInput;
            return self.claim(id);
        }
        self.let_start(id);
    }

    /// Whether it began before a `repeatable` command or a sink that it now follows. No other run may reuse it then.
    pub(super) fn predates_blocks(&mut self, id: NodeId) -> bool {
        self.command(id).thawing.awaited.is_some_and(|awaited| awaited != self.body_provenance(id))
    }
}
