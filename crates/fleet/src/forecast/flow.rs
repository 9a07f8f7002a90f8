//! What is known of a connection before anything flows.

use super::{CommandId, Gates, union};
use offshoot_graph::Value;
use offshoot_treatment::Hidden;
use std::sync::Arc;

#[derive(Clone, Default)]
pub(super) struct Flow {
    /// The most items that it can carry, which for a byte stream is its size.
    pub count: Option<u64>,
    items: Items,
    /// The commands that must end before anything comes.
    pub begins_after: Gates,
    /// Those that must end before it does.
    pub ends_after: Gates,
}

#[derive(Clone, Default)]
enum Items {
    #[default]
    Unknown,
    Range,
    Values(Arc<[Value]>),
    /// Files of `size` bytes each, but for the last.
    Chunks {
        size: u64,
        total: Option<u64>,
    },
}

impl Flow {
    /// The same from a step that starts only after these.
    pub fn delayed(self, gates: &Gates) -> Self {
        Self { begins_after: union([&self.begins_after, gates]), ends_after: union([&self.ends_after, gates]), ..self }
    }

    /// What is sure of a connection that may be this or the other.
    pub fn either(&self, other: &Self) -> Self {
        let (begins_after, ends_after) =
            (&self.begins_after & &other.begins_after, &self.ends_after & &other.ends_after);
        Self { begins_after, ends_after, ..Self::default() }
    }

    pub fn of_count(count: Option<u64>) -> Self {
        Self { count, ..Self::default() }
    }

    pub fn of_values(values: Option<Arc<[Value]>>) -> Self {
        Self {
            count: values.as_ref().map(|values| values.len() as u64),
            items: values.map_or(Items::Unknown, Items::Values),
            ..Self::default()
        }
    }

    /// Its `stdout` and `stderr` flow while it runs. Its status comes at its end, and so do its files unless it
    /// `emits` them.
    pub fn of_command(id: CommandId, waits_for: &Gates, emits: bool) -> Vec<Self> {
        let end = union([waits_for, &Gates::from([id])]);
        let live = Self { begins_after: waits_for.clone(), ends_after: end.clone(), ..Self::default() };
        let last = Self::default().delayed(&end);
        vec![live.clone(), live.clone(), if emits { live } else { last.clone() }, last.clone(), last]
    }

    pub fn of_builtin(
        name: &str,
        args: &[Option<Value>],
        inputs: &[Flow],
        size_of: &dyn Fn(&[u8]) -> Option<u64>,
    ) -> Self {
        let first = inputs.first().cloned().unwrap_or_default();
        let (amount, text, list) = match args.first().cloned().flatten() {
            Some(Value::Int(amount)) => (Some(amount.max(0) as u64), None, None),
            Some(Value::String(text)) => (None, Some(text), None),
            Some(Value::List(list)) => (None, None, Some(list)),
            _ => (None, None, None),
        };
        let known = match name {
            "range" => Self { items: Items::Range, ..Self::of_count(amount) },
            "items" => Self::of_values(list),
            "random_bytes" => Self::of_count(amount),
            "bytes" => Self::of_count(text.map(|text| text.len() as u64)),
            "read" => Self::of_count(text.and_then(|path| size_of(&path))),
            _ if matches!(
                Hidden::named(name),
                Some(Hidden::Copy | Hidden::Fetch | Hidden::Stage | Hidden::StagePiece)
            ) =>
            {
                first
            }
            _ if Hidden::named(name) == Some(Hidden::Content) => first.item(0).1,
            "xor" | "map" | "filter" | "enumerate" | "skip" | "sort_by" | "lines" => Self::of_count(first.count),
            "take" => Self { count: first.count.into_iter().chain(amount).min(), ..first },
            "zip" => Self::of_count(inputs.iter().filter_map(|input| input.count).min()),
            "concat" => Self::of_count(inputs.iter().try_fold(0u64, |sum, input| sum.checked_add(input.count?))),
            "file" => first.as_file(),
            "chunks" | "chunks_at" | "_ranges" => first.chunks(amount.filter(|size| *size > 0), None),
            _ => Self::default(),
        };
        let ends_after = union(inputs.iter().map(|input| &input.ends_after));
        Self {
            begins_after: inputs.first().map(|input| input.begins_after.clone()).unwrap_or_default(),
            ends_after,
            ..known
        }
    }

    /// These bytes as a stream of one file.
    pub fn as_file(&self) -> Self {
        self.chunks(Some(u64::MAX), Some(1))
    }

    fn chunks(&self, size: Option<u64>, count: Option<u64>) -> Self {
        let Some(size) = size else { return Self::default() };
        let count = count.or(self.count.map(|total| total.div_ceil(size)));
        Self { items: Items::Chunks { size, total: self.count }, ..Self::of_count(count) }
    }

    /// An item's value and, if it is a file, its body.
    pub fn item(&self, index: u64) -> (Option<Value>, Flow) {
        let (value, size) = match &self.items {
            Items::Unknown => (None, None),
            Items::Range => (Some(Value::Int(index as i64)), None),
            Items::Values(values) => (values.get(index as usize).cloned(), None),
            Items::Chunks { size, total } => {
                let left = total.map(|total| total.saturating_sub(size.saturating_mul(index)));
                (None, Some(left.unwrap_or(u64::MAX).min(*size)).filter(|size| *size < u64::MAX))
            }
        };
        (value, Self::of_count(size))
    }

    /// The output of an `each` over these items, given its first item's `body` and `result`.
    pub fn joined(&self, body: &Flow, result: &Flow, is_block: bool) -> Self {
        let count = match self.items {
            _ if is_block => self.count,
            Items::Chunks { total, .. } if result.count == body.count => total,
            _ => self.count.zip(result.count).map(|(items, each)| items.saturating_mul(each)),
        };
        Self {
            begins_after: result.begins_after.clone(),
            ends_after: union([&self.ends_after, &result.ends_after]),
            ..Self::of_count(count)
        }
    }
}
