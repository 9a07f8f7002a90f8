//! What a command is told of its place, so that its target can refuse a repeat, or a run that is out of date.

use super::{Execution, Parent};
use crate::Settings;
use crate::checkpoints::{digest_of, without_keys};
use crate::coordinator::FINALLY_STEP;
use crate::plan::Contents;
use offshoot_graph::{CommandSpec, FileHeader, Shape, Type, Value};

pub(super) struct StepIds {
    seed: [u8; 32],
    root_seed: u64,
    fence: Option<u64>,
}

impl StepIds {
    pub fn new(settings: &Settings) -> Self {
        Self { seed: settings.step_seed, root_seed: settings.root_seed, fence: settings.fence }
    }

    /// A path's keys are left out, since they change with the attempts that it rests on. But where it has any,
    /// another attempt may have another item in the same place.
    pub fn give(&self, spec: &mut CommandSpec, path: &[u64], item_values: u64) {
        let (mut hasher, mut id) = (blake3::Hasher::new_keyed(&self.seed), [0; 16]);
        let mut parts = without_keys(path);
        parts.extend((parts.len() < path.len() && item_values != 0).then_some(item_values));
        parts.iter().for_each(|part| _ = hasher.update(&part.to_le_bytes()));
        if path.first() == Some(&FINALLY_STEP) {
            hasher.update(&self.root_seed.to_le_bytes());
        }
        hasher.finalize_xof().fill(&mut id);
        (spec.step_id, spec.fence) = (u128::from_le_bytes(id), self.fence);
    }
}

/// For a frame that is about to start with these arguments. It is 0 outside any item.
pub(super) fn item_values(execution: &Execution, parent: &Parent, arguments: &[Value]) -> u64 {
    let around = |node| execution.frames[execution.nodes[node].frame].item_values;
    match *parent {
        Parent::Run(_) => 0,
        Parent::Guest(ref guest) => guest.place.item_values,
        Parent::Item { node, .. } if execution.nodes[node].step().contents.has(Contents::COMMAND) => {
            let items = execution.streams.stream_of(execution.items_reader(node));
            let has_files = *execution.streams.shape(items) == Shape::Stream(Type::File);
            let value = arguments.last().expect("the item is the last");
            digest_of(&(around(node), if has_files { with_paths_for_files(value) } else { value.clone() }))
        }
        Parent::Scope { node, .. } | Parent::Item { node, .. } => around(node),
    }
}

/// A file that is made again is the same item, whatever its size.
fn with_paths_for_files(value: &Value) -> Value {
    let is_of = |(field, (_, ty)): (&Value, &(_, Type))| {
        matches!(
            (field, ty),
            (Value::Bool(_), Type::Bool) | (Value::Int(_), Type::Int) | (Value::String(_), Type::String)
        )
    };
    let of_file = FileHeader::record_fields();
    match value {
        Value::Record(fields) if fields.len() == of_file.len() && fields.iter().zip(&of_file).all(is_of) => {
            fields[of_file.iter().position(|(name, _)| *name == "path").expect("a file has one")].clone()
        }
        Value::Record(parts) | Value::List(parts) => Value::List(parts.iter().map(with_paths_for_files).collect()),
        other => other.clone(),
    }
}
