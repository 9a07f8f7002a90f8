//! Sends a large argument to a pool's engine once, however many of its items use it.
//!
//! The engine keeps the last large value that it was given for each parameter. Its owner remembers which that was by a
//! number, so that it keeps only its own latest value alive, however many engines there are.

use super::Execution;
use crate::EngineId;
use crate::placement::HandOffId;
use crate::plan::PlanId;
use crate::wire::Argument;
use offshoot_graph::{Value, View};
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

    pub fn take(&mut self, owner: EngineId, plan: PlanId, args: Vec<Argument>) -> Vec<Value> {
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
    pub(super) fn arguments_to_send(&mut self, hand_off: HandOffId, plan: PlanId, args: Vec<Value>) -> Vec<Argument> {
        let is_pooled = self.placement.is_pooled(hand_off);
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
        args.into_iter().enumerate().map(argument).collect()
    }
}
