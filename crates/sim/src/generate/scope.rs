//! The names that a body being written may use.

use super::Generator;
use offshoot_graph::OnFailure;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Bytes,
    Lines,
    /// Never negative, and below 1000.
    Ints,
    Files,
    /// A block, never negative.
    Int,
    /// A block.
    Text,
}

#[derive(Clone, Debug)]
pub struct Var {
    pub name: String,
    pub kind: Kind,
    /// Roughly the most that [`Var::as_bytes`] gives.
    pub size: u64,
    pub read: bool,
}

impl Var {
    pub fn new(name: impl Into<String>, kind: Kind, size: u64) -> Self {
        Self { name: name.into(), kind, size, read: false }
    }

    /// An expression of type `Stream<Byte>` that depends on all of it.
    pub fn as_bytes(&self) -> String {
        let name = &self.name;
        match self.kind {
            Kind::Bytes => name.clone(),
            Kind::Lines => format!("{name} | unlines()"),
            Kind::Ints => format!("{name} | map(x => \"{{x}}\") | unlines()"),
            Kind::Files => format!("{name} | each(f => f.data)"),
            Kind::Int | Kind::Text => format!("\"{{{name}}}\\n\" | bytes()"),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Scope {
    pub vars: Vec<Var>,
    /// How many of `vars` come from outside.
    pub outer: usize,
    pub lines: Vec<String>,
    /// The inside of a string that differs for every running copy of this body. Paths and commands' names start with it.
    pub at: String,
    /// The most copies of this body that a run starts.
    pub copies: u64,
    pub depth: u32,
    /// Whether a pool may stand here.
    pub in_each: bool,
    /// A pool with a name that its steps may use. No hand-off lies between them and that.
    pub pool: Option<String>,
    pub on_failure: OnFailure,
    /// Whether it is inside an `each` with `stop_early`.
    pub is_search: bool,
    /// The `let`s in sight that hold steps.
    pub steps: Vec<String>,
}

impl Scope {
    pub fn main() -> Self {
        let at = "{out}/".into();
        Self {
            vars: Vec::new(),
            outer: 0,
            lines: Vec::new(),
            at,
            copies: 1,
            depth: 0,
            in_each: false,
            pool: None,
            on_failure: OnFailure::EndRun,
            is_search: false,
            steps: Vec::new(),
        }
    }

    pub fn inner(&self) -> Self {
        Self { outer: self.vars.len(), lines: Vec::new(), depth: self.depth + 1, pool: None, ..self.clone() }
    }

    /// Inside a `try`, timing decides how far a skipped command gets, so the oracle couldn't say what a sink holds.
    pub fn allows_sinks(&self) -> bool {
        self.on_failure != OnFailure::Catch && !self.is_search
    }

    /// Takes note of what an inner scope has read.
    pub fn absorb(&mut self, inner: &Self) {
        self.vars.iter_mut().zip(&inner.vars[..inner.outer]).for_each(|(var, seen)| var.read |= seen.read);
    }

    pub fn unread(&self) -> Vec<Var> {
        self.vars[self.outer..].iter().filter(|var| !var.read).cloned().collect()
    }

    /// Its lines and then `result`, in braces.
    pub fn block(&self, result: &str) -> String {
        let lines = self.lines.iter().flat_map(|line| line.lines()).chain(result.lines());
        format!("{{\n{}}}", lines.map(|line| format!("    {line}\n")).collect::<String>())
    }
}

impl Generator {
    /// Writes a `let`, and gives its name.
    pub(super) fn write_let(&mut self, scope: &mut Scope, expression: &str) -> String {
        let (name, expression) = (self.name("v"), self.with_checks_beside(scope, expression));
        scope.lines.push(format!("let {name} = {expression}"));
        self.generated.lets.push(name.clone());
        scope
            .steps
            .extend(["exec(", "sh(", " | ", "beside: "].iter().any(|it| expression.contains(it)).then(|| name.clone()));
        self.steps_left = self.steps_left.saturating_sub(scope.copies);
        name
    }

    /// Writes a `let` that later steps may read.
    pub(super) fn bind(&mut self, scope: &mut Scope, kind: Kind, size: u64, expression: &str) {
        let name = self.write_let(scope, expression);
        scope.vars.push(Var::new(name, kind, size));
    }

    /// Like [`Self::bind`], for an expression that ends in a call or a block and so may be handed off.
    pub(super) fn bind_placed(&mut self, scope: &mut Scope, kind: Kind, size: u64, expression: &str) {
        let place = self.place(scope);
        self.bind(scope, kind, size, &format!("{expression}{place}"));
    }

    /// Reads a connection of this kind, and makes one first if there is none. Taking the newest gives chains, and
    /// taking any gives forks.
    pub(super) fn read(&mut self, scope: &mut Scope, kind: Kind) -> Var {
        let fitting: Vec<usize> = (0..scope.vars.len()).filter(|index| scope.vars[*index].kind == kind).collect();
        let chosen = if self.dice.percent(55) { fitting.last().copied() } else { self.dice.pick(&fitting) };
        let index = chosen.unwrap_or_else(|| {
            self.make(scope, kind);
            scope.vars.len() - 1
        });
        scope.vars[index].read = true;
        scope.vars[index].clone()
    }
}
