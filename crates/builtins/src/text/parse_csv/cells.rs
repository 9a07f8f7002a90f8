//! Turns a row's cells into an item.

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

    /// Adds its item to `out`, or learns the `header` from it.
    pub fn take_row(
        &self,
        cells: &[&[u8]],
        header: &mut Option<(Vec<Option<usize>>, usize)>,
        has_decimal_comma: bool,
        out: &mut Vec<u8>,
    ) -> Result<(), String> {
        let Some(last_filled) = cells.iter().rposition(|cell| !cell.is_empty()) else { return Ok(()) };
        let Self::Named(fields) = self else {
            item::put_list_prefix(cells.len(), out);
            cells.iter().for_each(|cell| item::put_string(cell, out));
            return Ok(());
        };
        let Some((places, count)) = header else {
            let places = fields.iter().map(|(name, ty)| column(cells, name, ty)).collect::<Result<_, _>>()?;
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
            put_cell(cell, ty, has_decimal_comma, out)
                .map_err(|wanted| format!("`{name}` is `{:.200}`, which isn't {wanted}", String::from_utf8_lossy(cell)))
        });
        put.inspect_err(|_| out.truncate(start))
    }
}

fn column(names: &[&[u8]], name: &str, ty: &Type) -> Result<Option<usize>, String> {
    let mut places = (0..names.len()).filter(|&place| names[place].trim_ascii() == name.as_bytes().trim_ascii());
    match (places.next(), places.next()) {
        (_, Some(_)) => Err(format!("two columns are named `{name}`")),
        (None, _) if !matches!(ty, Type::Option(_)) => {
            let all = names.join(&b", "[..]);
            let hint = if str::from_utf8(&all).is_err() { ". They aren't UTF-8: save the file as that" } else { "" };
            Err(format!("no column is named `{name}`. The names are `{:.500}`{hint}", String::from_utf8_lossy(&all)))
        }
        (place, _) => Ok(place),
    }
}

/// Fails with what the cell should have been.
fn put_cell(cell: &[u8], ty: &Type, has_decimal_comma: bool, out: &mut Vec<u8>) -> Result<(), &'static str> {
    let word = || str::from_utf8(cell.trim_ascii()).unwrap_or_default();
    let number = || {
        let number: f64 =
            word().parse().ok().or_else(|| has_decimal_comma.then(|| word().replace(',', ".").parse().ok())?)?;
        // Adding zero turns `-0.0` into `0.0`, so that equal values have equal bytes.
        number.is_finite().then_some(number + 0.0)
    };
    let value = match ty {
        Type::Option(inner) => {
            let is_given = !if **inner == Type::String { cell } else { cell.trim_ascii() }.is_empty();
            item::put_list_prefix(is_given.into(), out);
            return if is_given { put_cell(cell, inner, has_decimal_comma, out) } else { Ok(()) };
        }
        Type::Int => View::Int(word().parse().map_err(|_| "a whole number of 64 bits")?),
        Type::Byte => View::Int(word().parse::<u8>().map_err(|_| "from 0 to 255")?.into()),
        Type::Float => View::Float(number().ok_or("a number")?),
        Type::Duration => {
            View::Duration(number().and_then(|it| Duration::try_from_secs_f64(it).ok()).ok_or("a number of seconds")?)
        }
        Type::Bool => View::Bool(word().to_ascii_lowercase().parse().map_err(|_| "true or false")?),
        _ => View::String(cell),
    };
    item::put_view(value, out);
    Ok(())
}
