//! What an expression stands for while the program is compiled, and the conversions between types.

use super::Checker;
use super::parcels::Parcel;
use super::types::{Fields, Ty};
use crate::diagnostics::{Diagnostic, Span};
use crate::emit::Symbol;
use offshoot_graph::{Expr, Function, Value};
use offshoot_treatment::Hidden;
use std::rc::Rc;

/// Values and streams are its *leaves*. Everything else exists only at compile time.
#[derive(Clone, Debug)]
pub enum Operand {
    /// A block, if the expression uses any.
    Value(Ty, Expr),
    /// With the type of its items.
    Stream(Ty, Symbol),
    /// The header, and then the body, which is `Nothing` in a lambda.
    File(Box<[Operand; 2]>),
    Parcel(Box<Parcel>),
    /// The variable that it is known by, and then a record of its settings.
    Pool(Box<[Operand; 2]>),
    Bundle(Vec<(Rc<str>, Operand)>),
    /// A list of streams, with the type of their items.
    Streams(Ty, Vec<Operand>),
    Nothing,
}

impl Operand {
    pub fn ty(&self) -> Ty {
        match self {
            Self::Value(ty, _) => ty.clone(),
            Self::Stream(item, _) => Ty::stream(item.clone()),
            Self::File(_) => Ty::File,
            Self::Parcel(parcel) => parcel.ty.clone(),
            Self::Pool(_) => Ty::Pool,
            Self::Bundle(parts) => Ty::Bundle(parts.iter().map(|(name, part)| (name.clone(), part.ty())).collect()),
            Self::Streams(item, _) => Ty::list(Ty::stream(item.clone())),
            Self::Nothing => Ty::Nothing,
        }
    }

    /// What a bundle gives where one thing is wanted.
    pub fn first_part(self) -> Self {
        match self {
            Self::Bundle(mut parts) => parts.swap_remove(0).1.first_part(),
            _ => self,
        }
    }

    pub fn map_leaves(self, change: &mut impl FnMut(Self) -> Self) -> Self {
        match self {
            Self::Value(..) | Self::Stream(..) => change(self),
            Self::File(parts) => Self::File(parts.map(|part| part.map_leaves(change)).into()),
            Self::Parcel(parcel) => {
                let (value, files) = (parcel.value.map_leaves(change), parcel.files.map_leaves(change));
                Self::Parcel(Parcel { value, files, ..*parcel }.into())
            }
            Self::Pool(parts) => Self::Pool(parts.map(|part| part.map_leaves(change)).into()),
            Self::Bundle(parts) => {
                Self::Bundle(parts.into_iter().map(|(n, part)| (n, part.map_leaves(change))).collect())
            }
            Self::Streams(item, streams) => Self::Streams(item, streams.into_iter().map(change).collect()),
            Self::Nothing => self,
        }
    }

    /// Its values and its streams, as a call passes them.
    pub fn split(self) -> (Vec<Expr>, Vec<Symbol>) {
        let (mut values, mut streams) = (Vec::new(), Vec::new());
        self.map_leaves(&mut |leaf| {
            match leaf {
                Self::Value(_, expr) => values.push(expr),
                _ => streams.extend(leaf.symbol()),
            }
            Self::Nothing
        });
        (values, streams)
    }

    /// A stream's wire, or the variable or block that is all of a value.
    pub fn symbol(&self) -> Option<Symbol> {
        match self {
            Self::Stream(_, symbol) | Self::Value(_, Expr::Var(symbol)) => Some(*symbol),
            _ => None,
        }
    }

    /// How long each of its lists of streams is.
    pub fn lengths(&self) -> Vec<usize> {
        match self {
            Self::Streams(_, streams) => vec![streams.len()],
            Self::Bundle(parts) => parts.iter().flat_map(|(_, part)| part.lengths()).collect(),
            _ => Vec::new(),
        }
    }
}

impl Checker<'_> {
    /// Converts to `wanted`, or reports at `span` why it can't be.
    pub fn coerce(&mut self, operand: Operand, wanted: &Ty, span: Span) -> Option<Operand> {
        self.try_coerce(operand, wanted, span).map_err(|error| self.report(*error)).ok()
    }

    pub fn try_coerce(&mut self, operand: Operand, wanted: &Ty, span: Span) -> Result<Operand, Box<Diagnostic>> {
        self.convert(operand.clone(), wanted).ok_or_else(|| {
            if matches!(operand, Operand::Parcel(_)) && operand.ty() == *wanted {
                return file_held(span, format!("a `{wanted}` can't be used as a value")).into();
            }
            let part = other_part(&operand, wanted);
            let found = if matches!(wanted, Ty::Bundle(_)) { operand } else { operand.first_part() };
            let help = part.or_else(|| bridge(&found.ty(), wanted));
            self.mismatch(span, &format!("`{wanted}`"), &found).maybe_help(help).into()
        })
    }

    pub fn mismatch(&self, span: Span, wanted: &str, found: &Operand) -> Diagnostic {
        Diagnostic::at(span, "mismatched types").label(format!("expected {wanted}, found {}", self.describe(found)))
    }

    pub fn describe(&self, operand: &Operand) -> String {
        match operand {
            Operand::Value(ty, expr) if !self.builder.blocks_in(expr).is_empty() => format!("`Block<{ty}>`"),
            Operand::Nothing => "no result".into(),
            _ => format!("`{}`", operand.ty()),
        }
    }

    /// The result has exactly the leaves of `wanted`.
    fn convert(&mut self, operand: Operand, wanted: &Ty) -> Option<Operand> {
        Some(match (operand, wanted) {
            (Operand::Bundle(parts), Ty::Bundle(wanted)) => {
                let converted = wanted.iter().map(|(name, ty)| {
                    let (_, part) = parts.iter().find(|part| part.0 == *name)?;
                    Some((name.clone(), self.convert(part.clone(), ty)?))
                });
                Operand::Bundle(converted.collect::<Option<_>>()?)
            }
            (bundle @ Operand::Bundle(_), _) => self.convert(bundle.first_part(), wanted)?,
            (Operand::Stream(item, wire), Ty::Stream(own)) if Ty::stream(item.clone()).fits(wanted) => {
                Operand::Stream((**own).clone(), wire)
            }
            (Operand::Streams(_, streams), Ty::List(stream)) if wanted.is_stream_list() => {
                let streams = streams.into_iter().map(|own| self.convert(own, stream)).collect::<Option<_>>()?;
                Operand::Streams(stream.parts()[0].clone(), streams)
            }
            (Operand::Value(_, Expr::List(items)), Ty::List(stream)) if wanted.is_stream_list() && items.is_empty() => {
                Operand::Streams(stream.parts()[0].clone(), Vec::new())
            }
            (Operand::Value(Ty::Never, never), Ty::Stream(_) | Ty::Bundle(_)) => {
                let like = self.new_parameter(wanted, &mut std::iter::empty());
                self.failed_like(&never, like)
            }
            (Operand::Value(ty, expr), _) if wanted.is_value() => {
                Operand::Value(wanted.clone(), convert(expr, &ty, wanted)?)
            }
            (Operand::Parcel(parcel), Ty::File) if parcel.ty == Ty::File => {
                Operand::File([parcel.value.clone(), self.files_of(&parcel).unwrap_or(Operand::Nothing)].into())
            }
            (Operand::Parcel(parcel), Ty::Stream(item)) if **item == Ty::File => self.files_of(&parcel)?,
            (file @ Operand::File(_), Ty::File) => file,
            (Operand::File(parts), _) if matches!(parts[1], Operand::Nothing) => return None,
            (Operand::File(parts), Ty::Stream(item)) if **item == Ty::File => match *parts {
                [_, whole @ Operand::Stream(Ty::File, _)] => whole,
                [header, body] => self.helper(Hidden::Refile.name(), header.split().0, body.split().1, Ty::File),
            },
            (pool @ Operand::Pool(_), Ty::Pool) => pool,
            (Operand::Nothing, Ty::Nothing) => Operand::Nothing,
            _ => return None,
        })
    }

    /// Requires a value or a block.
    pub fn value(&mut self, operand: Operand, span: Span) -> Option<(Ty, Expr)> {
        match operand.first_part() {
            Operand::Value(ty, expr) => Some((ty, expr)),
            held @ (Operand::File(_) | Operand::Parcel(_)) => {
                self.fail(file_held(span, format!("a `{}` can't be used as a value", held.ty())))
            }
            other => self.fail(self.mismatch(span, "a value", &other).maybe_help(bridge(&other.ty(), &Ty::Never))),
        }
    }

    /// Requires a value or a block of one type.
    pub fn value_of(&mut self, operand: Operand, wanted: &Ty, span: Span) -> Option<Expr> {
        let operand = self.coerce(operand, wanted, span)?;
        Some(self.value(operand, span)?.1)
    }
}

/// Changes how a value is stored. Inside a list or a record, that can be done only where it is written out.
pub fn convert(expr: Expr, ty: &Ty, wanted: &Ty) -> Option<Expr> {
    Some(match (expr, ty, wanted) {
        (expr, ..) if ty.fits(wanted) => expr,
        (byte @ Expr::Const(Value::Int(0..=255)), Ty::Int, Ty::Byte) => byte,
        (expr, Ty::Int | Ty::Byte, Ty::Float) => Expr::Call(Function::ToFloat, vec![expr]),
        (Expr::List(items), Ty::List(own), Ty::List(item)) | (Expr::List(items), Ty::Option(own), Ty::Option(item)) => {
            Expr::List(items.into_iter().map(|expr| convert(expr, own, item)).collect::<Option<_>>()?)
        }
        (Expr::Record(values), Ty::Record(own), Ty::Record(fields)) => convert_fields(values, own, fields)?,
        (record, Ty::Record(own), Ty::Record(fields)) if own.len() < fields.len() && is_named(&record) => {
            let values = (0..own.len() as u32).map(|place| Expr::Field(record.clone().into(), place));
            convert_fields(values.collect(), own, fields)?
        }
        (expr, _, Ty::Option(item)) => Expr::List(vec![convert(expr, ty, item)?]),
        _ => return None,
    })
}

/// An optional field that is left out is `none`.
fn convert_fields(values: Vec<Expr>, own: &Fields, wanted: &Fields) -> Option<Expr> {
    let mut given = own.iter().zip(values).peekable();
    let values = wanted.iter().map(|(name, wanted)| match given.next_if(|((own, _), _)| own == name) {
        Some(((_, ty), value)) => convert(value, ty, wanted),
        None => matches!(wanted, Ty::Option(_)).then(|| Expr::List(Vec::new())),
    });
    let values = values.collect::<Option<_>>()?;
    given.next().is_none().then_some(Expr::Record(values))
}

/// Whether it is a variable or a part of one, and so costs nothing to repeat.
fn is_named(expr: &Expr) -> bool {
    matches!(expr, Expr::Var(_)) || matches!(expr, Expr::Field(whole, _) if is_named(whole))
}

pub fn file_held(span: Span, title: impl Into<String>) -> Diagnostic {
    let help = "a file's body is never held in memory: use its `.path`, or read its `.data` inside `each`";
    Diagnostic::at(span, title).help(help)
}

/// Points to the part of a bundle that was probably meant.
fn other_part(operand: &Operand, wanted: &Ty) -> Option<String> {
    let Operand::Bundle(parts) = operand else { return None };
    let (name, _) = parts.iter().find(|(_, part)| part.ty().fits(wanted))?;
    Some(format!("a bundle gives its first part, so add `.{name}` for the one that fits"))
}

/// How to get from one type to the other.
fn bridge(found: &Ty, wanted: &Ty) -> Option<String> {
    let help = match (found, wanted) {
        (Ty::Stream(found), Ty::Stream(wanted)) => match (&**found, &**wanted) {
            (Ty::String, Ty::Byte) => "`| unlines()` turns strings into bytes, one to a line",
            (Ty::Byte, Ty::String) => "`| lines()` cuts bytes into strings",
            (Ty::List(item), _) if item == wanted => "`| flatten()` gives the items of each list in turn",
            (Ty::Byte, Ty::File) => "`| file(path)` makes one file of the bytes",
            (Ty::File, Ty::Byte) => "`| tar()` packs the files, and `| each(f => f.data)` joins their bodies",
            (_, Ty::Byte) => "`| to_json()` turns items into bytes, one to a line",
            _ => return None,
        },
        (Ty::String, Ty::Stream(item)) if **item == Ty::Byte => "`| bytes()` turns a string into bytes",
        (Ty::File, Ty::Stream(item)) if **item == Ty::Byte => "a file's body is its `.data`",
        (Ty::List(_), Ty::Stream(_)) if found.is_stream_list() => "`concat(list)` joins the streams",
        (Ty::List(_), Ty::Stream(_)) => "`| items()` turns a list into a stream",
        (Ty::Stream(item), _) if **item == Ty::Byte && wanted.is_value() => {
            "`| text()` gives all the bytes as one `String`"
        }
        (Ty::Stream(_), _) if wanted.is_value() => {
            "`| first()`, `| collect()`, `| count()` and `| fold(...)` give one value"
        }
        (Ty::Option(_), _) if wanted.is_value() => "`?? fallback` gives the value, or the fallback if it is missing",
        (Ty::Int | Ty::Float | Ty::Bool, Ty::String) => "interpolation turns a value into text, as in \"{n}\"",
        (Ty::String | Ty::Float, Ty::Int) => "`to_int(...)` converts it",
        (Ty::Int, Ty::Byte) => "`to_byte(...)` converts it",
        (Ty::Int, Ty::Duration) => "a time has a unit, as in `90s` or `5m`",
        (Ty::List(found), Ty::List(wanted))
            if matches!(**found, Ty::Record(_)) && found.common(wanted).as_ref() == Some(wanted) =>
        {
            "a list's items are converted only where it is written out, so give its `let` this type"
        }
        (Ty::Pool, _) => super::pools::USES,
        (Ty::Nothing, _) => "a treatment has a result only with `->`, and an `if` only with `else`",
        _ => return None,
    };
    Some(help.into())
}
