//! Steps that hold other steps.

use super::scope::{Kind, Scope, Var};
use super::steps::BLOCK_BYTES;
use super::{Feature, Generator};
use offshoot_graph::OnFailure;

const ITEMS_MAX: u64 = 5;

impl Generator {
    /// Fills a body. Gives a `Stream<Byte>` made of what is unread in it, and that stream's size.
    pub(super) fn body(&mut self, scope: &mut Scope) -> (String, u64) {
        for _ in 0..self.dice.range(0..=3) {
            if self.steps_left > 0 || scope.lines.is_empty() {
                self.step(scope);
            }
        }
        let mut parts = scope.unread();
        parts.drain(..parts.len().saturating_sub(if self.has(Feature::Joins) { 3 } else { 1 }));
        if parts.is_empty() {
            parts.push(self.read(scope, Kind::Bytes));
        }
        let size = parts.iter().map(|part| part.size).sum();
        let parts: Vec<String> = parts.iter().map(Var::as_bytes).collect();
        let result = if let [only] = &parts[..] { only.clone() } else { format!("concat({})", parts.join(", ")) };
        if size * scope.copies > 4 * self.input_bytes_max {
            return (format!("{result} | sha256() | bytes()"), BLOCK_BYTES);
        }
        (result, size)
    }

    /// A body in braces that may use the names around it.
    fn nested(&mut self, scope: &mut Scope) -> (String, u64) {
        let mut inner = scope.inner();
        let (result, size) = self.body(&mut inner);
        scope.absorb(&inner);
        (inner.block(&result), size)
    }

    pub(super) fn treatment_scope(caller: &Scope, copies: u64, vars: Vec<Var>) -> Scope {
        let (copies, depth, on_failure) = (caller.copies * copies, caller.depth + 1, caller.on_failure);
        Scope { vars, at: "{at}".into(), copies, depth, on_failure, is_search: caller.is_search, ..Scope::main() }
    }

    pub(super) fn call(&mut self, scope: &mut Scope) {
        if self.dice.percent(40) {
            let (block, size) = self.nested(scope);
            return self.bind_placed(scope, Kind::Bytes, size, &block);
        }
        let (name, calls) = (self.name("t"), self.dice.one_of([1, 1, 2]));
        let (a, b) = (self.read(scope, Kind::Bytes), self.read(scope, Kind::Bytes));
        let size = a.size.max(b.size);
        let unused = |var| Var { read: true, ..var };
        let vars = [unused(Var::new("b", Kind::Bytes, size)), unused(Var::new("n", Kind::Int, BLOCK_BYTES))];
        let mut inner = Self::treatment_scope(scope, calls, [&vars[..], &[Var::new("a", Kind::Bytes, size)]].concat());
        let (mut result, size) = self.body(&mut inner);
        let mut gives = "Stream<Byte>";
        let second = self.dice.percent(30).then(|| self.read(&mut inner, Kind::Bytes));
        if let Some(second) = &second {
            (result, gives) = (format!("(x: {result}, y: {})", second.name), "(x: Stream<Byte>, y: Stream<Byte>)");
        }
        let n = self.dice.one_of(["Int", "Block<Int>"]);
        let parameters = format!("a: Stream<Byte>, b: Stream<Byte>, n: {n}, dir: String, at: String");
        self.generated.text += &format!("treatment {name}({parameters}) -> {gives} {}\n\n", inner.block(&result));
        for (a, b) in [(&a, &b), (&b, &a)].into_iter().take(calls as usize) {
            let (n, at, place) = (self.int(scope, 9), self.name("k"), self.place(scope));
            let beside = self.and_beside(scope);
            let call = format!("{} | {name}({}, {n}, dir, \"{}{at}-\"{beside}){place}", a.name, b.name, scope.at);
            match &second {
                None => self.bind(scope, Kind::Bytes, size, &call),
                Some(second) => self.bind_bundle(scope, &call, [(Kind::Bytes, size), (Kind::Bytes, second.size)]),
            }
        }
    }

    fn bind_bundle(&mut self, scope: &mut Scope, expression: &str, parts: [(Kind, u64); 2]) {
        let name = self.write_let(scope, expression);
        for (part, (kind, size)) in ["x", "y"].into_iter().zip(parts) {
            scope.vars.push(Var::new(format!("{name}.{part}"), kind, size));
        }
    }

    pub(super) fn recursion(&mut self, scope: &mut Scope) {
        let (name, data, levels) = (self.name("t"), self.read(scope, Kind::Bytes), self.dice.range(2..=4));
        let mut inner = Self::treatment_scope(scope, levels, vec![Var::new("a", Kind::Bytes, data.size)]);
        let (mut changed, size) = self.body(&mut inner);
        if size > data.size + data.size / 4 {
            // Otherwise the stream would multiply at every level.
            changed = format!("concat({changed} | sha256() | bytes(), a)");
        }
        let changed = self.write_let(&mut inner, &changed);
        let beside = self.and_beside(&inner);
        let again = format!("{changed} | {name}(n - 1, dir, \"{{at}}r\"{beside}){}", self.place(&inner));
        let body = inner.block(&format!("if n == 0 {{ {changed} }} else {{ {again} }}"));
        let parameters = "a: Stream<Byte>, n: Int, dir: String, at: String";
        self.generated.text += &format!("treatment {name}({parameters}) -> Stream<Byte> {body}\n\n");
        let depth = if self.dice.percent(50) { (levels - 1).to_string() } else { self.int(scope, levels) };
        let beside = self.and_beside(scope);
        let call = format!("{} | {name}({depth}, dir, \"{}{}-\"{beside})", data.name, scope.at, self.name("k"));
        self.bind_placed(scope, Kind::Bytes, data.size + levels * BLOCK_BYTES, &call);
    }

    pub(super) fn branch(&mut self, scope: &mut Scope) {
        let number = if self.dice.percent(80) { self.read(scope, Kind::Int).name } else { self.int(scope, 2) };
        let ((then, a), (otherwise, b)) = (self.nested(scope), self.nested(scope));
        let choice = format!("if {number} % 2 == 0 {then} else {otherwise}");
        let place = self.place(scope);
        let choice = if place.is_empty() { choice } else { format!("{{ {choice} }}{place}") };
        self.bind(scope, Kind::Bytes, a.max(b), &choice);
    }

    /// Gives at most about `count` items, and the scope of the body that is given each as `item`.
    pub(super) fn items(&mut self, scope: &mut Scope, item: &str, count: u64) -> (String, Scope) {
        let (items, key, var) = match self.dice.range(0..=2) {
            0 => {
                let count = if self.dice.percent(60) { count.to_string() } else { self.int(scope, count + 1) };
                (format!("range({count})"), item.to_string(), Var::new(item, Kind::Int, 2))
            }
            1 if self.has(Feature::Stops) => {
                let lines = self.read(scope, Kind::Lines);
                let var = Var::new(format!("{item}.item"), Kind::Text, lines.size / count + 1);
                (format!("{} | take({count}) | enumerate()", lines.name), format!("{item}.index"), var)
            }
            _ => {
                let data = self.read(scope, Kind::Bytes);
                let var = Var::new(format!("{item}.data"), Kind::Bytes, self.chunk_bytes(data.size, count));
                (format!("{} | chunks({})", data.name, var.size), format!("{item}.path"), var)
            }
        };
        let at = format!("{}{{{key}}}-", scope.at);
        let mut inner = Scope { at, copies: scope.copies * count, in_each: true, ..scope.inner() };
        inner.vars.push(var);
        (items, inner)
    }

    pub(super) fn each(&mut self, scope: &mut Scope) {
        let (item, count) = (self.name("i"), self.dice.range(1..=(ITEMS_MAX * 2 / scope.copies).clamp(2, ITEMS_MAX)));
        let (items, mut inner) = self.items(scope, &item, count);
        let keep_going = self.sometimes(Feature::KeepGoing, 50);
        if keep_going && !scope.is_search {
            inner.on_failure = inner.on_failure.max(OnFailure::KeepGoing);
        }
        let place = self.place(&inner);
        let (bytes, size) = self.body(&mut inner);
        let stream = (Kind::Bytes, size * count);
        let (result, parts) = match self.dice.range(0..=7) {
            0 => (format!("{bytes} | sha256()"), vec![(Kind::Lines, BLOCK_BYTES * count)]),
            1 if self.has(Feature::InnerIo) && inner.allows_sinks() => {
                (format!("{bytes} | {}", self.sink_call(&inner)), Vec::new())
            }
            2 => {
                let other = self.read(&mut inner, Kind::Bytes).name;
                (format!("(x: {bytes}, y: {other} | sha256())"), vec![stream, (Kind::Lines, BLOCK_BYTES * count)])
            }
            _ => (bytes, vec![stream]),
        };
        scope.absorb(&inner);
        let (body, width, outer_place) = (inner.block(&result), self.dice.range(1..=count + 1), self.place(scope));
        let each =
            format!("{items} | each({item} => {body}{place}, width: {width}, keep_going: {keep_going}){outer_place}");
        match parts[..] {
            [(kind, size)] => self.bind(scope, kind, size, &each),
            [x, y] => self.bind_bundle(scope, &each, [x, y]),
            _ => drop(self.write_let(scope, &each)),
        }
    }
}
