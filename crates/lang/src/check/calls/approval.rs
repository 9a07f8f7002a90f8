//! Checks `approval`.

use crate::check::Checker;
use crate::check::arguments::Piped;
use crate::check::drafts::node;
use crate::check::operand::Operand;
use crate::check::types::Ty;
use crate::diagnostics::Diagnostic;
use crate::syntax::ast;
use offshoot_graph::{Expr, Node, Op, Value};
use offshoot_treatment::Hidden;
use std::time::Duration;

const TIMEOUT_DEFAULT: Duration = Duration::from_hours(7 * 24);

impl Checker<'_> {
    pub(super) fn approval(&mut self, call: &ast::Call, piped: Piped) -> Option<Operand> {
        if let Some((_, span)) = piped.place {
            return self.fail(Diagnostic::at(span, "`approval` needs no engine, so it takes no `on`"));
        }
        let [name, timeout, by, after] =
            self.assign_fixed(call, piped.input, ["name", "timeout", "by", "after"], 1, 0)?;
        let (name, timeout) = (self.setting(name, &Ty::String), self.setting(timeout, &Ty::Duration));
        let by = self.setting(by, &Ty::list(Ty::String));
        let mut blocks = after.map_or(Some(Vec::new()), |after| self.after(after, true))?;
        let timeout = timeout?.unwrap_or(Expr::Const(Value::Duration(TIMEOUT_DEFAULT)));
        let args = Vec::from_iter([timeout, name??].into_iter().chain(by?));
        blocks.extend(args.iter().flat_map(|arg| self.builder.blocks_in(arg)));

        // This sink gives its result once all that it follows is saved. So what is approved is never made again.
        let empty = || vec![Expr::Const(Value::string(""))];
        let due =
            self.emit(Node { blocks: blocks.clone(), ..node("after", Op::Value, empty(), Vec::new()) }, &Ty::String);
        blocks.push(self.emit(node("save", Hidden::Store.op(), empty(), vec![due.symbol()?]), &Ty::Int).symbol()?);

        let ask = Node { blocks, ..node("ask", Hidden::Approval.op(), args, Vec::new()) };
        let answer = self.emit(ask, &Ty::stream(Ty::Byte)).symbol()?;
        self.approvals.insert(answer, call.span);
        Some(self.emit(node("approval", Hidden::Verdict.op(), Vec::new(), vec![answer]), &Ty::String))
    }
}
