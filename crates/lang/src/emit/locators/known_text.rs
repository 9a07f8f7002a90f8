//! How each text is sure to start, as far as literals and a run's arguments show.

use crate::emit::walk;
use offshoot_graph::{BinaryOp, Expr, Graph, GraphId, Op, Value};

/// As long as an object's URL can be. It also ends a recursion that keeps adding to a text.
const KNOWN_BYTES_MAX: usize = 2048;

#[derive(Clone, Default, PartialEq)]
pub struct Known {
    pub start: Vec<u8>,
    pub is_whole: bool,
}

impl Known {
    fn of(expr: &Expr, variables: &[Self]) -> Self {
        let empty = Self { start: Vec::new(), is_whole: true };
        match expr {
            Expr::Const(Value::String(text)) => empty.then(Self { start: text.to_vec(), is_whole: true }),
            Expr::Var(variable) => variables.get(*variable as usize).cloned().unwrap_or_default(),
            Expr::Interpolate(_) | Expr::Binary(BinaryOp::Add, ..) => {
                expr.children().into_iter().fold(empty, |known, part| known.then(Self::of(part, variables)))
            }
            Expr::If(_, then, otherwise) => Self::of(then, variables).or(&Self::of(otherwise, variables)),
            _ => Self::default(),
        }
    }

    fn then(mut self, next: Self) -> Self {
        if self.is_whole {
            self.start.extend(next.start);
            self.is_whole = next.is_whole && self.start.len() <= KNOWN_BYTES_MAX;
            self.start.truncate(KNOWN_BYTES_MAX);
        }
        self
    }

    fn or(&self, other: &Self) -> Self {
        let shared = self.start.iter().zip(&other.start).take_while(|(a, b)| a == b).count();
        Self { start: self.start[..shared].into(), is_whole: self.is_whole && self == other }
    }

    /// As far as its last `/`.
    pub fn folder(&self) -> &[u8] {
        &self.start[..self.start.iter().rposition(|&byte| byte == b'/').map_or(0, |at| at + 1)]
    }
}

/// By graph and variable.
pub struct KnownTexts(Vec<Option<Vec<Known>>>);

impl KnownTexts {
    pub fn find(graphs: &[Graph], entries: &[(GraphId, Vec<Option<Value>>)]) -> Self {
        let given =
            |value: &Option<Value>| value.clone().map(|it| Known::of(&Expr::Const(it), &[])).unwrap_or_default();
        let mut pending: Vec<(_, Vec<_>)> =
            entries.iter().map(|(id, args)| (*id, args.iter().map(given).collect())).collect();
        let mut found = Self(vec![None; graphs.len()]);
        while let Some((id, mut variables)) = pending.pop() {
            let (graph, known) = (&graphs[id as usize], &mut found.0[id as usize]);
            // A graph with several callers has what holds for them all.
            variables.iter_mut().zip(known.iter().flatten()).for_each(|(new, old)| *new = new.or(old));
            graph.values.iter().for_each(|value| variables.push(Known::of(value, &variables)));
            if known.replace(variables.clone()).as_ref() == Some(&variables) {
                continue;
            }
            for node in &graph.nodes {
                let item = || matches!(node.op, Op::Each { .. }).then(Known::default);
                let args = || node.args.iter().map(|arg| Known::of(arg, &variables)).chain(item()).collect();
                pending.extend(walk::bodies(&node.op).into_iter().map(|body| (body, args())));
            }
        }
        found
    }

    /// How many variables a graph has, without those of any step's blocks.
    pub fn variables(&self, graph: usize) -> u32 {
        self.0[graph].as_ref().map_or(0, |known| known.len() as u32)
    }

    pub fn of(&self, graph: usize, text: &Expr) -> Known {
        Known::of(text, self.0[graph].as_deref().unwrap_or_default())
    }
}
