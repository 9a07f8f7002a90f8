//! Steps that take memory of their own, so that on a small budget they wait or spill.

use super::scope::{Kind, Scope};
use super::steps::BLOCK_BYTES;
use super::{Feature, Generator};

impl Generator {
    pub(super) fn gather(&mut self, scope: &mut Scope) {
        let lines = self.read(scope, Kind::Lines);
        let steps = self.dice.one_of([
            "sort_by(x => x)",
            "collect() | items()",
            "group_by(x => len(x) % 3) | map(x => x.items) | flatten()",
            "fold_by(x => len(x), \"\", (all, x) => all + x) | map(x => x.value)",
            "fold([\"\"], (all, x) => all + [x]) | items()",
            "unlines() | text() | bytes() | lines()",
            "unlines() | zstd(1) | unzstd() | lines()",
        ]);
        self.bind_placed(scope, Kind::Lines, lines.size + 1, &format!("{} | {steps}", lines.name));
    }

    /// Steps that keep files, and items that hold them.
    pub(super) fn rearrange(&mut self, scope: &mut Scope) {
        let (files, place) = (self.read(scope, Kind::Files), self.place(scope));
        let (name, key) = (&files.name, "f => f.path");
        let steps = match self.dice.range(0..=6) {
            0 => format!("{name} | sort_by(f => -f.size)"),
            1 => format!("{name} | batches(2){place} | flatten()"),
            2 => format!("{name} | batches(3) | enumerate(){place} | each(b => b.item, width: 2)"),
            3 => format!(
                "{name} | group_by(f => f.size % 2){place} | each(g => items(g.items) | filter(f => f.size >= 0))"
            ),
            4 => format!("{name} | under(\"a/b\"){place} | inside(\"a\") | filter(f => f.size % 5 != 0)"),
            5 => format!("zip({name}, range(3)){place} | each(p => p.left)"),
            _ => format!("outer_join_by({name} | skip(1), {name} | take(2), {key}, {key}){place} | each(p => p.left)"),
        };
        self.bind(scope, Kind::Files, files.size, &steps);
    }

    /// A recursion with two calls at each level, of which the second may read the first.
    pub(super) fn tree(&mut self, scope: &mut Scope) {
        let (name, data, depth) = (self.name("t"), self.read(scope, Kind::Bytes), self.dice.range(1..=3));
        let both = match self.dice.percent(50) {
            true => format!("a | {name}(n - 1) | {name}(n - 1)"),
            false => format!("concat(a | {name}(n - 1), bytes(\"{{n}}\") | {name}(n - 1))"),
        };
        let body = format!("if n == 0 {{ a | xor(1) }} else {{ {both} }}");
        self.generated.text += &format!("treatment {name}(a: Stream<Byte>, n: Int) -> Stream<Byte> {{ {body} }}\n\n");
        self.bind_placed(scope, Kind::Bytes, data.size + 8, &format!("{} | {name}({depth})", data.name));
    }

    /// Items that all use one large value, and one of their own.
    pub(super) fn lookup(&mut self, scope: &mut Scope) {
        let (name, number, width) = (self.name("t"), self.int(scope, 9), self.dice.range(1..=4));
        let place = if self.sometimes(Feature::Pools, 70) { " on pool(size: 2, slots: 2)" } else { "" };
        let item = r#"range(2) | map(j => "{table[i + j]} {len(own)}") | unlines()"#;
        let item = format!(r#"let own = repeat("x", 1100 + i % 2); {{ {item} }}{place}"#);
        let table = self.dice.one_of(["List<Int>", "Block<List<Int>>"]);
        let body = format!("range(4) | each(i => {{ {item} }}, width: {width})");
        self.generated.text += &format!("treatment {name}(table: {table}) -> Stream<Byte> {{ {body} }}\n\n");
        self.bind_placed(
            scope,
            Kind::Bytes,
            BLOCK_BYTES,
            &format!("{name}(range(130) | map(x => x + {number}) | collect(){})", self.and_beside(scope)),
        );
    }
}
