//! Holds a root still while another may have replaced it: it starts no command, asks for no engine and charges no attempt.
//!
//! Its guard and its engines stop what runs by themselves, since no lease outlasts [its hold](crate::Leases::hold_run_until).

use super::{Coordinator, Directive};
use crate::placement::Remnant;
use crate::{Action, CommandOrder, Replaceable};
use offshoot_fleet::{DormancyOrder, Order, Want};

/// An engine that the root's doubt has stopped is given up within a lease, and its parent's word may take as long.
const AFTERMATH_LEASES: u32 = 2;

#[derive(Default)]
pub(super) struct Holding {
    is_replaceable: bool,
    /// The receipt of the record from which a successor knows to outwait this root's own commands.
    unsaved: Option<u64>,
    are_commands_held: bool,
    /// While it is unsure.
    put_off: Option<PutOff>,
}

#[derive(Default)]
struct PutOff {
    wants: Vec<Want>,
    starts: Vec<Order>,
    /// All orders from the first that would start a command.
    commands: Vec<Action>,
}

impl Coordinator {
    /// An earlier root's own commands are outwaited like its engines. Says whether the journal had any.
    pub(super) fn inherit_own_commands(&mut self, replaceable: Option<Replaceable>) -> bool {
        let Some((root, lease)) = self.orphans.own_commands.take() else { return false };
        if replaceable.and_then(|it| it.dead_root) != Some(root) {
            self.orphans.journalled = self.orphans.journalled.max(Some(lease));
        }
        true
    }

    pub(super) fn begin_hold(&mut self, replaceable: Option<Replaceable>, has_inherited: bool) {
        let Some(Replaceable { held_until, has_commands, .. }) = replaceable else { return };
        self.holding.is_replaceable = true;
        _ = self.leases.hold_run_until(self.now, held_until);
        if has_commands || has_inherited {
            self.orphans.own_commands = Some((self.outbox.me.id, self.settings.lease));
            self.holding.unsaved = Some(self.journal_orphans());
        }
        self.review_hold();
    }

    pub(super) fn start_if_saved(&mut self, id: u64) {
        if self.holding.unsaved.take_if(|receipt| *receipt == id).is_some() {
            self.review_hold();
        }
    }

    /// Call it before each input. Says whether anything has changed.
    pub fn review_hold(&mut self) -> bool {
        if !self.holding.is_replaceable {
            return false;
        }
        let is_unsure = self.leases.is_unsure(self.now);
        let must_hold = is_unsure || self.holding.unsaved.is_some();
        let has_changed = std::mem::replace(&mut self.holding.are_commands_held, must_hold) != must_hold;
        if has_changed && must_hold {
            self.direct(Directive::HoldCommands(Remnant::LaterRoot));
        } else if has_changed {
            self.direct(Directive::LetCommandsStart(Remnant::LaterRoot));
        }
        if is_unsure {
            self.holding.put_off.get_or_insert_default();
        } else if let Some(PutOff { mut wants, starts, commands }) = self.holding.put_off.take() {
            // The guard may not have heard yet.
            self.outbox.act(Action::LeaseUntil(self.leases.beat(self.now)));
            commands.into_iter().for_each(|action| self.outbox.act(action));
            wants.retain(|want| self.wanters.contains_key(&want.id));
            wants.into_iter().for_each(|want| self.ask_broker(want));
            starts.into_iter().for_each(|order| self.send_order(order));
        }
        has_changed
    }

    pub(super) fn is_unsure(&self) -> bool {
        self.holding.put_off.is_some()
    }

    /// Whether a loss may be the root's own doing.
    pub(super) fn was_unsure_lately(&self) -> bool {
        self.leases.was_unsure_since(self.now.saturating_sub(self.settings.lease * AFTERMATH_LEASES), self.now)
    }

    pub(super) fn ask_once_sure(&mut self, want: Want) {
        match &mut self.holding.put_off {
            Some(put_off) => put_off.wants.push(want),
            None => self.ask_broker(want),
        }
    }

    pub(super) fn order_once_sure(&mut self, order: Order) {
        let started = |order: &Order| match *order {
            Order::Start { engine, .. } | Order::Dormancy(DormancyOrder::Wake { engine, .. }) => Some(engine),
            _ => None,
        };
        match (&mut self.holding.put_off, &order) {
            (Some(put_off), _) if started(&order).is_some() => return put_off.starts.push(order),
            (Some(put_off), &Order::Release { engine, .. }) => put_off.starts.retain(|it| started(it) != Some(engine)),
            _ => {}
        }
        self.send_order(order);
    }

    /// The guard would refuse even what prepares a command. Gives an order back if it needn't wait.
    pub fn command_once_sure(&mut self, id: u64, order: CommandOrder) -> Option<Action> {
        let starts = matches!(order, CommandOrder::Spawn(_) | CommandOrder::Go);
        let action = Action::Command { id, order };
        match &mut self.holding.put_off {
            Some(put_off) if starts || !put_off.commands.is_empty() => put_off.commands.push(action),
            _ => return Some(action),
        }
        None
    }
}
