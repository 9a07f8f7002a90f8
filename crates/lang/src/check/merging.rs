//! `+` on records and maps. What the right side has takes the place of what the left has by that name.

use super::Checker;
use super::operand::{Operand, convert};
use super::operators::or_else;
use super::types::Ty;
use crate::diagnostics::{Diagnostic, Span};
use offshoot_graph::{BinaryOp, Expr, Function, Value};
use std::collections::BTreeMap;
use std::rc::Rc;

type Typed = (Ty, Expr);

/// A record or a map, which may be optional.
pub fn can_merge(ty: &Ty) -> bool {
    matches!(ty.required(), Ty::Record(_) | Ty::Map(..))
}

fn call(function: Function, argument: Expr) -> Expr {
    Expr::Call(function, vec![argument])
}

/// `list` of what the option holds, or else an empty list.
pub fn if_some(option: Expr, list: impl FnOnce(Expr) -> Expr) -> Expr {
    let (is_some, some) = (call(Function::IsSome, option.clone()), list(call(Function::Unwrap, option)));
    Expr::If(is_some.into(), some.into(), Expr::List(Vec::new()).into())
}

impl Checker<'_> {
    pub fn merge(&mut self, left: Typed, right: Typed, span: Span) -> Option<Operand> {
        if [&left.0, &right.0].iter().any(|ty| matches!(ty.required(), Ty::Map(..))) {
            let title = format!("`+` can't be used on `{}` and `{}`", left.0, right.0);
            let error = Diagnostic::at(span, title).help("a map's keys all have one type, and so do its values");
            return self.merge_maps([left, right]).or_else(|| self.fail(error));
        }
        let mut fields = self.fields_of(left);
        for (name, mut field) in self.fields_of(right) {
            if let (Ty::Option(_), Some(earlier)) = (&field.0, fields.remove(&name)) {
                let title = format!("`{name}` is `{}` on the left and `{}` on the right", earlier.0, field.0);
                let error =
                    Diagnostic::at(span, title).help("the left one stays if the right is `none`, so they must agree");
                field = or_else(field, earlier).or_else(|| self.fail(error))?;
            }
            fields.insert(name, field);
        }
        let (types, values) = fields.into_iter().map(|(name, (ty, value))| ((name, ty), value)).unzip();
        Some(Operand::Value(Ty::record(types), Expr::Record(values)))
    }

    /// So that it is worked out once, however many parts are taken of it.
    fn named(&mut self, (ty, expr): Typed) -> Expr {
        self.define(Operand::Value(ty, expr), "value").split().0.swap_remove(0)
    }

    /// Those of an optional record are all optional.
    fn fields_of(&mut self, (ty, record): Typed) -> BTreeMap<Rc<str>, Typed> {
        let Ty::Record(fields) = ty.required() else { return BTreeMap::new() };
        if let Expr::Record(values) = record {
            return fields.iter().cloned().zip(values).map(|((name, ty), value)| (name, (ty, value))).collect();
        }
        let record = self.named((ty.clone(), record));
        let field = |(place, (name, own)): (u32, &(Rc<str>, Ty))| {
            let (of, record) = (|record: Expr| Expr::Field(record.into(), place), record.clone());
            let typed = match (&ty, own) {
                (Ty::Option(_), Ty::Option(_)) => (own.clone(), if_some(record, of)),
                (Ty::Option(_), _) => (Ty::Option(own.clone().into()), if_some(record, |it| Expr::List(vec![of(it)]))),
                _ => (own.clone(), of(record)),
            };
            (name.clone(), typed)
        };
        (0..).zip(fields.iter()).map(field).collect()
    }

    /// One side may be a record, whose names are then keys.
    fn merge_maps(&mut self, sides: [Typed; 2]) -> Option<Operand> {
        let (mut key, mut value) = (Ty::Never, Ty::Never);
        for (ty, _) in &sides {
            (key, value) = match ty.required() {
                Ty::Map(own_key, own_value) => (key.join(own_key)?, value.join(own_value)?),
                record => {
                    let joined = record.parts().into_iter().try_fold(value, |all, own| all.join(own.required()));
                    (key.join(&Ty::String)?, joined?)
                }
            };
        }
        let [left, right] = sides.map(|side| self.entries_of(side, &value));
        let entries = Expr::Binary(BinaryOp::Add, left?.into(), right?.into());
        Some(Operand::Value(Ty::Map(key.into(), value.into()), call(Function::ToMap, entries)))
    }

    fn entries_of(&mut self, side: Typed, wanted: &Ty) -> Option<Expr> {
        match (&side.0, side.0.required()) {
            (Ty::Map(..), _) => return Some(call(Function::Entries, side.1)),
            (_, Ty::Map(..)) => return Some(if_some(self.named(side), |map| call(Function::Entries, map))),
            _ => {}
        }
        let lists = self.fields_of(side).into_iter().map(|(name, (ty, value))| {
            let entry = |value| Expr::List(vec![Expr::Record(vec![Expr::Const(Value::string(&*name)), value])]);
            if let Ty::Option(_) = ty { Some(if_some(value, entry)) } else { convert(value, &ty, wanted).map(entry) }
        });
        Some(joined(&lists.collect::<Option<Vec<_>>>()?))
    }
}

/// Joins lists by halves, so that many make no deep tree.
fn joined(lists: &[Expr]) -> Expr {
    match lists.split_at(lists.len() / 2) {
        ([], rest) => rest.first().cloned().unwrap_or(Expr::List(Vec::new())),
        (first, second) => Expr::Binary(BinaryOp::Add, joined(first).into(), joined(second).into()),
    }
}
