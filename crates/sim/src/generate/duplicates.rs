//! An `each` of commands that say `duplicate`, some of whose first attempts are slow.

use super::scope::{Kind, Scope};
use super::{Feature, Generator};
use crate::script::{Script, TAIL_BYTES_MAX};

impl Generator {
    pub(super) fn stragglers(&mut self, scope: &mut Scope) {
        let (item, count) = (self.name("i"), self.dice.range(5..=9));
        let (mut items, mut number, mut body, mut size) = (format!("range({count})"), item.clone(), String::new(), 0);
        match self.dice.range(0..=3) {
            0 => {}
            1 => {
                let outer = self.read(scope, Kind::Bytes);
                (body, size) = (format!("{} | take(300) | ", outer.name), 300);
            }
            _ => {
                let data = self.read(scope, Kind::Bytes);
                size = self.chunk_bytes(data.size, count);
                (items, body) = (format!("{} | chunks({size})", data.name), format!("{item}.data | "));
                number = format!("to_int({item}.path)");
            }
        }
        let (period, first, slow_ms) =
            (self.dice.range(3..=9), self.dice.range(0..=2), self.dice.magnitude(300..=9000));
        let straggles = format!("straggles_ms={{if {number} % {period} == {first} {{ {slow_ms} }} else {{ 0 }}}}");
        let mut commands = Vec::new();
        for _ in 0..self.dice.one_of([1, 1, 1, 2]) {
            let script = Script {
                name: format!("{}{{{number}}}-{}", scope.at, self.name("c")),
                prelude: self.dice.magnitude(1..=self.input_bytes_max / 8),
                differs_from: self.sometimes(Feature::Unrepeatable, 60).then_some(0),
                works_ms: self.dice.one_of([0, 20, 200]),
                straggles_ms: 1,
                duplicate: true,
                ..Script::default()
            };
            size += script.prelude + TAIL_BYTES_MAX;
            let (argv, is_repeatable) =
                (script.argv().replace("straggles_ms=1", &straggles), script.differs_from.is_none());
            commands.push(format!("exec({argv}, duplicate: true, repeatable: {is_repeatable})"));
        }
        let (engines, slots, width) = (self.dice.range(2..=4), self.dice.range(1..=2), self.dice.range(2..=5));
        let place =
            if self.dice.percent(60) { format!("pool(size: {engines}, slots: {slots})") } else { "engine()".into() };
        let body = format!("{{ {body}{}{} }}", commands.join(" | "), self.dice.one_of(["", " | xor(1)"]));
        let each = format!("{items} | each({item} => {body} on {place}, width: {width})");
        self.bind_placed(scope, Kind::Bytes, size * count, &each);
    }
}
