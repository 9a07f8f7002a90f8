//! Evaluates expressions over variables that may be unknown.

use offshoot_graph::{Expr, Needs, NeedsExpr, Value, eval};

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
        let amount = |expr: &Option<Expr>| expr.as_ref().map_or(Some(None), |expr| self.amount(expr).map(Some));
        let value = |expr: &Option<Expr>| expr.as_ref().map_or(Some(None), |expr| self.eval(expr).map(Some));
        let mut tags: Vec<_> = value(&needs.tags)?.iter().flat_map(Value::as_slice).map(Value::to_text).collect();
        tags.sort();
        tags.dedup();
        let needs = Needs {
            tags,
            os: value(&needs.os)?.map(|os| os.to_text()),
            cpus: amount(&needs.cpus)?,
            memory: amount(&needs.memory)?,
            disk: amount(&needs.disk)?,
            gpus: amount(&needs.gpus)?,
            image: value(&needs.image)?.map(|image| image.to_text()),
        };
        (!needs.is_too_long()).then_some(needs)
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
