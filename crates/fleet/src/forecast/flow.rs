//! What is known of a connection before anything flows.

use offshoot_graph::Value;
use offshoot_treatment::Hidden;
use std::sync::Arc;

#[derive(Clone, Default)]
pub(super) struct Flow {
    /// The most items that it can carry, which for a byte stream is its size.
    pub count: Option<u64>,
    items: Items,
    /// A command makes it, or something upstream of it.
    pub from_command: bool,
    /// Nothing comes until a command has ended, or something else that can't be foreseen.
    pub far_off: bool,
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
    pub fn far_off() -> Self {
        Self { from_command: true, far_off: true, ..Self::default() }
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

    /// Its `stdout` and `stderr` flow while it runs. Its files and status come at its end.
    pub fn of_command(inputs: &[Flow]) -> Vec<Self> {
        let live = Self { far_off: inputs.iter().any(|input| input.far_off), ..Self::far_off() };
        vec![live.clone(), live, Self::far_off(), Self::far_off()]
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
            _ if Hidden::named(name) == Some(Hidden::Copy) => first,
            _ if Hidden::named(name) == Some(Hidden::Content) => first.item(0).1,
            "xor" | "map" | "filter" | "enumerate" | "skip" | "sort_by" | "lines" => Self::of_count(first.count),
            "take" => Self { count: first.count.into_iter().chain(amount).min(), ..first },
            "zip" => Self::of_count(inputs.iter().filter_map(|input| input.count).min()),
            "concat" => Self::of_count(inputs.iter().try_fold(0u64, |sum, input| sum.checked_add(input.count?))),
            "file" => first.as_file(),
            "chunks" | "chunks_at" => first.chunks(amount.filter(|size| *size > 0), None),
            _ => Self::default(),
        };
        let from_command = inputs.iter().any(|input| input.from_command);
        Self { from_command, far_off: inputs.first().is_some_and(|input| input.far_off), ..known }
    }

    /// These bytes as a stream of one file.
    pub fn as_file(&self) -> Self {
        Self { from_command: self.from_command, ..self.chunks(Some(u64::MAX), Some(1)) }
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
        (value, Self { from_command: self.from_command, ..Self::of_count(size) })
    }

    /// The output of an `each` over these items, given its first item's `body` and `result`.
    pub fn joined(&self, body: &Flow, result: &Flow, is_block: bool) -> Self {
        let count = match self.items {
            _ if is_block => self.count,
            Items::Chunks { total, .. } if result.count == body.count => total,
            _ => self.count.zip(result.count).map(|(items, each)| items.saturating_mul(each)),
        };
        Self {
            from_command: self.from_command || result.from_command,
            far_off: result.far_off,
            ..Self::of_count(count)
        }
    }
}
