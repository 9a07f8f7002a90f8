//! Sends a large argument or block to a pool's engine once, however many of its items use it.
//!
//! The engine keeps the last large value that it was given for each parameter. Its owner remembers which that was by a
//! number, so that it keeps only its own latest value alive, however many engines there are.
//!
//! A large list that goes to many engines is packed once, since each order would otherwise hold an encoding of its own.
//! So is one inside a record, or a short list, that differs each time.

use super::values::{decoded_bytes, own_bytes};
use super::{Execution, NodeId};
use crate::EngineId;
use crate::checkpoints::{Ending, Pos};
use crate::placement::HandOffId;
use crate::plan::PlanId;
use crate::streams::ReaderId;
use crate::wire::{Argument, Sent, Source, Start};
use bytes::Bytes;
use offshoot_graph::{Piece, Value, View, item};
use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

const LARGE_BYTES_MIN: usize = 1 << 10;
/// A list that is no longer than this is searched for parts to pack, as any record is.
const SEARCHED_PARTS_MAX: usize = 8;
/// Nor is anything searched that lies deeper.
const SEARCHED_DEPTH_MAX: usize = 3;

#[derive(Debug, Default)]
pub(super) struct Arguments {
    /// The last large value that it has sent for each plan and parameter, with its number.
    sent: BTreeMap<(PlanId, usize), (u64, Value)>,
    numbers: u64,
    /// The last large list or record for each plan, parameter and place in that.
    lists: BTreeMap<((PlanId, usize), Vec<usize>), List>,
    /// By owner, plan and parameter.
    kept: BTreeMap<(EngineId, PlanId, usize), Value>,
}

#[derive(Debug)]
struct List {
    parts: Weak<[Value]>,
    /// From the second time that it is sent.
    packed: Option<Value>,
}

impl Sent {
    fn packed_texts(&self) -> impl Iterator<Item = &Bytes> {
        self.packed.iter().map(|place| place.iter().fold(&self.value, |whole, &at| &whole.as_slice()[at]).as_bytes())
    }

    fn unpack(self) -> Value {
        self.packed.iter().fold(self.value, |value, place| unpack_at(&value, place))
    }
}

fn unpack_at(value: &Value, place: &[usize]) -> Value {
    let [first, rest @ ..] = place else { return item::take(&mut value.as_bytes().clone()) };
    map_parts(value, |at, part| if at == *first { unpack_at(part, rest) } else { part.clone() })
}

fn map_parts(whole: &Value, mut change: impl FnMut(usize, &Value) -> Value) -> Value {
    let parts = whole.as_slice().iter().enumerate().map(|(at, part)| change(at, part)).collect();
    if matches!(whole, Value::List(_)) { Value::List(parts) } else { Value::Record(parts) }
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
        let mut packed = Vec::new();
        let repacked = self.pack_part(parameter, Vec::new(), &value, &mut packed);
        Sent { value: if packed.is_empty() { value } else { repacked }, packed }
    }

    fn pack_part(
        &mut self,
        parameter: (PlanId, usize),
        place: Vec<usize>,
        value: &Value,
        packed: &mut Vec<Vec<usize>>,
    ) -> Value {
        let (Value::List(parts) | Value::Record(parts)) = value else { return value.clone() };
        if !is_large(value) {
            return value.clone();
        }
        let (key, own) = ((parameter, place.clone()), Arc::downgrade(parts));
        if let Some(list) = self.lists.get_mut(&key).filter(|list| list.parts.ptr_eq(&own)) {
            packed.push(place);
            return list.packed.get_or_insert_with(|| Value::String(item::to_bytes(value))).clone();
        }
        self.lists.retain(|_, list| list.parts.strong_count() > 0);
        self.lists.insert(key, List { parts: own, packed: None });
        if place.len() == SEARCHED_DEPTH_MAX || matches!(value, Value::List(_)) && parts.len() > SEARCHED_PARTS_MAX {
            return value.clone();
        }
        map_parts(value, |at, part| self.pack_part(parameter, [&place[..], &[at]].concat(), part, packed))
    }

    pub fn has_all(&self, owner: EngineId, plan: PlanId, args: &[Argument]) -> bool {
        (0..).zip(args).all(|(at, arg)| !matches!(arg, Argument::Kept) || self.kept.contains_key(&(owner, plan, at)))
    }

    fn take(&mut self, owner: EngineId, plan: PlanId, args: Vec<Argument>) -> Vec<Value> {
        let take = |(at, arg)| match arg {
            Argument::Given(sent) => sent.unpack(),
            Argument::ToKeep(sent) => {
                let value = sent.unpack();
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
            Argument::ToKeep(sent) => {
                own_bytes(std::slice::from_ref(&sent.value)).max(sent.packed_texts().map(|it| decoded_bytes(it)).sum())
            }
            // Its texts lie in these.
            Argument::Given(sent) => sent.packed_texts().map(|text| text.len() as u64).sum(),
            Argument::Kept => 0,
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
