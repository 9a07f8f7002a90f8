//! Turns a row's cells into an item.

use super::numbers::Numbers;
use crate::support::quoted;
use icu_normalizer::ComposingNormalizerBorrowed;
use offshoot_graph::{Type, View, item};
use offshoot_treatment::Fault;
use std::time::Duration;

/// What is wanted of each row.
pub enum Columns {
    All,
    Named(Vec<(String, Type)>),
}

impl Columns {
    pub fn of(ty: &Type) -> Result<Self, Fault> {
        let is_plain =
            |ty: &Type| matches!(ty, Type::String | Type::Int | Type::Byte | Type::Float | Type::Bool | Type::Duration);
        let is_cell = |ty: &Type| is_plain(ty) || matches!(ty, Type::Option(inner) if is_plain(inner));
        match ty {
            Type::List(item) if **item == Type::String => Ok(Self::All),
            Type::Record(fields) if fields.iter().all(|(_, ty)| is_cell(ty)) => Ok(Self::Named(fields.clone())),
            _ => Err(Fault::Failed(
                "a row of CSV is a `List<String>`, or a record of text, numbers, `Bool`s and options of those".into(),
            )),
        }
    }

    pub fn fit(&self, places: &[Option<usize>]) -> bool {
        matches!(self, Self::Named(fields) if fields.len() == places.len())
    }

    /// How many of the fields these cells name.
    pub fn count_named(&self, cells: &[&[u8]]) -> usize {
        let Self::Named(fields) = self else { return 0 };
        let names = Vec::from_iter(cells.iter().map(|cell| plain_name(cell)));
        fields.iter().filter(|(name, _)| names.contains(&plain_name(name.as_bytes()))).count()
    }

    /// Adds its item to `out`, or learns the `header` from it.
    pub fn take_row(
        &self,
        cells: &[&[u8]],
        header: &mut Option<(Vec<Option<usize>>, usize)>,
        numbers: &mut Numbers,
        out: &mut Vec<u8>,
    ) -> Result<(), String> {
        let last_filled = cells.iter().rposition(|cell| !cell.is_empty()).unwrap_or(0);
        let Self::Named(fields) = self else {
            item::put_list_prefix(cells.len(), out);
            cells.iter().for_each(|cell| item::put_string(cell, out));
            return Ok(());
        };
        let Some((places, count)) = header else {
            let places =
                fields.iter().map(|(name, ty)| column(cells, name, ty, fields)).collect::<Result<Vec<_>, _>>()?;
            if places.iter().all(Option::is_none) && fields.iter().any(|(name, _)| is_among_words(name, cells)) {
                let names = quoted(&cells.join(&b", "[..]), 500);
                return Err(format!(
                    "no column is named like a field. The names are {names}. Does it need a `separator:`?"
                ));
            }
            *header = Some((places, cells.len()));
            return Ok(());
        };
        if last_filled >= *count {
            return Err(format!(
                "it has {} cells, but there are {count} columns. Is a quote missing?",
                last_filled + 1
            ));
        }
        let start = out.len();
        item::put_record_prefix(fields.len(), out);
        let put = fields.iter().zip(places).try_for_each(|((name, ty), place)| {
            let cell = place.and_then(|place| cells.get(place).copied()).unwrap_or_default();
            put_cell(cell, ty, numbers, out)
                .map_err(|wanted| format!("`{name}` is {}, which isn't {wanted}", quoted(cell, 200)))
        });
        put.inspect_err(|_| out.truncate(start))
    }
}

/// An optional column may be absent, but not just written in another way: all its values would be lost without a word.
fn column(names: &[&[u8]], name: &str, ty: &Type, fields: &[(String, Type)]) -> Result<Option<usize>, String> {
    let wanted = plain_name(name.as_bytes());
    let mut places = (0..names.len()).filter(|&place| plain_name(names[place]) == wanted);
    let may_be_meant = |other: &&[u8]| match str::from_utf8(other) {
        Ok(_) => {
            let other = plain_name(other);
            (other.to_lowercase() == wanted.to_lowercase() || have_same_letters(&other, &wanted))
                && fields.iter().all(|(it, _)| plain_name(it.as_bytes()) != other)
        }
        Err(_) => !name.is_ascii(),
    };
    match (places.next(), places.next()) {
        (_, Some(_)) => Err(format!("two columns are named `{name}`")),
        (None, _) if !matches!(ty, Type::Option(_)) || names.iter().any(may_be_meant) => {
            let all = names.join(&b", "[..]);
            let hint = if str::from_utf8(&all).is_err() { ". They aren't UTF-8: save the file as that" } else { "" };
            Err(format!("no column is named `{name}`. The names are {}{hint}", quoted(&all, 500)))
        }
        (place, _) => Ok(place),
    }
}

/// Whether it would be a cell with some other separator.
fn is_among_words(name: &str, cells: &[&[u8]]) -> bool {
    let spaced =
        |text: &[u8]| format!(" {} ", plain_name(text).to_lowercase().replace(|it: char| !it.is_alphanumeric(), " "));
    cells.iter().any(|cell| spaced(cell).contains(&spaced(name.as_bytes())))
}

fn have_same_letters(one: &str, other: &str) -> bool {
    let letters = |name: &str| String::from_iter(name.to_lowercase().chars().filter(|it| it.is_alphanumeric()));
    !letters(one).is_empty() && letters(one) == letters(other)
}

/// Without spaces around it, and with each accent in one form.
fn plain_name(name: &[u8]) -> String {
    ComposingNormalizerBorrowed::new_nfc().normalize(&String::from_utf8_lossy(name.trim_ascii())).into_owned()
}

/// Fails with what the cell should have been.
fn put_cell(cell: &[u8], ty: &Type, numbers: &mut Numbers, out: &mut Vec<u8>) -> Result<(), &'static str> {
    let word = || str::from_utf8(cell.trim_ascii()).unwrap_or_default();
    let value = match ty {
        Type::Option(inner) => {
            let is_given = !if **inner == Type::String { cell } else { cell.trim_ascii() }.is_empty();
            item::put_list_prefix(is_given.into(), out);
            return if is_given { put_cell(cell, inner, numbers, out) } else { Ok(()) };
        }
        Type::Int => View::Int(numbers.whole(word())?),
        Type::Byte => View::Int(numbers.whole(word()).ok().filter(|it| (0..256).contains(it)).ok_or("from 0 to 255")?),
        Type::Float => View::Float(numbers.float(word())?),
        Type::Duration => {
            let rough = Duration::try_from_secs_f64(numbers.float(word())?).map_err(|_| "a number of seconds")?;
            View::Duration(offshoot_graph::json::exact_seconds(word()).unwrap_or(rough))
        }
        Type::Bool => View::Bool(word().to_ascii_lowercase().parse().map_err(|_| "true or false")?),
        _ => View::String(cell),
    };
    item::put_view(value, out);
    Ok(())
}
