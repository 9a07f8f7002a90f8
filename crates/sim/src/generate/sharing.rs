//! Pools with a name, and steps that take one into their bodies. Such a step is never handed off itself.

use super::Generator;
use super::scope::{Kind, Scope, Var};
use super::steps::BLOCK_BYTES;

impl Generator {
    pub(super) fn pool(&mut self, scope: &mut Scope) {
        let (name, size, slots) = (self.name("p"), self.int(scope, 4), self.dice.one_of([1, 1, 2]));
        let needs = self.dice.one_of(["", "", ", tags: [\"a\"]", ", cpus: 1"]);
        scope.lines.push(format!("let {name} = pool(size: max({size}, 1), slots: {slots}{needs})"));
        scope.pool = Some(name);
    }

    pub(super) fn sharing_each(&mut self, scope: &mut Scope) {
        let (item, count) = (self.name("i"), self.dice.range(1..=(10 / scope.copies).clamp(2, 5)));
        let (items, mut inner) = self.items(scope, &item, count);
        inner.pool = scope.pool.clone();
        let (result, size) = self.body(&mut inner);
        scope.absorb(&inner);
        let each = format!("{items} | each({item} => {}, width: {})", inner.block(&result), self.dice.range(1..=count));
        self.bind(scope, Kind::Bytes, size * count, &each);
    }

    pub(super) fn sharing_recursion(&mut self, scope: &mut Scope) {
        let (name, data, levels) = (self.name("t"), self.read(scope, Kind::Bytes), self.dice.range(2..=3));
        let mut inner = Self::treatment_scope(scope, levels, vec![Var::new("a", Kind::Bytes, data.size)]);
        inner.pool = Some("p".into());
        let (mut changed, size) = self.body(&mut inner);
        if size > data.size + data.size / 4 {
            changed = format!("concat({changed} | sha256() | bytes(), a)");
        }
        let changed = self.write_let(&mut inner, &changed);
        let again = format!("{changed} | {name}(n - 1, p, dir, \"{{at}}r\"{})", self.and_beside(&inner));
        let body = inner.block(&format!("if n == 0 {{ {changed} }} else {{ {again} }}"));
        let parameters = "a: Stream<Byte>, n: Int, p: Pool, dir: String, at: String";
        self.generated.text += &format!("treatment {name}({parameters}) -> Stream<Byte> {body}\n\n");
        let (depth, at, pool) = (self.int(scope, levels), self.name("k"), scope.pool.clone().expect("it has one"));
        let call =
            format!("{} | {name}({depth}, {pool}, dir, \"{}{at}-\"{})", data.name, scope.at, self.and_beside(scope));
        self.bind(scope, Kind::Bytes, data.size + levels * BLOCK_BYTES, &call);
    }
}
