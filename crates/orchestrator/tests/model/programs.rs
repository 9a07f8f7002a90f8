//! The shapes of the example programs, and random ones.

use crate::run::Each;
use crate::world::seconds;
use offshoot_graph::Needs;
use offshoot_orchestrator::LocalOptions;

pub fn cloudy() -> LocalOptions {
    LocalOptions { delay: 0.5..20.0, refuse: 0.1, ..LocalOptions::default() }
}

pub fn with_capacity(capacity: u32) -> LocalOptions {
    LocalOptions { capacity: Some(capacity), ..LocalOptions::default() }
}

pub fn each(tag: &str, count: u64, work: f64, children: &[Each]) -> Each {
    let needs = Needs { tags: vec![tag.to_owned()], ..Needs::default() };
    Each { needs, count, width: count as usize, work: seconds(work), children: children.into(), ..Each::default() }
}

/// 80 engines of four kinds and 15 s of work, which the two lower levels share out through pools.
pub fn pooled_tree() -> Each {
    let leaves = Each { pool: Some(2), width: 2, ..each("leaf", 4, 0.625, &[]) };
    let pairs = Each { pool: Some(6), width: 6, ..each("pair", 72, 0.0, &[leaves]) };
    each("branch", 4, 0.0, &[each("fan", 1, 0.0, &[pairs])])
}

/// The same engines, each with a share of the work that only it can do.
pub fn rigid_tree() -> Each {
    each("branch", 4, 0.0, &[each("fan", 1, 0.0, &[each("pair", 6, 0.0, &[each("leaf", 2, 15.0, &[])])])])
}

pub fn nested(depth: u32) -> Each {
    (1..depth).fold(each("any", 1, 15.0, &[]), |inner, _| each("any", 1, 0.0, &[inner]))
}

pub fn random(rng: &mut fastrand::Rng, depth: u32) -> Each {
    let children: Vec<_> = (0..if depth > 1 { rng.usize(0..=2) } else { 0 }).map(|_| random(rng, depth - 1)).collect();
    let pool = (rng.u8(..3) == 0).then(|| rng.usize(1..=3));
    let shape = each(["a", "b", "c"][rng.usize(..3)], rng.u64(1..=4), rng.f64() * 5.0, &children);
    Each { width: rng.usize(1..=4), pool, ordered: pool.is_none() && rng.bool(), ..shape }
}
