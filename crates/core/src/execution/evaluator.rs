//! Evaluates a step's expressions.

use offshoot_graph::{Expr, Needs, NeedsExpr, Value, eval};
use offshoot_treatment::Fault;

pub(super) struct Evaluator {
    /// Those of the step's frame, and then the values of its blocks.
    pub variables: Vec<Value>,
    pub value_bytes_max: usize,
}

impl Evaluator {
    pub fn one(&self, expr: &Expr) -> Result<Value, Fault> {
        Ok(eval(expr, &self.variables, self.value_bytes_max)?)
    }

    pub fn all(&self, exprs: &[Expr]) -> Result<Vec<Value>, Fault> {
        exprs.iter().map(|expr| self.one(expr)).collect()
    }

    pub fn at_least(&self, least: u64, what: &str, expr: &Expr) -> Result<u64, Fault> {
        Ok(self.one(expr)?.at_least(least, what)?)
    }

    pub fn larger_memories(&self, needs: &NeedsExpr) -> Result<Vec<u64>, Fault> {
        Ok(needs.larger_memories(|expr| eval(expr, &self.variables, self.value_bytes_max))?)
    }

    pub fn needs(&self, needs: &NeedsExpr) -> Result<Needs, Fault> {
        Ok(needs.evaluate(|expr| eval(expr, &self.variables, self.value_bytes_max))?)
    }
}
