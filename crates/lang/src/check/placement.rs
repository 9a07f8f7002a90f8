//! Checks `on`, and the place that follows it.

use super::Checker;
use super::arguments::{Given, Piped, Source};
use super::control::BLOCK_LABEL;
use super::drafts::node;
use super::operand::Operand;
use super::types::Ty;
use crate::diagnostics::{Diagnostic, Span};
use crate::emit::{Draft, Owner, Ports, runs_once, walk};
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
        let (enlarging, earlier) = (found.clone().filter(|it| self.has_larger_memory(it)), self.draft.nodes.len());
        let result = self.stage(moved, Piped { place: found.map(|found| (found, place.span)), ..piped });
        let bodies = self.draft.nodes.iter().skip(earlier).filter_map(|node| match &node.op {
            Op::Scope { body, place: own } if enlarging.as_ref() == Some(own) => Some((*body, place.span)),
            _ => None,
        });
        self.enlargeable.extend(bodies);
        result
    }

    /// Whether its `memory` is known to have several sizes.
    fn has_larger_memory(&self, place: &Place) -> bool {
        match place {
            Place::Pool { named: Some(Expr::Var(name)), .. } => self.enlargeable_pools.contains(name),
            Place::Engine(needs) | Place::Pool { needs, .. } => has_several_sizes(needs),
            Place::Here | Place::Root | Place::Deferred => false,
        }
    }

    /// Once every graph is closed. The engine refuses those whose sizes are known only when the program runs.
    pub fn reject_enlarging_once(&mut self) {
        for (body, span) in std::mem::take(&mut self.enlargeable) {
            if self.builder.reaches(body, runs_once) {
                let title = "with several sizes in `memory`, this can't hold a `once` or `live` command";
                let help = "to move to a larger engine it would have to start again: give it one size";
                self.report(Diagnostic::at(span, title).help(help));
            }
        }
    }

    /// One size or several, as a list.
    fn memory(&mut self, given: Option<Given>) -> Option<Option<Expr>> {
        let Some(mut given) = given else { return Some(None) };
        let span = given.span;
        self.check_arguments(std::slice::from_mut(&mut given));
        if !matches!(&given.source, Source::Known(Some(operand)) if matches!(operand.ty(), Ty::List(_))) {
            return Some(self.setting(Some(given), &Ty::Int)?.map(|size| Expr::List(vec![size])));
        }
        let list = self.setting(Some(given), &Ty::list(Ty::Int))??;
        let Some(sizes) = written_sizes(&list) else { return Some(Some(list)) };
        let known = Vec::from_iter(sizes.iter().flatten());
        if !(1..=NeedsExpr::MEMORY_SIZES_MAX).contains(&sizes.len()) {
            return self
                .fail(Diagnostic::at(span, format!("`memory` takes 1 to {} sizes", NeedsExpr::MEMORY_SIZES_MAX)));
        } else if sizes.len() > 1 && !(known.is_sorted_by(|one, next| one < next) && known.iter().all(|&&it| it > 0)) {
            let error =
                Diagnostic::at(span, "each size in `memory` must be above 0, and larger than the one before it");
            return self.fail(error.help("as in `memory: [4GiB, 16GiB]`"));
        }
        Some(Some(list))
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
            return Some(Place::Engine(as_written(self.needs(needs)?)));
        }
        if !self.context.in_each {
            let help = "other steps share a pool by its name: `let workers = pool(...)`, and then `on workers`";
            return self.fail(Diagnostic::at(call.name.span, "`on pool` works only inside `each`").help(help));
        }
        let (needs, size, slots, shrinking) = self.pool_settings(call)?;
        Some(Place::Pool { needs: as_written(needs), size, slots, shrinking: shrinking.into(), named: None })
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
        let (cpus, memory, disk) = (self.setting(cpus, &Ty::Int), self.memory(memory), self.setting(disk, &Ty::Int));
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

/// Unless their number is known only when the program runs. So may any of them be.
fn written_sizes(list: &Expr) -> Option<Vec<Option<i64>>> {
    let known = |size: &Expr| if let Expr::Const(size) = size { Some(size.as_int()) } else { None };
    match list {
        Expr::List(sizes) => Some(sizes.iter().map(known).collect()),
        Expr::Const(Value::List(sizes)) => Some(sizes.iter().map(|size| Some(size.as_int())).collect()),
        _ => None,
    }
}

pub fn has_several_sizes(needs: &NeedsExpr) -> bool {
    needs.memory.as_ref().and_then(written_sizes).is_some_and(|sizes| sizes.len() > 1)
}

/// Takes an image that is surely given out of its option, and a single size out of its list.
fn as_written(mut needs: NeedsExpr) -> Box<NeedsExpr> {
    needs.memory = needs.memory.and_then(|memory| match memory {
        Expr::List(mut sizes) if sizes.len() == 1 => sizes.pop(),
        sizes => Some(sizes),
    });
    needs.image = needs.image.and_then(|image| match image {
        Expr::List(mut given) => given.pop(),
        Expr::Const(given) => given.as_slice().first().cloned().map(Expr::Const),
        optional => Some(optional),
    });
    needs.into()
}
