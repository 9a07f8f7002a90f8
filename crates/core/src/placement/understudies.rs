//! A second attempt at a hand-off whose engine is silent or slow.
//!
//! An *understudy* is sent the subgraph and its inputs, and tells its owner nothing, so dropping it leaves no trace. Its
//! commands wait, unless two attempts may *race*. It is *promoted* if the first attempt is lost, or if it succeeds first.
//! What it has kept back then comes out, and to all others it is a replacement that started early.

use super::hand_offs::{Site, Stage};
use super::{Event, HandOffId, Home, Placement, Purpose};
use crate::MoveReason;
use crate::wire::{Role, ToDelegate};

/// What only an understudy has.
#[derive(Clone, Copy, Debug)]
pub(super) struct Understudy {
    pub first: HandOffId,
    pub is_racing: bool,
    /// Whether it is dropped as soon as the first attempt's engine is heard again.
    pub is_for_silence: bool,
}

impl Placement {
    pub fn understudy_of(&self, id: HandOffId) -> Option<HandOffId> {
        self.hand_offs.get(id)?.second
    }

    /// The hand-off that it is an understudy of, or else itself.
    pub fn first_of(&self, id: HandOffId) -> HandOffId {
        self.hand_offs[id].understudy.map_or(id, |understudy| understudy.first)
    }

    pub fn role_of(&self, id: HandOffId) -> Role {
        let hand_off = &self.hand_offs[id];
        match hand_off.understudy {
            Some(Understudy { is_racing, .. }) => Role::Understudy { is_racing },
            None if hand_off.subgraph.may_race && hand_off.subgraph.runs_commands => Role::Contender,
            None => Role::Sole,
        }
    }

    /// Whether the hand-off has an understudy because its engine is silent.
    pub fn is_doubted(&self, id: HandOffId) -> bool {
        self.understudy_of(id).and_then(|second| self.hand_offs[second].understudy).is_some_and(|it| it.is_for_silence)
    }

    /// Starts looking for a second delegate, unless the hand-off has one or is moving anyway.
    pub(super) fn call_understudy(&mut self, id: HandOffId, is_for_silence: bool) {
        let first = &self.hand_offs[id];
        let is_leaving = first.moving.is_some() || first.want.is_some();
        if first.second.is_some() || first.understudy.is_some() || is_leaving || !self.is_shipped(id) {
            return;
        }
        let (home, pool_needs, failed_on) = (first.home.clone(), first.pool_needs.clone(), first.failed_on.clone());
        let second = self.add_hand_off(first.subgraph.clone(), home.clone(), Site::Nowhere);
        self.hand_offs[id].second = Some(second);
        let entry = &mut self.hand_offs[second];
        entry.understudy = Some(Understudy { first: id, is_racing: false, is_for_silence });
        (entry.pool_needs, entry.failed_on, entry.goes_alone) = (pool_needs, failed_on, true);
        match home {
            Home::Pool(pool) => {
                self.pools[pool].understudies.push(second);
                self.review_pool(pool);
            }
            Home::Engine(needs) => {
                self.hand_offs[second].want = Some(self.want(second, Purpose::HandOff(second), needs, true));
            }
            Home::Root => unreachable!("the root is nobody's child"),
        }
    }

    /// Whether its understudy has an engine, and only needs leave to race.
    pub fn awaits_race(&self, id: HandOffId) -> bool {
        self.understudy_of(id).map(|second| &self.hand_offs[second]).is_some_and(|second| {
            // From the checkpoints of commands that have succeeded, it would win at once, and without their output.
            second.subgraph.may_race
                && !(second.subgraph.runs_commands && self.hand_offs[id].pace.has_succeeded)
                && matches!(second.site, Site::On { .. })
                && second.understudy.is_some_and(|it| !it.is_racing)
        })
    }

    /// Lets the understudy's commands start.
    pub fn start_race(&mut self, id: HandOffId) {
        let second = self.understudy_of(id).expect("it awaits the race");
        let entry = &mut self.hand_offs[second];
        (entry.understudy.as_mut().expect("it is one").is_racing, entry.turn_at) = (true, self.now);
        if self.is_reported(second) {
            self.report_start(second);
        }
        self.tell_delegate(second, ToDelegate::Race);
    }

    /// Whether an understudy counts as an attempt already. That is only once it can have an effect.
    fn is_reported(&self, second: HandOffId) -> bool {
        let entry = &self.hand_offs[second];
        entry.subgraph.runs_commands && entry.understudy.is_some_and(|it| it.is_racing)
    }

    pub fn drop_understudy(&mut self, id: HandOffId) {
        let Some(second) = self.hand_offs[id].second.take() else { return };
        if matches!(self.hand_offs[second].site, Site::On { .. }) {
            self.events.push_back(Event::UnderstudyDropped(id));
        }
        self.acquit(id);
        self.withdraw(second);
    }

    /// The first attempt has passed on something that an attempt which began earlier might contradict.
    pub fn note_advance(&mut self, id: HandOffId, is_binding: bool) {
        if is_binding || !self.hand_offs[id].subgraph.may_race {
            self.drop_understudy(id);
        }
    }

    /// An attempt's commands have succeeded or, if it has none, it has made all of its output.
    pub fn on_succeeded(&mut self, id: HandOffId) {
        let first = self.first_of(id);
        if first == id {
            self.note_success(id);
            return self.drop_understudy(id);
        }
        self.hand_offs[first].move_reason = MoveReason::Straggler;
        self.report_move(first);
        self.convict(first);
        // What it has lent is as good as the winner's, and losing that would take the winner back.
        let loser = self.delegate_of(first).and_then(|engine| self.children.get_mut(&engine));
        loser.into_iter().for_each(|child| child.may_hold |= !child.is_silent);
        self.promote(first);
        self.hand_offs[first].pace.has_succeeded = true;
    }

    /// The understudy can't win, so it is kept only as a replacement.
    pub fn on_stalled(&mut self, id: HandOffId) {
        if !self.is_doubted(self.first_of(id)) {
            self.drop_understudy(self.first_of(id));
        }
    }

    /// The delegate has dropped an understudy that failed. It may have been promoted meanwhile.
    pub fn on_withdrawn(&mut self, id: HandOffId) {
        self.note_finished(id, false);
        self.hand_offs[id].move_reason = MoveReason::Retry;
        self.requeue(id);
    }

    /// Ends the first attempt, and has the understudy carry on in its place. Says whether one had an engine.
    pub(super) fn promote(&mut self, id: HandOffId) -> bool {
        let Some(second) = self.understudy_of(id) else { return false };
        let site @ Site::On { delegate, attempt, stage } = self.hand_offs[second].site else { return false };
        let is_reported = self.is_reported(second);
        self.acquit(id);
        self.hand_offs[id].second = None;
        self.end_attempt(id);
        self.forget_enlarged(second);
        let lane = self.hand_offs.remove(second).expect("the understudy exists").lane;
        self.attempts.insert(attempt, id);
        let first = &mut self.hand_offs[id];
        (first.site, first.lane, first.is_queued, first.goes_alone) = (site, lane, false, true);
        match &mut self.children.get_mut(&delegate.id).expect("it is a child").purpose {
            Purpose::Pool(pool) => self.pools[*pool].rename(delegate.id, second, id),
            purpose => *purpose = Purpose::HandOff(id),
        }
        if !is_reported {
            self.report_start(id);
        }
        if stage == Stage::Unshipped {
            self.events.extend([Event::UnderstudyDropped(id), Event::Unplaced(id), Event::Placed(id)]);
        } else {
            if self.hold(id, attempt) {
                self.tell_delegate(id, ToDelegate::Hold);
            }
            self.tell_delegate(id, ToDelegate::Promote(self.role_of(id)));
            self.events.push_back(Event::Promoted(id));
        }
        self.cover_if_silent(delegate.id);
        true
    }
}
