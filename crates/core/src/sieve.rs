//! Tells from a file's header that a `filter` would drop it. Whatever it can't tell is left to the `filter`, errors included.

use offshoot_graph::{Arena, BinaryOp, Expr, Lambda, Value, View, drop_borrowed_patterns, eval, item};

/// A condition that takes more for one file needs the memory and the thread that only a step is given.
const EVALUATED_BYTES_MAX: usize = 64 << 10;

/// For a condition such as `parent(file.path) == name`: the side that is about the file, and the hash of the other.
struct Key {
    expr: Expr,
    lambda: Lambda,
    wanted: u64,
}

pub(crate) struct Sieve {
    condition: Lambda,
    key: Option<Key>,
    is_costly: bool,
    /// How many headers it has looked at since it was last asked.
    tried: u64,
}

/// Equal values of these types have equal hashes. That isn't so for `Float`s, with their two zeros.
fn hash(value: View<'_>) -> Option<u64> {
    match value {
        View::String(text) => Some(crc_fast::crc64_nvme(text)),
        View::Int(number) => Some(number as u64),
        _ => None,
    }
}

/// Leaves the file as the only variable, so that different items' keys can be compared.
fn fill_in(expr: &mut Expr, captured: &[Value]) {
    match *expr {
        Expr::Var(at) => *expr = captured.get(at as usize).cloned().map_or(Expr::Var(0), Expr::Const),
        _ => expr.children_mut().into_iter().for_each(|child| fill_in(child, captured)),
    }
}

impl Key {
    fn of(condition: &Expr, captured: &[Value], value_bytes_max: usize) -> Option<Self> {
        let (key, wanted) = match condition {
            // Only what is evaluated first, since anything before it might have failed.
            Expr::Binary(BinaryOp::And, first, _) => return Self::of(first, captured, value_bytes_max),
            Expr::Binary(BinaryOp::Equal, a, b) if !b.has_variable_from(captured.len()) => (a, b),
            Expr::Binary(BinaryOp::Equal, a, b) if !a.has_variable_from(captured.len()) => (b, a),
            _ => return None,
        };
        let wanted = match eval(wanted, captured, value_bytes_max).ok()? {
            Value::String(text) => hash(View::String(&text)),
            Value::Int(number) => hash(View::Int(number)),
            _ => None,
        }?;
        let mut expr = (**key).clone();
        fill_in(&mut expr, captured);
        Some(Self { lambda: Lambda::new(&expr, &[], value_bytes_max), expr, wanted })
    }
}

fn call<T>(lambda: &Lambda, mut record: &[u8], is_costly: &mut bool, read: fn(View<'_>) -> Option<T>) -> Option<T> {
    if *is_costly {
        return None;
    }
    let arena = Arena::new();
    let result = lambda.call(&[item::take_view(&mut record, &arena)], &arena).ok().and_then(read);
    *is_costly = arena.allocated_bytes() + drop_borrowed_patterns() > EVALUATED_BYTES_MAX;
    result
}

impl Sieve {
    /// `condition` is over `captured`, followed by the file.
    pub fn new(condition: &Expr, captured: &[Value], value_bytes_max: usize) -> Self {
        let key = Key::of(condition, captured, value_bytes_max);
        Self { condition: Lambda::new(condition, captured, value_bytes_max), key, is_costly: false, tried: 0 }
    }

    /// If it drops every file for which an expression has another hash than one: those two.
    pub fn key(&self) -> Option<(&Expr, u64)> {
        self.key.as_ref().map(|key| (&key.expr, key.wanted))
    }

    pub fn hash_of(&mut self, record: &[u8]) -> Option<u64> {
        self.tried += 1;
        call(&self.key.as_ref()?.lambda, record, &mut self.is_costly, hash)
    }

    pub fn drops(&mut self, record: &[u8]) -> bool {
        self.tried += 1;
        call(&self.condition, record, &mut self.is_costly, |is_kept| Some(is_kept.as_bool())) == Some(false)
    }

    pub fn take_tried(&mut self) -> u64 {
        std::mem::take(&mut self.tried)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn binary(op: BinaryOp, a: Expr, b: Expr) -> Expr {
        Expr::Binary(op, a.into(), b.into())
    }

    /// `captured[0] / item == captured[1]`
    fn dividing(captured: [i64; 2]) -> Sieve {
        let condition = binary(BinaryOp::Equal, binary(BinaryOp::Divide, Expr::Var(0), Expr::Var(2)), Expr::Var(1));
        Sieve::new(&condition, &captured.map(Value::Int), 1 << 20)
    }

    fn record(number: i64) -> Vec<u8> {
        item::to_bytes(&Value::Int(number)).into()
    }

    #[test]
    fn sieves_share_a_key_only_if_it_captures_the_same() {
        let [a, b, c] = [[6, 2], [6, 3], [8, 2]].map(dividing);
        let [a, b, c] = [&a, &b, &c].map(|sieve| sieve.key().unwrap());
        assert!(a.0 == b.0 && a.1 != b.1 && a.0 != c.0);
    }

    #[test]
    fn what_fails_is_neither_hashed_nor_dropped() {
        let mut sieve = dividing([6, 2]);
        let wanted = sieve.key().map(|(_, hash)| hash);
        assert_eq!([3, 0].map(|it| sieve.hash_of(&record(it))), [wanted, None]);
        assert_eq!([3, 2, 0].map(|it| sieve.drops(&record(it))), [false, true, false]);
    }
}
