//! Which expressions and built-ins are checks.

use offshoot_graph::{Expr, Function, Op};
use offshoot_treatment::{Hidden, Registry};

#[derive(Clone, Copy)]
pub struct Checks<'a> {
    pub registry: &'a Registry,
    /// Whether the program gives text to `to_float`. The compiler itself calls that, wherever an `Int` serves as a `Float`.
    pub parses_floats: bool,
    /// Whether it has `stdin()`. A command that is fed from near that starts at once, as it may have a question to ask.
    pub reads_stdin: bool,
}

impl Checks<'_> {
    /// Its parts that could turn a value down. Arithmetic isn't written for that.
    pub fn tests_in(self, expr: &Expr) -> Vec<&Expr> {
        use Function::{Abs, Ceil, Floor, IsSome, Round, Sum, ToFloat, Unwrap};
        let blank = |arg: &Expr| if matches!(arg, Expr::Const(_)) { arg.clone() } else { Expr::Var(0) };
        let is_test = match expr {
            Expr::If(condition, then, otherwise) if let Expr::Call(IsSome, option) = &**condition => {
                let mut tests = self.tests_in(then);
                tests.retain(|test| !matches!(test, Expr::Call(Unwrap, it) if it == option));
                return [tests, self.tests_in(condition), self.tests_in(otherwise)].concat();
            }
            Expr::Call(Abs | Ceil | Floor | Round | Sum, _) => false,
            Expr::Call(ToFloat, _) => self.parses_floats,
            Expr::Call(function, args) => Expr::Call(*function, args.iter().map(blank).collect()).can_fail(),
            _ => matches!(expr, Expr::Index(..)),
        };
        expr.children().into_iter().flat_map(|it| self.tests_in(it)).chain(is_test.then_some(expr)).collect()
    }

    /// Whether it is a built-in that could turn its input down. Those that only pack it aren't written for that.
    pub fn rejects_input(self, op: &Op) -> bool {
        match op {
            Op::Builtin { name, .. } if matches!(&**name, "file" | "tar" | "to_json" | "under") => false,
            Op::Builtin { .. } if Hidden::of(op).is_some() => false,
            Op::Builtin { lambdas, .. } if !lambdas.is_empty() => {
                lambdas.iter().any(|it| !self.tests_in(it).is_empty())
            }
            _ => self.registry.can_reject(op, None),
        }
    }
}
