//! Sends a large argument or block to a pool's engine once, however many of its items use it.
//!
//! The engine keeps the last large value that it was given for each parameter. Its owner remembers which that was by a
//! number, so that it keeps only its own latest value alive, however many engines there are.
//!
//! A large list that goes to many engines is packed once, since each order would otherwise hold an encoding of its own.

use super::values::{decoded_bytes, own_bytes};
use super::{Execution, NodeId};
use crate::EngineId;
use crate::checkpoints::{Ending, Pos};
use crate::placement::HandOffId;
use crate::plan::PlanId;
use crate::streams::ReaderId;
use crate::wire::{Argument, Sent, Source, Start};
use offshoot_graph::{Piece, Value, View, item};
use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

const LARGE_BYTES_MIN: usize = 1 << 10;

#[derive(Debug, Default)]
pub(super) struct Arguments {
    /// The last large value that it has sent for each plan and parameter, with its number.
    sent: BTreeMap<(PlanId, usize), (u64, Value)>,
    numbers: u64,
    /// The last large list or record for each plan and parameter.
    lists: BTreeMap<(PlanId, usize), List>,
    /// By owner, plan and parameter.
    kept: BTreeMap<(EngineId, PlanId, usize), Value>,
}

#[derive(Debug)]
struct List {
    parts: Weak<[Value]>,
    /// From the second time that it is sent.
    packed: Option<Value>,
}

fn unpack(Sent { value, is_packed }: Sent) -> Value {
    if is_packed { item::take(&mut value.as_bytes().clone()) } else { value }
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

    fn pack_if_repeated(&mut self, parameter: (PlanId, usize), value: Value) -> Sent {
        if let Value::List(parts) | Value::Record(parts) = &value
            && is_large(&value)
        {
            let parts = Arc::downgrade(parts);
            if let Some(list) = self.lists.get_mut(&parameter).filter(|list| list.parts.ptr_eq(&parts)) {
                let packed = list.packed.get_or_insert_with(|| Value::String(item::to_bytes(&value)));
                return Sent { value: packed.clone(), is_packed: true };
            }
            self.lists.retain(|_, list| list.parts.strong_count() > 0);
            self.lists.insert(parameter, List { parts, packed: None });
        }
        Sent { value, is_packed: false }
    }

    pub fn has_all(&self, owner: EngineId, plan: PlanId, args: &[Argument]) -> bool {
        (0..).zip(args).all(|(at, arg)| !matches!(arg, Argument::Kept) || self.kept.contains_key(&(owner, plan, at)))
    }

    fn take(&mut self, owner: EngineId, plan: PlanId, args: Vec<Argument>) -> Vec<Value> {
        let take = |(at, arg)| match arg {
            Argument::Given(sent) => unpack(sent),
            Argument::ToKeep(sent) => {
                let value = unpack(sent);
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
                return Argument::Given(self.arguments.pack_if_repeated((plan, at), value));
            }
            let number = self.arguments.number_of((plan, at), &value);
            match self.placement.delegate_keeps(hand_off, (plan, at), number) {
                true => Argument::Kept,
                false => Argument::ToKeep(self.arguments.pack_if_repeated((plan, at), value)),
            }
        };
        (args.into_iter().enumerate().map(argument).collect(), blocks)
    }

    /// Takes the arguments out of an order, and puts its blocks among its inputs. Also gives the size of what is new
    /// among those that it keeps, which no frame would count as its own.
    pub(super) fn receive_arguments(&mut self, owner: EngineId, start: &mut Start) -> (Vec<Value>, u64) {
        let own_count = start.args.len() - start.blocks.len();
        let new_bytes = start.args[..own_count].iter().map(|arg| match arg {
            Argument::ToKeep(Sent { value, is_packed: true }) => decoded_bytes(value.as_bytes()),
            Argument::ToKeep(sent) => own_bytes(std::slice::from_ref(&sent.value)),
            // Its texts lie in this.
            Argument::Given(Sent { value, is_packed: true }) => value.as_bytes().len() as u64,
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
