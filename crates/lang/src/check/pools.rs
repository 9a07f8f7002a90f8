//! Checks pools that have a name. One goes only from its `let` down into the steps after it, so an engine can always
//! follow a use back to the declaration.

use super::Checker;
use super::operand::Operand;
use super::types::Ty;
use crate::diagnostics::{Diagnostic, Span};
use crate::syntax::ast::{self, ExprKind};
use offshoot_graph::{Expr, NeedsExpr, Place, Value};

pub const USES: &str = "a pool can only follow `on`, or be given to a treatment that takes a `Pool`";

/// Its fields are in the order of their names. Stored runs know them by their places, so a new one sorts last.
fn settings_type() -> Ty {
    let optional = |ty: Ty| Ty::Option(ty.into());
    let texts = ["image", "os", "wanted_arch"].map(|name| (name.into(), optional(Ty::String)));
    let amounts = ["cpus", "disk", "gpus", "wanted_min", "wanted_share"].map(|name| (name.into(), optional(Ty::Int)));
    let rest = [("size".into(), Ty::Int), ("slots".into(), Ty::Int), ("tags".into(), Ty::list(Ty::String))];
    let lists = [("memory".into(), Ty::list(Ty::Int)), ("wanted_tags".into(), Ty::list(Ty::String))];
    Ty::record([&texts[..], &amounts, &rest, &lists, &[("wanted_idle".into(), optional(Ty::Duration))]].concat())
}

impl Checker<'_> {
    /// What a `let` names: a pool, or any expression.
    pub fn bound_value(&mut self, value: &ast::Expr) -> Option<Operand> {
        match &value.kind {
            ExprKind::Call(call) if &*call.name.text == "pool" && self.treatment_named(&call.name).is_none() => {
                self.declare_pool(call)
            }
            _ => self.expr(value),
        }
    }

    fn declare_pool(&mut self, call: &ast::Call) -> Option<Operand> {
        let (needs, size, slots, [min, idle]) = self.pool_settings(call)?;
        let is_enlargeable = super::placement::has_several_sizes(&needs);
        let NeedsExpr { tags, os, cpus, memory, disk, gpus, image, arch, gpu_thousandths, prefer } = needs;
        let [cpus, disk, gpus, os] = [cpus, disk, gpus, os].map(|it| Expr::List(Vec::from_iter(it)));
        let [image, memory] = [image, memory].map(|it| it.unwrap_or(Expr::List(Vec::new())));
        let optional = [cpus, disk, gpus, image, memory, os];
        let settings = optional.into_iter().chain([size, slots, tags.unwrap_or(Expr::List(Vec::new()))]);
        let settings =
            settings.chain([Expr::List(Vec::from_iter(arch)), idle, min, Expr::List(Vec::from_iter(gpu_thousandths))]);
        let settings = settings.chain([prefer.unwrap_or(Expr::List(Vec::new()))]);
        let name = self.builder.symbol(None);
        self.draft.values.push((name, Expr::Const(Value::Int(name.into()))));
        self.enlargeable_pools.extend(is_enlargeable.then_some(name));
        Some(self.pool(name, Expr::Record(settings.collect())))
    }

    pub fn pool_parameter(&mut self) -> Operand {
        let [name, settings] = [(); 2].map(|()| self.builder.symbol(None));
        self.pool(name, Expr::Var(settings))
    }

    fn pool(&mut self, name: crate::emit::Symbol, settings: Expr) -> Operand {
        self.pools.insert(name);
        Operand::Pool([Operand::Value(Ty::Int, Expr::Var(name)), Operand::Value(settings_type(), settings)].into())
    }

    /// The place of `on name`.
    pub fn named_pool(&mut self, name: &ast::Expr) -> Option<Place> {
        if let ExprKind::Name(name) = &name.kind {
            self.offer_words(name, crate::editor::CompletionKind::Callable, &["engine", "pool"]);
        }
        let operand = self.expr(name)?;
        let Operand::Pool(_) = operand else {
            let help = "`on` takes `engine(...)`, `pool(...)`, or the name of a `let workers = pool(...)`";
            return self.fail(self.mismatch(name.span, "`Pool`", &operand).help(help));
        };
        let [named, settings] = <[Expr; 2]>::try_from(operand.split().0).ok()?;
        let [cpus, disk, gpus, image, memory, os, size, slots, tags, arch, idle, min, gpu_thousandths, prefer] =
            std::array::from_fn(|at| Some(Expr::Field(settings.clone().into(), at as u32)));
        let needs = NeedsExpr { tags, os, cpus, memory, disk, gpus, image, arch, gpu_thousandths, prefer }.into();
        Some(Place::Pool { needs, size: size?, slots: slots?, shrinking: [min?, idle?].into(), named: Some(named) })
    }

    /// Refuses a pool as the result of a block or a body.
    pub fn no_pool(&mut self, result: Operand, span: Span) -> Option<Operand> {
        match result.ty().contains(|part| *part == Ty::Pool) {
            true => self.fail(Diagnostic::at(span, "a pool can't be a result").help(USES)),
            false => Some(result),
        }
    }

    /// Refuses a pool among the arguments of a hand-off.
    pub fn keep_pools_here(&mut self, args: &[Expr], place: Span) {
        if args.iter().any(|arg| matches!(arg, Expr::Var(symbol) if self.pools.contains(symbol))) {
            let error = Diagnostic::at(place, "this takes a pool away from the engine that declares it");
            self.report(error.help("leave this `on` out, and hand off only the steps inside that do the work"));
        }
    }
}
