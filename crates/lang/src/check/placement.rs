//! Checks `on`, and the place that follows it.

use super::Checker;
use super::arguments::{Given, Piped, Source};
use super::control::BLOCK_LABEL;
use super::drafts::node;
use super::operand::Operand;
use super::types::Ty;
use crate::diagnostics::{Diagnostic, Span};
use crate::emit::{Draft, Owner, Ports, walk};
use crate::syntax::ast::{self, ExprKind};
use offshoot_graph::{Expr, Needs, NeedsExpr, Node, Op, Place, Value};
use std::collections::BTreeSet;

const NEEDS: [&str; 9] = ["tags", "os", "cpus", "memory", "disk", "gpus", "image", "arch", "prefer"];

impl Checker<'_> {
    pub fn hand_off(&mut self, moved: &ast::Expr, place: &ast::Expr, piped: Piped) -> Option<Operand> {
        if let Some((_, outer)) = piped.place {
            return self.fail(Diagnostic::at(outer, "this is already handed off").related(place.span, "here"));
        }
        // If the place is wrong, the rest is still checked, as if it stayed here.
        let found = if let ExprKind::Call(call) = &place.kind { self.place(call) } else { self.named_pool(place) };
        let place = found.map(|found| (found, place.span));
        self.stage(moved, Piped { place, ..piped })
    }

    fn require_names(&mut self, call: &ast::Call, names: &[&str]) -> Option<()> {
        self.note_arguments(call, names);
        let Some(unnamed) = call.arguments.iter().find(|argument| argument.name.is_none()) else { return Some(()) };
        let error = Diagnostic::at(unnamed.value.span, format!("the arguments of `{}` are named", call.name.text));
        self.fail(error.help("as in `engine(cpus: 4)` or `pool(size: 8)`"))
    }

    fn place(&mut self, call: &ast::Call) -> Option<Place> {
        if &*call.name.text == "engine" {
            self.require_names(call, &NEEDS)?;
            let needs = self.assign_fixed(call, None, NEEDS, 0, 0)?;
            return Some(Place::Engine(with_plain_image(self.needs(needs)?)));
        }
        if !self.context.in_each {
            let help = "other steps share a pool by its name: `let workers = pool(...)`, and then `on workers`";
            return self.fail(Diagnostic::at(call.name.span, "`on pool` works only inside `each`").help(help));
        }
        let (needs, size, slots, shrinking) = self.pool_settings(call)?;
        Some(Place::Pool { needs: with_plain_image(needs), size, slots, shrinking: shrinking.into(), named: None })
    }

    /// Its needs, size and slots, and its optional `min` and `idle`.
    pub fn pool_settings(&mut self, call: &ast::Call) -> Option<(NeedsExpr, Expr, Expr, [Expr; 2])> {
        let names =
            ["size", "slots", "min", "idle", "tags", "os", "cpus", "memory", "disk", "gpus", "image", "arch", "prefer"];
        self.require_names(call, &names)?;
        let [size, slots, min, idle, needs @ ..] = self.assign_fixed(call, None, names, 1, 0)?;
        let (size, slots, needs) =
            (self.count_setting(size, "size"), self.count_setting(slots, "slots"), self.needs(needs));
        let (min, idle) = (self.setting(min, &Ty::Int), self.setting(idle, &Ty::Duration));
        Some((needs?, size?, slots?, [min?, idle?].map(|given| Expr::List(Vec::from_iter(given)))))
    }

    /// How many GPUs, and how much of that one if a fraction is written.
    fn gpus(&mut self, given: Option<Given>) -> Option<(Option<Expr>, Option<Expr>)> {
        let Some(Given {
            source: Source::Written(&ast::Expr { kind: ExprKind::Literal(Value::Float(share)), span }),
            ..
        }) = given
        else {
            return Some((self.setting(given, &Ty::Int)?, None));
        };
        // Rounded down, so that three of 0.3333 fit.
        match (share * Needs::WHOLE_GPU as f64 + 1e-6) as u64 {
            thousandths @ 1..Needs::WHOLE_GPU => {
                Some([1, thousandths as i64].map(|it| Some(Expr::Const(Value::Int(it)))).into())
            }
            _ => self.fail(Diagnostic::at(span, "`gpus` is a whole number, or a fraction from 0.001 to 0.999")),
        }
    }

    fn needs(
        &mut self,
        [tags, os, cpus, memory, disk, gpus, image, arch, prefer]: [Option<Given>; 9],
    ) -> Option<NeedsExpr> {
        let [tags, prefer] = [tags, prefer].map(|given| self.setting(given, &Ty::list(Ty::String)));
        let (os, image) = (self.setting(os, &Ty::String), self.setting(image, &Ty::Option(Ty::String.into())));
        let [cpus, memory, disk] = [cpus, memory, disk].map(|amount| self.setting(amount, &Ty::Int));
        let arch = self.setting(arch, &Ty::String);
        let (gpus, gpu_thousandths) = self.gpus(gpus)?;
        Some(NeedsExpr {
            tags: tags?,
            os: os?,
            cpus: cpus?,
            memory: memory?,
            disk: disk?,
            gpus,
            gpu_thousandths,
            image: image?,
            arch: arch?,
            prefer: prefer?,
        })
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
            let result = checker.no_pool(result, expr.span)?;
            Some(checker.export(result))
        });
        let inner = draft.outputs.clone();
        let (like, scope) = (like?, self.scope(BLOCK_LABEL, draft, Owner::Other, place));
        self.keep_pools_here(&scope.args, span);
        let result = self.emit_like(scope, like);
        self.assertions.pass_out(&inner, &self.draft.nodes.last()?.outputs);
        Some(result)
    }

    /// Adds a node that isn't a scope. To be handed off it gets one, which takes its label and waits for its blocks.
    pub fn emit_at(&mut self, mut inner: Node, like: Operand, place: Option<(Place, Span)>) -> Operand {
        let Some((place, span)) = place else { return self.emit_like(inner, like) };
        let (label, blocks) = (std::mem::take(&mut inner.label), std::mem::take(&mut inner.blocks));
        let args: BTreeSet<_> =
            walk::expressions(&mut inner).into_iter().flat_map(|expr| walk::variables(expr)).collect();
        let inputs: BTreeSet<_> = inner.inputs.iter().copied().collect();
        let ports = Ports { args: args.into_iter().collect(), inputs: inputs.into_iter().collect() };
        self.keep_pools_here(&ports.arg_exprs(), span);
        let like = self.outputs(&mut inner.outputs, like);
        let draft = Draft { outputs: inner.outputs.clone(), nodes: vec![inner], ..Draft::default() };
        let body = self.builder.add(draft, &ports, Owner::Other);
        self.emit_like(
            Node { blocks, ..node(&label, Op::Scope { body, place }, ports.arg_exprs(), ports.inputs) },
            like,
        )
    }
}

/// Takes an image that is surely given out of its option, so that it is shown as it was written.
fn with_plain_image(mut needs: NeedsExpr) -> Box<NeedsExpr> {
    needs.image = needs.image.and_then(|image| match image {
        Expr::List(mut given) => given.pop(),
        Expr::Const(given) => given.as_slice().first().cloned().map(Expr::Const),
        optional => Some(optional),
    });
    needs.into()
}
