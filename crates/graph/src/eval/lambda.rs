//! Prepares an expression once, to be run for many items.

use super::shared_pattern::SharedPattern;
use super::{Arena, Buffer, EvalError, Maker, Outcome, Slot, View, call, collections, format, operators};
use crate::{BinaryOp, Expr, Function, Value};
use memchr::memmem::Finder;
use std::cell::Cell;
use std::sync::Arc;

/// An expression whose first variables are known, and whose others are given to each call.
pub struct Lambda {
    body: Node,
    repeat_count: usize,
    value_bytes_max: usize,
}

impl Lambda {
    pub fn new(expr: &Expr, known: &[Value], value_bytes_max: usize) -> Self {
        let repeats = repeated_calls(expr);
        Self { body: Node::new(expr, known, &repeats, value_bytes_max), repeat_count: repeats.len(), value_bytes_max }
    }

    #[inline(always)]
    pub fn call<'a>(&'a self, parameters: &[View<'a>], arena: &'a Arena) -> Result<View<'a>, EvalError> {
        let repeats = if self.repeat_count == 0 { &[][..] } else { arena.alloc_slice_fill_default(self.repeat_count) };
        let frame = Frame { parameters, repeats, maker: Maker { arena, value_bytes_max: self.value_bytes_max } };
        self.body.view(&frame).map_err(|error| *error)
    }
}

/// A lambda's `let`s are written out wherever they are used, but each must take its time and memory only once.
fn repeated_calls(expr: &Expr) -> Vec<&Expr> {
    /// Each call is compared with those before it.
    const CALLS_MAX: usize = 256;
    let (mut calls, mut pending) = (Vec::<(&Expr, bool)>::new(), vec![expr]);
    while let Some(expr) = pending.pop() {
        if let Expr::Call(..) = expr {
            if let Some((_, is_repeated)) = calls.iter_mut().find(|(known, _)| *known == expr) {
                *is_repeated = true;
                continue;
            }
            calls.extend((calls.len() < CALLS_MAX).then_some((expr, false)));
        }
        pending.extend(expr.children());
    }
    calls.into_iter().filter_map(|(call, is_repeated)| is_repeated.then_some(call)).collect()
}

struct Frame<'f, 'a> {
    /// The result of each repeated call, once it has been needed.
    repeats: &'f [Cell<Option<View<'a>>>],
    parameters: &'f [View<'a>],
    maker: Maker<'a>,
}

/// An [`Expr`] with the known variables filled in, and a searcher built for each known needle or pattern.
#[repr(u8)]
enum Node {
    Const(Value),
    Parameter(usize),
    ParameterField(usize, usize),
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
    Pattern(Function, Vec<Node>, Arc<SharedPattern>),
    /// With its place in [`Frame::repeats`].
    Repeated(usize, Box<Node>),
}

impl Node {
    fn new(expr: &Expr, known: &[Value], repeats: &[&Expr], value_bytes_max: usize) -> Self {
        let one = |expr: &Expr| Self::new(expr, known, repeats, value_bytes_max);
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
                Self::Parameter(index) => Self::ParameterField(index, *place as usize),
                record => Self::Field(record.into(), *place as usize),
            },
            Expr::Index(list, index) => Self::Index([one(list), one(index)].into()),
            Expr::Interpolate(parts) => Self::Interpolate(all(parts)),
            Expr::Not(operand) => Self::Not(one(operand).into()),
            Expr::Negate(operand) => Self::Negate(one(operand).into()),
            Expr::Binary(op, left, right) => Self::Binary(*op, [one(left), one(right)].into()),
            Expr::If(condition, then, otherwise) => Self::If([one(condition), one(then), one(otherwise)].into()),
            Expr::Call(function, args) => {
                let mut nodes = all(args);
                // A pattern that is the same for every call is compiled once, however it is put together.
                if let (Function::Matches | Function::Captures | Function::ReplaceMatches, [_, pattern, ..]) =
                    (function, &args[..])
                    && !pattern.has_variable_from(known.len())
                    && let Ok(text) = super::eval(pattern, known, value_bytes_max)
                {
                    nodes[1] = Self::Const(text);
                }
                match (Self::call(*function, nodes, value_bytes_max), repeats.iter().position(|it| *it == expr)) {
                    (call, Some(place)) => Self::Repeated(place, call.into()),
                    (call, None) => call,
                }
            }
        }
    }

    fn call(function: Function, mut args: Vec<Node>, value_bytes_max: usize) -> Self {
        let Some(Self::Const(Value::String(second))) = args.get(1) else { return Self::Call(function, args) };
        match function {
            Function::Contains => {
                let finder = Finder::new(second).into_owned();
                Self::Contains(args.swap_remove(0).into(), finder.into())
            }
            Function::Matches | Function::Captures | Function::ReplaceMatches => {
                let pattern = SharedPattern::of(second);
                // A bad pattern is left to fail when it runs, since its branch may never be taken.
                _ = pattern.with(value_bytes_max, |_| Ok(()));
                Self::Pattern(function, args, pattern)
            }
            _ => Self::Call(function, args),
        }
    }

    /// Gives a view that already exists, or else one that it writes to `slot`. Copying a view that has just been written
    /// stalls the processor for longer than most nodes take, so views are passed by reference. Leaves are most of a
    /// tree, and are read with no call.
    #[inline(always)]
    fn run<'s, 'a>(&'a self, frame: &Frame<'s, 'a>, slot: &'s mut Slot<'a>) -> Outcome<&'s View<'a>> {
        match self {
            Self::Parameter(index) => Ok(&frame.parameters[*index]),
            Self::Const(value) => Ok(slot.write(value.into())),
            Self::ParameterField(index, place) => Ok(part(&frame.parameters[*index], *place, slot)),
            _ => self.run_branch(frame, slot),
        }
    }

    #[inline(always)]
    fn view<'a>(&'a self, frame: &Frame<'_, 'a>) -> Outcome<View<'a>> {
        self.run(frame, &mut Slot::uninit()).copied()
    }

    #[inline(always)]
    fn test<'a>(&'a self, frame: &Frame<'_, 'a>) -> Outcome<bool> {
        Ok(self.run(frame, &mut Slot::uninit())?.as_bool())
    }

    fn run_branch<'s, 'a>(&'a self, frame: &Frame<'s, 'a>, slot: &'s mut Slot<'a>) -> Outcome<&'s View<'a>> {
        let (maker, [first, second]) = (frame.maker, &mut [Slot::uninit(); 2]);
        Ok(match self {
            Self::Const(_) | Self::Parameter(_) | Self::ParameterField(..) => unreachable!("`run` reads leaves"),
            Self::List(items) => slot.write(View::List(compound(items, frame)?)),
            Self::Record(fields) => slot.write(View::Record(compound(fields, frame)?)),
            Self::Field(record, place) => part(record.run(frame, first)?, *place, slot),
            Self::Index(both) => {
                let list = both[0].run(frame, first)?;
                part(list, collections::place(list, both[1].run(frame, second)?.as_int())?, slot)
            }
            Self::Interpolate(parts) => slot.write(View::String(interpolate(parts, frame)?)),
            Self::Not(operand) => slot.write(View::Bool(!operand.test(frame)?)),
            Self::Negate(operand) => slot.write(operators::negate(operand.view(frame)?)?),
            Self::Binary(BinaryOp::And, both) => slot.write(View::Bool(both[0].test(frame)? && both[1].test(frame)?)),
            Self::Binary(BinaryOp::Or, both) => slot.write(View::Bool(both[0].test(frame)? || both[1].test(frame)?)),
            Self::Binary(op, both) => {
                operators::binary(*op, both[0].run(frame, first)?, both[1].run(frame, second)?, maker, slot)?
            }
            Self::If(parts) => parts[if parts[0].test(frame)? { 1 } else { 2 }].run(frame, slot)?,
            Self::Call(function, args) => {
                slot.write(with_arguments(args, frame, |args| call::call(*function, args, maker))?)
            }
            Self::Repeated(place, call) => {
                let result = frame.repeats[*place].get().map_or_else(|| call.view(frame), Ok)?;
                frame.repeats[*place].set(Some(result));
                slot.write(result)
            }
            Self::Contains(whole, finder) => slot.write(View::Bool(match whole.run(frame, first)? {
                View::String(text) => finder.find(text).is_some(),
                list => collections::position(*list, View::String(finder.needle())).is_some(),
            })),
            Self::Pattern(function, args, pattern) => slot.write(with_arguments(args, frame, |args| {
                pattern.with(maker.value_bytes_max, |it| it.call(*function, args, maker))
            })?),
        })
    }
}

#[inline(always)]
fn part<'s, 'a>(whole: &View<'a>, place: usize, slot: &'s mut Slot<'a>) -> &'s View<'a> {
    match *whole {
        View::Record(items) | View::List(items) => &items[place],
        _ => slot.write(whole.items().field(place)),
    }
}

#[inline(never)]
fn with_arguments<'a>(
    args: &'a [Node],
    frame: &Frame<'_, 'a>,
    call: impl FnOnce(call::Arguments<'_, 'a>) -> Outcome<View<'a>>,
) -> Outcome<View<'a>> {
    let (mut views, mut slots): (call::Arguments, _) = ([&View::Bool(false); _], [Slot::uninit(); call::ARGUMENTS_MAX]);
    for ((view, slot), arg) in views.iter_mut().zip(&mut slots).zip(args) {
        *view = arg.run(frame, slot)?;
    }
    frame.maker.check_total()?;
    call(views)
}

#[inline(never)]
fn compound<'a>(items: &'a [Node], frame: &Frame<'_, 'a>) -> Outcome<&'a [View<'a>]> {
    let items = frame.maker.arena.alloc_slice_try_fill_iter(items.iter().map(|item| item.view(frame)))?;
    frame.maker.check(items.iter().map(|item| item.footprint_as_item()).sum())?;
    Ok(items)
}

#[inline(never)]
fn interpolate<'a>(parts: &'a [Node], frame: &Frame<'_, 'a>) -> Outcome<&'a [u8]> {
    const TEXT_BYTES_USUAL: usize = 256;
    let mut buffer = Buffer::with_capacity_in(TEXT_BYTES_USUAL, frame.maker.arena);
    for part in parts {
        format::append(part.run(frame, &mut Slot::uninit())?, &mut buffer, frame.maker)?;
    }
    Ok(buffer.into_bump_slice())
}
