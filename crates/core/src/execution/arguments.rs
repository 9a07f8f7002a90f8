//! Sends a large argument or block to a pool's engine once, however many of its items use it.
//!
//! The engine keeps the last large value that it was given for each parameter. Its owner remembers which that was by a
//! number, so that it keeps only its own latest value alive, however many engines there are.

use super::values::own_bytes;
use super::{Execution, NodeId};
use crate::EngineId;
use crate::checkpoints::{Ending, Pos};
use crate::placement::HandOffId;
use crate::plan::PlanId;
use crate::streams::ReaderId;
use crate::wire::{Argument, Source, Start};
use offshoot_graph::{Piece, Value, View};
use std::collections::BTreeMap;

const LARGE_BYTES_MIN: usize = 1 << 10;

#[derive(Debug, Default)]
pub(super) struct Arguments {
    /// The last large value that it has sent for each plan and parameter, with its number.
    sent: BTreeMap<(PlanId, usize), (u64, Value)>,
    numbers: u64,
    /// By owner, plan and parameter.
    kept: BTreeMap<(EngineId, PlanId, usize), Value>,
}

/// Goes only as far as it must.
fn is_large(value: &Value) -> bool {
    fn left_after(value: &Value, bytes: usize) -> Option<usize> {
        match value {
            Value::String(text) => bytes.checked_sub(text.len()),
            Value::List(parts) | Value::Record(parts) => {
                parts.iter().try_fold(bytes, |bytes, part| left_after(part, bytes.checked_sub(View::ITEM_BYTES)?))
            }
            _ => Some(bytes),
        }
    }
    left_after(value, LARGE_BYTES_MIN).is_none()
}

impl Arguments {
    /// It stays the same for as long as a parameter is given one value.
    fn number_of(&mut self, parameter: (PlanId, usize), value: &Value) -> u64 {
        let is_clone = |last: &Value| match (last, value) {
            (Value::String(last), Value::String(text)) => std::ptr::eq(&last[..], &text[..]) || last == text,
            _ => std::ptr::eq(last.as_slice(), value.as_slice()),
        };
        if !self.sent.get(&parameter).is_some_and(|(_, last)| is_clone(last)) {
            self.numbers += 1;
            self.sent.insert(parameter, (self.numbers, value.clone()));
        }
        self.sent[&parameter].0
    }

    pub fn has_all(&self, owner: EngineId, plan: PlanId, args: &[Argument]) -> bool {
        (0..).zip(args).all(|(at, arg)| !matches!(arg, Argument::Kept) || self.kept.contains_key(&(owner, plan, at)))
    }

    fn take(&mut self, owner: EngineId, plan: PlanId, args: Vec<Argument>) -> Vec<Value> {
        let take = |(at, arg)| match arg {
            Argument::Given(value) => value,
            Argument::ToKeep(value) => {
                self.kept.insert((owner, plan, at), value.clone());
                value
            }
            Argument::Kept => self.kept[&(owner, plan, at)].clone(),
        };
        args.into_iter().enumerate().map(take).collect()
    }
}

impl Execution {
    /// A scope's arguments, and the blocks among its inputs that go with them.
    pub(super) fn arguments_to_send(
        &mut self,
        id: NodeId,
        hand_off: HandOffId,
        senders: &[ReaderId],
    ) -> (Vec<Argument>, Vec<(u32, Pos, bool)>) {
        let (plan, mut args, mut blocks) = (self.scope(id).body, self.scope(id).args.clone(), Vec::new());
        let is_pooled = self.placement.is_pooled(hand_off);
        for (port, &sender) in (0..).zip(senders).filter(|_| is_pooled) {
            if let Some((value, end, settled)) = self.streams.offer_shared_block(sender) {
                args.push(Value::String(value));
                blocks.push((port, end, settled));
            }
        }
        let argument = |(at, value)| {
            if !is_pooled || !is_large(&value) {
                return Argument::Given(value);
            }
            let number = self.arguments.number_of((plan, at), &value);
            match self.placement.delegate_keeps(hand_off, (plan, at), number) {
                true => Argument::Kept,
                false => Argument::ToKeep(value),
            }
        };
        (args.into_iter().enumerate().map(argument).collect(), blocks)
    }

    /// Takes the arguments out of an order, and puts its blocks among its inputs. Also gives the size of what is new
    /// among those that it keeps, which no frame would count as its own.
    pub(super) fn receive_arguments(&mut self, owner: EngineId, start: &mut Start) -> (Vec<Value>, u64) {
        let own_count = start.args.len() - start.blocks.len();
        let new_bytes = start.args[..own_count].iter().map(|arg| match arg {
            Argument::ToKeep(value) => own_bytes(std::slice::from_ref(value)),
            Argument::Given(_) | Argument::Kept => 0,
        });
        let new_bytes = new_bytes.sum();
        let mut args = self.arguments.take(owner, start.plan, std::mem::take(&mut start.args));
        for (value, &(port, pos, settled)) in args.drain(own_count..).zip(&start.blocks) {
            let ending =
                Ending { pos, marks: Default::default(), pieces: Some(vec![Piece::Data(value.as_bytes().clone())]) };
            start.inputs[port as usize] = Source::Ended { ending, settled };
        }
        (args, new_bytes)
    }
}
