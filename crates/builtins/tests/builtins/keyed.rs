//! Sorting, grouping and joining give what plain loops over a vector give, on disk as in memory.

use crate::harness::builtin;
use crate::values::*;
use fastrand::Rng;
use offshoot_graph::BinaryOp::Add;
use offshoot_graph::Expr::Var;
use offshoot_graph::Value;
use std::time::Duration;

/// Records of a key and a serial number. `kind` picks the key's type.
fn rows(kind: u64, count: i64, random: &mut Rng) -> Vec<Value> {
    let short = |random: &mut Rng| text((0..random.u8(..4)).map(|_| random.u8(..3)).collect::<Vec<_>>());
    let mut key = || match kind {
        0 => int([i64::MIN, i64::MAX, random.i64(-300..300)][random.usize(..9).min(2)]),
        1 => Value::Float(f64::from(random.i8(..)) / 4.0),
        2 => Value::Duration(Duration::from_millis(random.u64(..300) * 7)),
        3 => record([short(random), Value::Bool(random.bool()), short(random)]),
        // Around the length that is compared without looking the key up.
        4 => text([vec![1; random.usize(9..17)], vec![random.u8(..3); random.usize(..3)]].concat()),
        _ => list((0..random.u8(..4)).map(|_| short(random))),
    };
    (0..count).map(|serial| record([key(), int(serial)])).collect()
}

fn key(row: &Value) -> &Value {
    &row.as_slice()[0]
}

fn sorted(rows: &[Value]) -> Vec<Value> {
    let mut rows = rows.to_vec();
    rows.sort_by(|a, b| key(a).partial_cmp(key(b)).unwrap());
    rows
}

#[test]
fn sorting_is_stable_at_any_memory_limit() {
    for kind in 0..6 {
        let rows = rows(kind, 1500, &mut Rng::with_seed(kind));
        // The least makes a run of every row, which takes two levels of merging.
        for limit in [1, 5000, 1 << 20] {
            let call = builtin("sort_by", [&Stream::of_items(OTHER, rows.clone())], OTHER).lambda(field(0, 0));
            assert!(call.limit(limit).run().items() == sorted(&rows), "kind {kind}, limit {limit}");
        }
    }
}

#[test]
fn groups_folds_and_joins_match_plain_loops() {
    for kind in 0..6 {
        let mut random = Rng::with_seed(kind);
        let (left, right) = (rows(kind, 400, &mut random), rows(kind, 300, &mut random));
        let [lefts, rights] = [&left, &right].map(|rows| Stream::of_items(OTHER, rows.clone()));
        let left = sorted(&left);
        let groups = || left.chunk_by(|a, b| key(a) == key(b));

        let grouped = builtin("group_by", [&lefts], OTHER).lambda(field(0, 0)).limit(30_000).run().items();
        assert!(grouped.into_iter().eq(groups().map(|rows| record([list(rows.to_vec()), key(&rows[0]).clone()]))));

        let fold = builtin("fold_by", [&lefts], OTHER).arg(int(1)).lambda(field(1, 0));
        let folded = fold.lambda(binary(Var(1), Add, field(2, 1))).limit(2000).run().items();
        let total = |rows: &[Value]| int(1 + rows.iter().map(|row| row.as_slice()[1].as_int()).sum::<i64>());
        assert!(folded.into_iter().eq(groups().map(|rows| record([key(&rows[0]).clone(), total(rows)]))));

        let joined = builtin("join_by", [&lefts, &rights], OTHER).lambda(field(0, 0)).lambda(field(0, 0)).limit(8000);
        let pairs = left.iter().flat_map(|a| right.iter().map(move |b| [a, b])).filter(|[a, b]| key(a) == key(b));
        assert!(joined.run().items().into_iter().eq(pairs.map(|pair| record(pair.map(Value::clone)))));
    }
}

#[test]
fn a_fold_keeps_each_keys_order_wherever_its_table_fills() {
    let mut random = Rng::with_seed(0);
    let rows: Vec<_> = (0..600).map(|serial| record([int(random.i64(0..30)), text(format!("{serial},"))])).collect();
    let joined = |rows: &[Value]| text(rows.iter().map(|row| row.as_slice()[1].to_text()).collect::<String>());
    let expected: Vec<_> = sorted(&rows)
        .chunk_by(|a, b| key(a) == key(b))
        .map(|rows| record([key(&rows[0]).clone(), joined(rows)]))
        .collect();
    for limit in (1000..50_000).step_by(1000) {
        let fold =
            builtin("fold_by", [&Stream::of_items(OTHER, rows.clone())], OTHER).arg(text("")).lambda(field(1, 0));
        assert!(fold.lambda(binary(Var(1), Add, field(2, 1))).limit(limit).run().items() == expected, "limit {limit}");
    }
}

#[test]
fn one_key_with_too_many_items_is_over_the_limit() {
    let same = Stream::of_items(INTS, vec![int(1); 500]);
    builtin("group_by", [&same], OTHER).lambda(Var(0)).limit(2000).is_over_limit("one key's group");
    builtin("join_by", [&same, &same], OTHER).lambda(Var(0)).lambda(Var(0)).limit(2000).is_over_limit("`right`");
}
