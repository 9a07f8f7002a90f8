//! Items that hold files, as an `each` or a lambda is given them. See [`offshoot_graph::file::Parcel`].

use super::Checker;
use super::arguments::Given;
use super::expressions::part_named;
use super::operand::Operand;
use super::types::Ty;
use offshoot_graph::file::{FilePlaces, NUMBER_FIELD};
use offshoot_graph::{Expr, Function, Value};

/// Such an item, or a part of it that holds files too.
#[derive(Clone, Debug)]
pub struct Parcel {
    pub ty: Ty,
    /// Of type [`Ty::seen`].
    pub value: Operand,
    /// The stream of all the item's files, which is `Nothing` in a lambda.
    pub files: Operand,
    /// Whether this part has all of them.
    pub is_whole: bool,
}

impl Parcel {
    pub fn whole(ty: &Ty, value: Expr, files: Operand) -> Operand {
        Operand::Parcel(Self { ty: ty.clone(), value: Operand::Value(ty.seen(), value), files, is_whole: true }.into())
    }

    fn expr(&self) -> Expr {
        self.value.clone().split().0.swap_remove(0)
    }

    /// The part that has this type and value.
    pub fn part(&self, ty: &Ty, value: Operand, has_all_files: bool) -> Operand {
        let (ty, files, is_whole) = (ty.clone(), self.files.clone(), self.is_whole && has_all_files);
        if ty.holds_files() { Operand::Parcel(Self { ty, value, files, is_whole }.into()) } else { value }
    }

    pub fn field(&self, name: &str) -> Option<Operand> {
        let value = part_named(self.value.clone(), name).filter(|_| self.ty != Ty::File || name != NUMBER_FIELD)?;
        let Ty::Record(fields) = &self.ty else { return Some(value) };
        let (own, others): (Vec<_>, Vec<_>) = fields.iter().partition(|(own, _)| &**own == name);
        Some(self.part(&own[0].1, value, others.iter().all(|(_, ty)| ty.is_value())))
    }
}

/// The last lambda of a built-in that keeps files: see [`offshoot_treatment::Takes::FilesToKeep`].
pub fn file_places(streams: &[Ty]) -> Option<Expr> {
    let items = || streams.iter().filter_map(|ty| if let Ty::Stream(item) = ty { Some(item) } else { None });
    let places = items().map(|item| FilePlaces::of(&item.lower()).0);
    items().any(|item| item.holds_files()).then(|| Expr::Const(Value::List(places.collect())))
}

impl Checker<'_> {
    /// The files of a part that is one file, or a list or an option of them.
    pub fn files_of(&mut self, parcel: &Parcel) -> Option<Operand> {
        let number = |number| Expr::Const(Value::Int(number));
        let (wire, value) = (parcel.files.symbol().filter(|_| self.context.pure.is_none())?, parcel.expr());
        let number_of = |file| part_named(Operand::Value(Ty::file_header(), file), NUMBER_FIELD)?.split().0.pop();
        let (first, count) = match &parcel.ty {
            Ty::File => (number_of(value)?, number(1)),
            Ty::List(item) | Ty::Option(item) if **item == Ty::File => {
                let first = number_of(Expr::Index(value.clone().into(), number(0).into()))?;
                let is_empty = Expr::Call(Function::IsEmpty, vec![value.clone()]);
                (Expr::If(is_empty.into(), number(0).into(), first.into()), Expr::Call(Function::Len, vec![value]))
            }
            _ => return None,
        };
        if parcel.is_whole {
            return Some(parcel.files.clone());
        }
        let rest = self.labelled_helper("files", "skip", vec![first], vec![wire], Ty::File).symbol()?;
        Some(self.labelled_helper("files", "take", vec![count], vec![rest], Ty::File))
    }

    /// The few calls that take a list or an option which holds files. `None` for any other.
    pub fn call_on_parcel(&mut self, name: &str, arguments: &[Given]) -> Option<Operand> {
        let [only] = arguments else { return None };
        let Operand::Parcel(parcel) = only.operand()? else { return None };
        let call = |ty, function| Operand::Value(ty, Expr::Call(function, vec![parcel.expr()]));
        Some(match (name, &parcel.ty) {
            ("len", Ty::List(_)) => call(Ty::Int, Function::Len),
            ("is_empty", Ty::List(_)) => call(Ty::Bool, Function::IsEmpty),
            ("is_some", Ty::Option(_)) => call(Ty::Bool, Function::IsSome),
            ("is_none", Ty::Option(_)) => call(Ty::Bool, Function::IsNone),
            // A missing file must fail even if only its `data` is read, so it is then picked by its number.
            ("unwrap", Ty::Option(item)) => parcel.part(item, call(item.seen(), Function::Unwrap), false),
            ("items", Ty::List(_)) => self.files_of(parcel)?,
            _ => return None,
        })
    }
}
