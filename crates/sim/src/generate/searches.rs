//! Steps that would fail further on than their readers need, and an `each` that stops with its readers.

use super::scope::{Kind, Scope, Var};
use super::steps::BLOCK_BYTES;
use super::{Generator, UNNEEDED};
use offshoot_graph::OnFailure;

impl Generator {
    /// A built-in, or an `each` without effects, whose failure lies just past what is taken.
    pub(super) fn overrun(&mut self, scope: &mut Scope) {
        let (good, lines) = (self.dice.range(0..=6), self.read(scope, Kind::Lines));
        let (items, place) =
            (format!("concat({} | map(x => len(x)), range(9)) | enumerate()", lines.name), self.place(scope));
        let number = format!("to_int(if x.index < {good} {{ \"{{x.item}}\" }} else {{ \"{UNNEEDED}\" }})");
        let item_place = self.place(&Scope { in_each: true, ..scope.inner() });
        let step = match self.dice.range(0..=2) {
            0 => format!("each(x => {{ let n = {number}; n }}{item_place}, width: {})", self.dice.range(1..=4)),
            1 => format!("each(x => items([x]) | map(x => {number}){item_place}, width: {})", self.dice.range(1..=4)),
            _ => format!("map(x => {number})"),
        };
        let passed_on = format!("filter(n => n >= 0){}", self.place(scope));
        self.bind_placed(scope, Kind::Ints, 4 * good, &format!("{items} | {step}{place} | {passed_on} | take({good})"));
    }

    /// A long `each` with `stop_early`, whose items fail from the first that isn't taken.
    pub(super) fn search(&mut self, scope: &mut Scope) {
        let (item, good) = (self.name("i"), self.dice.range(1..=3));
        let (at, copies) = (format!("{}{{{item}}}-", scope.at), scope.copies * good);
        let mut inner =
            Scope { at, copies, in_each: true, on_failure: OnFailure::EndRun, is_search: true, ..scope.inner() };
        inner.vars.push(Var::new(&item, Kind::Int, 2));
        let (place, (bytes, _)) = (self.place(&inner), self.body(&mut inner));
        scope.absorb(&inner);
        let found = inner.block(&format!("{bytes} | sha256()"));
        let body = format!("{{ if {item} < {good} {found} else {{ fail(\"{UNNEEDED}\") }} }}{place}");
        let (width, place) = (self.dice.range(1..=4), self.place(scope));
        let each = format!("range(1000) | each({item} => {body}, width: {width}, stop_early: true){place}");
        self.bind_placed(scope, Kind::Lines, good * BLOCK_BYTES, &format!("{each} | take({good})"));
    }
}
