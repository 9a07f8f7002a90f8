//! Prepares an expression once, to be run for many items.

use super::{Arena, EvalError, Maker, Outcome, View, call, collections, format, operators, pattern};
use crate::{BinaryOp, Expr, Function, Value};
use memchr::memmem::Finder;
use regex::bytes::Regex;

/// An expression whose first variables are known, and whose others are given to each call.
pub struct Lambda {
    body: Node,
    value_bytes_max: usize,
}

impl Lambda {
    pub fn new(expr: &Expr, known: &[Value], value_bytes_max: usize) -> Self {
        Self { body: Node::new(expr, known), value_bytes_max }
    }

    #[inline]
    pub fn call<'a>(&'a self, parameters: &[View<'a>], arena: &'a Arena) -> Result<View<'a>, EvalError> {
        let frame = Frame { parameters, maker: Maker { arena, value_bytes_max: self.value_bytes_max } };
        self.body.run(&frame).map_err(|error| *error)
    }
}

struct Frame<'f, 'a> {
    parameters: &'f [View<'a>],
    maker: Maker<'a>,
}

/// An [`Expr`] with the known variables filled in, and a searcher built for each known needle or pattern.
#[repr(u8)]
enum Node {
    Const(Value),
    Parameter(usize),
    List(Vec<Node>),
    Record(Vec<Node>),
    Field(Box<Node>, usize),
    Index(Box<[Node; 2]>),
    Interpolate(Vec<Node>),
    Not(Box<Node>),
    Negate(Box<Node>),
    Binary(BinaryOp, Box<[Node; 2]>),
    If(Box<[Node; 3]>),
    Call(Function, Vec<Node>),
    Contains(Box<Node>, Box<Finder<'static>>),
    Pattern(Function, Vec<Node>, Box<Regex>),
}

impl Node {
    fn new(expr: &Expr, known: &[Value]) -> Self {
        let one = |expr: &Expr| Self::new(expr, known);
        let all = |exprs: &[Expr]| exprs.iter().map(one).collect::<Vec<_>>();
        match expr {
            Expr::Const(value) => Self::Const(value.clone()),
            Expr::Var(index) => match known.get(*index as usize) {
                Some(value) => Self::Const(value.clone()),
                None => Self::Parameter(*index as usize - known.len()),
            },
            Expr::List(items) => Self::List(all(items)),
            Expr::Record(fields) => Self::Record(all(fields)),
            Expr::Field(record, place) => match one(record) {
                Self::Const(record) => Self::Const(record.as_slice()[*place as usize].clone()),
                record => Self::Field(record.into(), *place as usize),
            },
            Expr::Index(list, index) => Self::Index([one(list), one(index)].into()),
            Expr::Interpolate(parts) => Self::Interpolate(all(parts)),
            Expr::Not(operand) => Self::Not(one(operand).into()),
            Expr::Negate(operand) => Self::Negate(one(operand).into()),
            Expr::Binary(op, left, right) => Self::Binary(*op, [one(left), one(right)].into()),
            Expr::If(condition, then, otherwise) => Self::If([one(condition), one(then), one(otherwise)].into()),
            Expr::Call(function, args) => Self::call(*function, all(args)),
        }
    }

    fn call(function: Function, mut args: Vec<Node>) -> Self {
        let Some(Self::Const(Value::String(second))) = args.get(1) else { return Self::Call(function, args) };
        match function {
            Function::Contains => {
                let finder = Finder::new(second).into_owned();
                Self::Contains(args.swap_remove(0).into(), finder.into())
            }
            // A bad pattern is left to fail when it runs, since its branch may never be taken.
            Function::Matches | Function::Captures | Function::ReplaceMatches => match pattern::compile(second) {
                Ok(regex) => Self::Pattern(function, args, regex.into()),
                Err(_) => Self::Call(function, args),
            },
            _ => Self::Call(function, args),
        }
    }

    /// Leaves are most of a tree, so they are read in place, with no call.
    #[inline(always)]
    fn run<'a>(&'a self, frame: &Frame<'_, 'a>) -> Outcome<View<'a>> {
        match self {
            Self::Parameter(index) => Ok(frame.parameters[*index]),
            Self::Const(value) => Ok(value.into()),
            _ => self.run_branch(frame),
        }
    }

    fn run_branch<'a>(&'a self, frame: &Frame<'_, 'a>) -> Outcome<View<'a>> {
        let maker = frame.maker;
        match self {
            Self::Const(_) | Self::Parameter(_) => unreachable!("`run` reads leaves"),
            Self::List(items) => compound(items, frame, View::List),
            Self::Record(fields) => compound(fields, frame, View::Record),
            Self::Field(record, place) => Ok(record.run(frame)?.items().field(*place)),
            Self::Index(both) => collections::index(both[0].run(frame)?, both[1].run(frame)?.as_int()),
            Self::Interpolate(parts) => interpolate(parts, frame),
            Self::Not(operand) => Ok(View::Bool(!operand.run(frame)?.as_bool())),
            Self::Negate(operand) => operators::negate(operand.run(frame)?),
            Self::Binary(op, both) => match (op, both[0].run(frame)?) {
                (BinaryOp::And, decided @ View::Bool(false)) | (BinaryOp::Or, decided @ View::Bool(true)) => {
                    Ok(decided)
                }
                (_, left) => operators::binary(*op, left, both[1].run(frame)?, maker),
            },
            Self::If(parts) => parts[if parts[0].run(frame)?.as_bool() { 1 } else { 2 }].run(frame),
            Self::Call(function, args) => call::call(*function, &arguments(args, frame)?, maker),
            Self::Contains(whole, finder) => Ok(View::Bool(match whole.run(frame)? {
                View::String(text) => finder.find(text).is_some(),
                list => collections::position(list, View::String(finder.needle())).is_some(),
            })),
            Self::Pattern(function, args, regex) => pattern::call(*function, regex, &arguments(args, frame)?, maker),
        }
    }
}

#[inline(always)]
fn arguments<'a>(args: &'a [Node], frame: &Frame<'_, 'a>) -> Outcome<call::Arguments<'a>> {
    let mut views: call::Arguments = [View::Bool(false); _];
    for (view, arg) in views.iter_mut().zip(args) {
        *view = arg.run(frame)?;
    }
    Ok(views)
}

#[inline(never)]
fn compound<'a>(
    items: &'a [Node],
    frame: &Frame<'_, 'a>,
    wrap: impl Fn(&'a [View<'a>]) -> View<'a>,
) -> Outcome<View<'a>> {
    let view = wrap(frame.maker.arena.alloc_slice_try_fill_iter(items.iter().map(|item| item.run(frame)))?);
    frame.maker.check(view.footprint())?;
    Ok(view)
}

#[inline(never)]
fn interpolate<'a>(parts: &'a [Node], frame: &Frame<'_, 'a>) -> Outcome<View<'a>> {
    let texts = parts.iter().map(|part| format::text(part.run(frame)?, frame.maker));
    frame.maker.concat(frame.maker.arena.alloc_slice_try_fill_iter(texts)?.iter().copied())
}
