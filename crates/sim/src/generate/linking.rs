//! An `each` whose items wait for one another.

use super::scope::{Kind, Scope, Var};
use super::steps::BLOCK_BYTES;
use super::{Feature, Generator};
use offshoot_graph::OnFailure;

const NAMED_MAX: u64 = 3;

impl Generator {
    /// Gives `count` items in any order, each of which names some with lower numbers. Which, may depend on a block.
    fn linked_items(&mut self, scope: &mut Scope, count: u64) -> String {
        let mut items = Vec::new();
        for number in 0..count {
            let named =
                (0..self.dice.range(0..=number.min(NAMED_MAX))).map(|_| format!("\"{{{}}}\"", self.int(scope, number)));
            let item = format!("{{ n: {number}, needs: [{}] }}", named.collect::<Vec<_>>().join(", "));
            items.insert(self.dice.range(0..=number) as usize, item);
        }
        format!("items<{{ n: Int, needs: List<String> }}>([{}])", items.join(", "))
    }

    pub(super) fn linked_each(&mut self, scope: &mut Scope) {
        let (item, earlier) = (self.name("i"), self.name("e"));
        let count = self.dice.range(2..=(12 / scope.copies).clamp(2, 6));
        let (items, at) = (self.linked_items(scope, count), format!("{}{{{item}.n}}-", scope.at));
        let mut inner = Scope { at, copies: scope.copies * count, in_each: true, ..scope.inner() };
        let shares = scope.pool.is_some() && self.dice.percent(70);
        inner.pool = scope.pool.clone().filter(|_| shares);
        let keep_going = self.sometimes(Feature::KeepGoing, 50);
        if keep_going && !scope.is_search {
            inner.on_failure = inner.on_failure.max(OnFailure::KeepGoing);
        }
        let place = if shares { String::new() } else { self.place(&inner) };
        let result_bytes = self.input_bytes_max / 2;
        inner.vars.push(Var::new(earlier.clone(), Kind::Files, NAMED_MAX * result_bytes));
        if self.dice.percent(70) {
            let files = inner.vars.last_mut().expect("it was just added");
            files.read = true;
            let (bytes, size) = (files.as_bytes(), files.size);
            self.bind_placed(&mut inner, Kind::Bytes, size, &bytes);
        }
        if self.sometimes(Feature::Commands, 60) {
            self.command(&mut inner);
        }
        let (mut bytes, size) = self.body(&mut inner);
        // Otherwise results would multiply along a chain.
        if size > result_bytes {
            let whole = self.write_let(&mut inner, &bytes);
            bytes = format!("concat({whole} | sha256() | bytes(), {whole} | take({result_bytes}))");
        }
        let files = format!("{bytes} | file(\"{{{item}.n}}\"){}", self.place(&inner));
        let other = self.dice.percent(25).then(|| self.read(&mut inner, Kind::Bytes));
        let result = other.as_ref().map_or(files.clone(), |other| format!("(x: {}, files: {files})", other.name));
        scope.absorb(&inner);
        let (body, width) = (inner.block(&result), self.dice.range(1..=count));
        let options = format!("label: i => \"{{i.n}}\", after: i => i.needs, width: {width}, keep_going: {keep_going}");
        let outer_place = if shares { String::new() } else { self.place(scope) };
        let name = self
            .write_let(scope, &format!("{items} | each(({item}, {earlier}) => {body}{place}, {options}){outer_place}"));
        let size = count * (result_bytes + BLOCK_BYTES);
        let parts = match other {
            Some(other) => vec![(".x", Kind::Bytes, count * other.size), (".files", Kind::Files, size)],
            None => vec![("", Kind::Files, size)],
        };
        scope.vars.extend(parts.into_iter().map(|(part, kind, size)| Var::new(format!("{name}{part}"), kind, size)));
    }
}
