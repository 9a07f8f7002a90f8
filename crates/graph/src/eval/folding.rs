//! Runs a fold whose lambda adds to its result, as `insert(so_far, key, value)` and `so_far + [item]` do, in place.
//!
//! Evaluated as written, each item would copy all that came before it. So the lambda is taken apart into a [`Change`]
//! to the result, and the expressions in it. Those are all evaluated first, in their order, and only then is the
//! result changed. Nothing but the time tells this from the plain way.

use super::{Arena, EvalError, Lambda, View, too_large};
use crate::{BinaryOp, Expr, Function, Value};
use std::cmp::Ordering;
use std::collections::BTreeMap;

/// The fields that lead from the whole result to a part of it.
type Path = Vec<u32>;

/// A lambda over the result so far and an item.
pub struct Folding {
    plain: Lambda,
    change: Change,
    /// The parts that grow, and whether each is a map. With none, `plain` does as well.
    growing: Vec<(Path, bool)>,
    value_bytes_max: usize,
}

enum Change {
    Keep,
    Replace(Reading),
    Choose(Reading, Box<[Change; 2]>),
    Fields(Vec<Change>),
    /// These three follow another change to the same part.
    Append(Box<Change>, Reading),
    Insert(Box<Change>, Reading, Reading),
    Remove(Box<Change>, Reading),
}

/// An expression whose parameters are the item, and then what it reads of the result so far.
struct Reading {
    lambda: Lambda,
    needs: Vec<(Path, Need)>,
}

enum Need {
    Whole,
    Length,
    /// Of a map, only the entry with this key, as a map.
    Entry(Reading),
}

/// A change whose expressions have been evaluated.
enum Edit {
    Replace(Value),
    Append(Value),
    Insert(Value, Value),
    Remove(Value),
}

/// A fold's result so far. A list and a map are kept with their [`View::footprint`].
pub struct Folded(Part);

enum Part {
    Plain(Value),
    Text(Vec<u8>),
    List(Vec<Value>, usize),
    Map(BTreeMap<Key, Value>, usize),
    Record(Vec<Part>),
}

#[derive(PartialEq)]
struct Key(Value);

impl Eq for Key {}

impl Ord for Key {
    fn cmp(&self, other: &Self) -> Ordering {
        View::from(&self.0).compare((&other.0).into())
    }
}

impl PartialOrd for Key {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Folding {
    /// `first` is what the fold begins with.
    pub fn new(expr: &Expr, known: &[Value], first: &Value, value_bytes_max: usize) -> Self {
        let mut planner = Planner { known, value_bytes_max, growing: Vec::new() };
        let change = planner.change(expr, &[], first);
        Self { plain: Lambda::new(expr, known, value_bytes_max), change, growing: planner.growing, value_bytes_max }
    }

    pub fn begin(&self, value: Value) -> Folded {
        Folded(if self.growing.is_empty() { Part::Plain(value) } else { self.part(value, &[]) })
    }

    fn part(&self, value: Value, path: &[u32]) -> Part {
        let footprint = || View::from(&value).footprint();
        match (&value, self.growing.iter().find(|(own, _)| own == path)) {
            (Value::Record(fields), _) => {
                let fields =
                    fields.iter().zip(0..).map(|(field, at)| self.part(field.clone(), &[path, &[at]].concat()));
                Part::Record(fields.collect())
            }
            (_, None) => Part::Plain(value),
            (Value::String(text), _) => Part::Text(text.to_vec()),
            (Value::List(entries), Some((_, true))) => {
                let entries = entries.iter().map(Value::as_slice);
                Part::Map(entries.map(|entry| (Key(entry[0].clone()), entry[1].clone())).collect(), footprint())
            }
            (Value::List(items), _) => Part::List(items.to_vec(), footprint()),
            _ => unreachable!("only text, a list or a map grows"),
        }
    }

    /// The lambda and the result so far, if nothing grows. Calls can then be chained without a copy between them.
    pub fn as_plain<'f>(&'f self, so_far: &'f mut Folded) -> Option<(&'f Lambda, &'f mut Value)> {
        if let Part::Plain(value) = &mut so_far.0 { Some((&self.plain, value)) } else { None }
    }

    /// Leaves `so_far` as it was if the lambda fails.
    #[inline]
    pub fn add(&self, so_far: &mut Folded, item: View<'_>, arena: &Arena) -> Result<(), EvalError> {
        match &mut so_far.0 {
            Part::Plain(value) => *value = self.plain.call(&[(&*value).into(), item], arena)?.to_value(),
            _ => self.add_in_place(so_far, item, arena)?,
        }
        Ok(())
    }

    fn add_in_place(&self, so_far: &mut Folded, item: View<'_>, arena: &Arena) -> Result<(), EvalError> {
        let mut edits = Vec::new();
        self.change.evaluate(&so_far.0, item, arena, &mut Vec::new(), &mut edits)?;
        for (path, edit) in edits {
            let part = path.iter().fold(&mut so_far.0, |part, &at| match part {
                Part::Record(fields) => &mut fields[at as usize],
                _ => unreachable!("only a record has fields"),
            });
            match edit {
                Edit::Replace(value) => *part = self.part(value, &path),
                edit => part.edit(edit),
            }
        }
        if so_far.footprint() <= self.value_bytes_max { Ok(()) } else { Err(*too_large(self.value_bytes_max)) }
    }
}

impl Folded {
    pub fn to_value(&self) -> Value {
        self.0.to_value()
    }

    /// The same as [`View::footprint`] of its value, without going through what has grown.
    pub fn footprint(&self) -> usize {
        self.0.footprint()
    }
}

fn entry_footprint(key: &Value, value: &Value) -> usize {
    View::ITEM_BYTES + View::from(key).footprint_as_item() + View::from(value).footprint_as_item()
}

impl Part {
    fn footprint(&self) -> usize {
        match self {
            Self::Plain(value) => View::from(value).footprint(),
            Self::Text(text) => text.len(),
            Self::List(_, bytes) | Self::Map(_, bytes) => *bytes,
            Self::Record(fields) => fields.iter().map(|field| View::ITEM_BYTES + field.footprint()).sum(),
        }
    }

    fn to_value(&self) -> Value {
        match self {
            Self::Map(entries, _) => Value::List(
                entries.iter().map(|(key, value)| Value::List([key.0.clone(), value.clone()].into())).collect(),
            ),
            Self::Plain(value) => value.clone(),
            Self::Record(fields) => Value::Record(fields.iter().map(Self::to_value).collect()),
            _ => self.view(&Arena::new()).to_value(),
        }
    }

    fn view<'a>(&'a self, arena: &'a Arena) -> View<'a> {
        match self {
            Self::Plain(value) => value.into(),
            Self::Text(text) => View::String(text),
            Self::List(items, _) => View::Growing(items),
            Self::Map(entries, _) => View::List(arena.alloc_slice_fill_iter(entries.iter().map(|e| entry(e, arena)))),
            Self::Record(fields) => View::Record(arena.alloc_slice_fill_iter(fields.iter().map(|f| f.view(arena)))),
        }
    }

    fn find(&self, path: &[u32]) -> &Self {
        match (self, path) {
            (Self::Record(fields), [at, rest @ ..]) => fields[*at as usize].find(rest),
            _ => self,
        }
    }

    fn edit(&mut self, edit: Edit) {
        match (self, edit) {
            (Self::Text(text), Edit::Append(more)) => text.extend_from_slice(more.as_bytes()),
            (Self::List(items, bytes), Edit::Append(more)) => {
                *bytes += View::from(&more).footprint();
                items.extend_from_slice(more.as_slice());
            }
            (Self::Map(entries, bytes), Edit::Insert(key, value)) => {
                *bytes += entry_footprint(&key, &value);
                *bytes -= entries.insert(Key(key.clone()), value).map_or(0, |old| entry_footprint(&key, &old));
            }
            (Self::Map(entries, bytes), Edit::Remove(key)) => {
                *bytes -= entries.remove_entry(&Key(key)).map_or(0, |(key, old)| entry_footprint(&key.0, &old));
            }
            _ => unreachable!("a part grows in the one way that its type has"),
        }
    }
}

fn entry<'a>((key, value): (&'a Key, &'a Value), arena: &'a Arena) -> View<'a> {
    View::List(arena.alloc([(&key.0).into(), value.into()]))
}

impl Reading {
    fn view<'a>(&'a self, so_far: &'a Part, item: View<'a>, arena: &'a Arena) -> Result<View<'a>, EvalError> {
        let parameters = arena.alloc_slice_fill_copy(1 + self.needs.len(), item);
        for (parameter, (path, need)) in parameters[1..].iter_mut().zip(&self.needs) {
            let part = so_far.find(path);
            *parameter = match (need, part) {
                (Need::Length, Part::Map(entries, _)) => View::Int(entries.len() as i64),
                (Need::Length, _) => View::Int(super::collections::length(part.view(arena)) as i64),
                // If the key fails here, it does so again where it stands, if that is reached.
                (Need::Entry(key), Part::Map(entries, _)) => {
                    let found = key.value(so_far, item, arena).ok().and_then(|key| entries.get_key_value(&Key(key)));
                    View::List(arena.alloc_slice_copy(found.map(|found| entry(found, arena)).as_slice()))
                }
                (Need::Whole | Need::Entry(_), _) => part.view(arena),
            };
        }
        self.lambda.call(parameters, arena)
    }

    fn value(&self, so_far: &Part, item: View<'_>, arena: &Arena) -> Result<Value, EvalError> {
        self.view(so_far, item, arena).map(View::to_value)
    }
}

impl Change {
    fn evaluate(
        &self,
        so_far: &Part,
        item: View<'_>,
        arena: &Arena,
        path: &mut Path,
        edits: &mut Vec<(Path, Edit)>,
    ) -> Result<(), EvalError> {
        let value = |reading: &Reading| reading.value(so_far, item, arena);
        if let Self::Append(before, _) | Self::Insert(before, ..) | Self::Remove(before, _) = self {
            before.evaluate(so_far, item, arena, path, edits)?;
        }
        let edit = match self {
            Self::Keep => return Ok(()),
            Self::Choose(condition, branches) => {
                let branch = &branches[usize::from(!condition.view(so_far, item, arena)?.as_bool())];
                return branch.evaluate(so_far, item, arena, path, edits);
            }
            Self::Fields(fields) => {
                return fields.iter().zip(0..).try_for_each(|(field, at)| {
                    path.push(at);
                    field.evaluate(so_far, item, arena, path, edits).map(|()| _ = path.pop())
                });
            }
            Self::Replace(new) => Edit::Replace(value(new)?),
            Self::Append(_, more) => Edit::Append(value(more)?),
            Self::Insert(_, key, new) => Edit::Insert(value(key)?, value(new)?),
            Self::Remove(_, key) => Edit::Remove(value(key)?),
        };
        edits.push((path.clone(), edit));
        Ok(())
    }
}

struct Planner<'k> {
    known: &'k [Value],
    value_bytes_max: usize,
    growing: Vec<(Path, bool)>,
}

impl Planner<'_> {
    /// The part of the result so far that `expr` is, if it is one.
    fn path_of(&self, expr: &Expr) -> Option<Path> {
        match expr {
            Expr::Var(index) => (*index as usize == self.known.len()).then(Vec::new),
            Expr::Field(record, at) => self.path_of(record).map(|path| [&path[..], &[*at]].concat()),
            _ => None,
        }
    }

    /// Whether `expr` is made from the part at `path` by changes that can be done in place. `like` has that part's type.
    fn builds_on(&self, expr: &Expr, path: &[u32], like: &Value) -> bool {
        let is_text = matches!(like, Value::String(_));
        match expr {
            Expr::Call(Function::Insert | Function::Remove, args) => self.builds_on(&args[0], path, like),
            Expr::Binary(BinaryOp::Add, left, _) if is_text || matches!(like, Value::List(_)) => {
                self.builds_on(left, path, like)
            }
            Expr::Interpolate(parts) if is_text => parts.first().is_some_and(|first| self.builds_on(first, path, like)),
            Expr::If(_, a, b) => self.builds_on(a, path, like) || self.builds_on(b, path, like),
            _ => self.path_of(expr).is_some_and(|own| own == path),
        }
    }

    fn change(&mut self, expr: &Expr, path: &[u32], like: &Value) -> Change {
        let builds_on = self.builds_on(expr, path, like);
        let before = |planner: &mut Self, expr: &Expr, is_map: bool| {
            planner.growing.push((path.to_vec(), is_map));
            Box::new(planner.change(expr, path, like))
        };
        match expr {
            Expr::If(condition, a, b) => {
                Change::Choose(self.reading(condition), [a, b].map(|branch| self.change(branch, path, like)).into())
            }
            Expr::Record(fields) => {
                let parts = fields.iter().zip(like.as_slice()).zip(0..);
                Change::Fields(
                    parts.map(|((field, like), at)| self.change(field, &[path, &[at]].concat(), like)).collect(),
                )
            }
            Expr::Call(Function::Insert, args) if builds_on => {
                Change::Insert(before(self, &args[0], true), self.reading(&args[1]), self.reading(&args[2]))
            }
            Expr::Call(Function::Remove, args) if builds_on => {
                Change::Remove(before(self, &args[0], true), self.reading(&args[1]))
            }
            Expr::Binary(_, left, right) if builds_on => Change::Append(before(self, left, false), self.reading(right)),
            Expr::Interpolate(parts) if builds_on => {
                Change::Append(before(self, &parts[0], false), self.reading(&Expr::Interpolate(parts[1..].into())))
            }
            _ if builds_on => Change::Keep,
            _ => Change::Replace(self.reading(expr)),
        }
    }

    fn reading(&self, expr: &Expr) -> Reading {
        let (mut expr, mut needs) = (expr.clone(), Vec::new());
        self.take_needs(&mut expr, &mut needs);
        Reading { lambda: Lambda::new(&expr, self.known, self.value_bytes_max), needs }
    }

    /// Puts a parameter in place of each use of the result so far.
    fn take_needs(&self, expr: &mut Expr, needs: &mut Vec<(Path, Need)>) {
        let item = self.known.len() as u32;
        let mut parameter = |path, need| {
            needs.push((path, need));
            Expr::Var(item + needs.len() as u32)
        };
        if let Some(path) = self.path_of(expr) {
            return *expr = parameter(path, Need::Whole);
        }
        let first_path =
            if let Expr::Call(_, args) = expr { args.first().and_then(|it| self.path_of(it)) } else { None };
        match (&mut *expr, first_path) {
            (Expr::Var(index), _) => *index = item.min(*index),
            (Expr::Call(Function::Len, _), Some(path)) => *expr = parameter(path, Need::Length),
            (Expr::Call(Function::IsEmpty, _), Some(path)) => {
                let (length, zero) = (parameter(path, Need::Length), Expr::Const(Value::Int(0)));
                *expr = Expr::Binary(BinaryOp::Equal, length.into(), zero.into());
            }
            // A key that looks something up itself would be planned twice at each level.
            (Expr::Call(Function::Get | Function::Has, args), Some(path)) if !self.looks_up(&args[1]) => {
                args[0] = parameter(path, Need::Entry(self.reading(&args[1])));
                self.take_needs(&mut args[1], needs);
            }
            _ => expr.children_mut().into_iter().for_each(|child| self.take_needs(child, needs)),
        }
    }

    fn looks_up(&self, expr: &Expr) -> bool {
        matches!(expr, Expr::Call(Function::Get | Function::Has, args) if self.path_of(&args[0]).is_some())
            || expr.children().into_iter().any(|child| self.looks_up(child))
    }
}
