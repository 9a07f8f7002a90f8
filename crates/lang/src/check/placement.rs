//! Checks `on engine(...)` and `on pool(...)`.

use super::Checker;
use super::arguments::{Given, Piped};
use super::control::BLOCK_LABEL;
use super::drafts::node;
use super::operand::Operand;
use super::types::Ty;
use crate::diagnostics::{Diagnostic, Span};
use crate::emit::{Draft, Owner, Ports, walk};
use crate::syntax::ast::{self, ExprKind};
use offshoot_graph::{NeedsExpr, Node, Op, Place};
use std::collections::BTreeSet;

impl Checker<'_> {
    pub fn hand_off(&mut self, moved: &ast::Expr, call: &ast::Call, piped: Piped) -> Option<Operand> {
        if let Some((_, outer)) = piped.place {
            return self.fail(Diagnostic::at(outer, "this is already handed off").related(call.span, "here"));
        }
        // If the place is wrong, the rest is still checked, as if it stayed here.
        let place = self.place(call).map(|place| (place, call.span));
        self.stage(moved, Piped { place, ..piped })
    }

    fn place(&mut self, call: &ast::Call) -> Option<Place> {
        if let Some(unnamed) = call.arguments.iter().find(|argument| argument.name.is_none()) {
            let error = Diagnostic::at(unnamed.value.span, format!("the arguments of `{}` are named", call.name.text));
            return self.fail(error.help("as in `engine(cpus: 4)` or `pool(size: 8)`"));
        }
        if &*call.name.text == "engine" {
            let needs =
                self.assign_fixed(call, None, ["tags", "os", "cpus", "memory", "disk", "gpus", "image"], 0, 0)?;
            return Some(Place::Engine(self.needs(needs)?.into()));
        }
        if !self.context.in_each {
            let help = "a pool is shared by the items of an `each`; `on engine(...)` hands off one call";
            return self.fail(Diagnostic::at(call.name.span, "`on pool` works only inside `each`").help(help));
        }
        let names = ["size", "slots", "tags", "os", "cpus", "memory", "disk", "gpus", "image"];
        let [size, slots, needs @ ..] = self.assign_fixed(call, None, names, 1, 0)?;
        let (size, slots, needs) =
            (self.count_setting(size, "size"), self.count_setting(slots, "slots"), self.needs(needs));
        Some(Place::Pool { needs: needs?.into(), size: size?, slots: slots? })
    }

    fn needs(&mut self, [tags, os, cpus, memory, disk, gpus, image]: [Option<Given>; 7]) -> Option<NeedsExpr> {
        let tags = self.setting(tags, &Ty::list(Ty::String));
        let [os, image] = [os, image].map(|text| self.setting(text, &Ty::String));
        let [cpus, memory, disk, gpus] = [cpus, memory, disk, gpus].map(|amount| self.setting(amount, &Ty::Int));
        Some(NeedsExpr { tags: tags?, os: os?, cpus: cpus?, memory: memory?, disk: disk?, gpus: gpus?, image: image? })
    }

    /// Hands off something that isn't a call, with all that is in it.
    pub fn moved_block(&mut self, expr: &ast::Expr, piped: Piped) -> Option<Operand> {
        let (place, span) = piped.place?;
        if !matches!(expr.kind, ExprKind::Block(_) | ExprKind::Parenthesized(_) | ExprKind::If(..) | ExprKind::Try(_)) {
            let error = Diagnostic::at(expr.span, "only a call or a `{ ... }` block can be handed off");
            return self.fail(error.related(span, "this moves only what is just before it"));
        }
        let (draft, like) = self.drafting(|checker| {
            let result = checker.stage(expr, Piped::none(piped.used))?;
            Some(checker.export(result))
        });
        let (like, scope) = (like?, self.scope(BLOCK_LABEL, draft, Owner::Other, place));
        Some(self.emit_like(scope, like))
    }

    /// Adds a node that isn't a scope. To be handed off it gets one, which takes its label and waits for its blocks.
    pub fn emit_at(&mut self, mut inner: Node, like: Operand, place: Option<(Place, Span)>) -> Operand {
        let Some((place, _)) = place else { return self.emit_like(inner, like) };
        let (label, blocks) = (std::mem::take(&mut inner.label), std::mem::take(&mut inner.blocks));
        let args: BTreeSet<_> =
            walk::expressions(&mut inner).into_iter().flat_map(|expr| walk::variables(expr)).collect();
        let inputs: BTreeSet<_> = inner.inputs.iter().copied().collect();
        let ports = Ports { args: args.into_iter().collect(), inputs: inputs.into_iter().collect() };
        let like = self.outputs(&mut inner.outputs, like);
        let draft = Draft { outputs: inner.outputs.clone(), nodes: vec![inner], ..Draft::default() };
        let body = self.builder.add(draft, &ports, Owner::Other);
        self.emit_like(
            Node { blocks, ..node(&label, Op::Scope { body, place }, ports.arg_exprs(), ports.inputs) },
            like,
        )
    }
}
