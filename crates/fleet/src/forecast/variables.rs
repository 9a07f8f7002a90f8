//! Evaluates expressions over variables that may be unknown.

use offshoot_graph::{EvalError, Expr, Needs, NeedsExpr, Value, eval};

/// A larger value is unlikely to decide how many engines are needed, and would make a forecast slow.
const VALUE_BYTES_MAX: usize = 256 << 10;

#[derive(Default)]
pub(super) struct Variables {
    /// An unknown one holds a filler, which is never read.
    values: Vec<Value>,
    known: Vec<bool>,
}

impl Variables {
    pub fn len(&self) -> usize {
        self.values.len()
    }

    pub fn extend(&mut self, values: impl IntoIterator<Item = Option<Value>>) {
        for value in values {
            self.known.push(value.is_some());
            self.values.push(value.unwrap_or(Value::Bool(false)));
        }
    }

    pub fn truncate(&mut self, len: usize) {
        self.values.truncate(len);
        self.known.truncate(len);
    }

    /// An expression that fails is unknown: the run itself will report it.
    pub fn eval(&self, expr: &Expr) -> Option<Value> {
        self.knows(expr).then(|| eval(expr, &self.values, VALUE_BYTES_MAX).ok())?
    }

    pub fn amount(&self, expr: &Expr) -> Option<u64> {
        self.eval(expr)?.as_int().try_into().ok()
    }

    pub fn needs(&self, needs: &NeedsExpr) -> Option<Needs> {
        needs.evaluate(|expr| self.eval(expr).ok_or(EvalError::Failed(String::new()))).ok()
    }

    fn knows(&self, expr: &Expr) -> bool {
        match expr {
            Expr::Const(_) => true,
            Expr::Var(index) => self.known.get(*index as usize) == Some(&true),
            Expr::List(parts) | Expr::Record(parts) | Expr::Interpolate(parts) | Expr::Call(_, parts) => {
                parts.iter().all(|part| self.knows(part))
            }
            Expr::Field(inner, _) | Expr::Not(inner) | Expr::Negate(inner) => self.knows(inner),
            Expr::Index(left, right) | Expr::Binary(_, left, right) => self.knows(left) && self.knows(right),
            Expr::If(condition, then, otherwise) => self.knows(condition) && self.knows(then) && self.knows(otherwise),
        }
    }
}
