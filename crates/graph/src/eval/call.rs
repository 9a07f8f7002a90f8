//! What each [`Function`] does.

use super::collections::{self, key, length, position, value};
use super::pattern::Pattern;
use super::{Maker, Outcome, View, failed, format, numbers, operators, text};
use crate::Function;

pub(super) const ARGUMENTS_MAX: usize = 3;

/// Those that a function doesn't take mean nothing.
pub(super) type Arguments<'s, 'a> = [&'s View<'a>; ARGUMENTS_MAX];

#[inline(never)]
pub(super) fn call<'a>(function: Function, args: Arguments<'_, 'a>, maker: Maker<'a>) -> Outcome<View<'a>> {
    use Function as F;
    let [a, b, c] = args;
    let rounded = |round: fn(f64) -> f64| numbers::to_int(View::Float(round(a.as_float())));
    Ok(match function {
        F::Len => View::Int(length(*a) as i64),
        F::IsEmpty | F::IsNone => View::Bool(length(*a) == 0),
        F::IsSome => View::Bool(length(*a) != 0),
        F::Contains => View::Bool(position(*a, *b).is_some()),
        F::Find => maker.option(position(*a, *b).map(|place| View::Int(place as i64))),
        F::Slice => collections::slice(*a, b.as_int(), c.as_int(), maker)?,

        F::StartsWith => View::Bool(a.as_bytes().starts_with(b.as_bytes())),
        F::EndsWith => View::Bool(a.as_bytes().ends_with(b.as_bytes())),
        F::StripPrefix => a.as_bytes().strip_prefix(b.as_bytes()).map_or(*a, View::String),
        F::StripSuffix => a.as_bytes().strip_suffix(b.as_bytes()).map_or(*a, View::String),
        F::Trim => View::String(a.as_bytes().trim_ascii()),
        F::TrimStart => View::String(a.as_bytes().trim_ascii_start()),
        F::TrimEnd => View::String(a.as_bytes().trim_ascii_end()),
        F::Split => text::split(a.as_bytes(), b.as_bytes(), maker)?,
        F::Words => text::words(a.as_bytes(), maker)?,
        F::Join => text::join(*a, b.as_bytes(), maker)?,
        F::Replace => text::replace(a.as_bytes(), b.as_bytes(), c.as_bytes(), maker)?,
        F::Repeat => text::repeat(a.as_bytes(), b.as_int(), maker)?,
        F::Upper => text::change_case(a.as_bytes(), <[u8]>::make_ascii_uppercase, char::to_uppercase, maker)?,
        F::Lower => text::change_case(a.as_bytes(), <[u8]>::make_ascii_lowercase, char::to_lowercase, maker)?,
        F::Pad => text::pad(*a, b.as_int(), maker)?,
        F::Matches | F::Captures | F::ReplaceMatches => Pattern::compile(b.as_bytes())?.call(function, args, maker)?,
        F::Identity => maker.concat([crate::identity::PLACE.as_bytes(), a.as_bytes()].into_iter())?,
        F::Parent => View::String(text::parent_and_name(a.as_bytes()).0),
        F::FileName => View::String(text::parent_and_name(a.as_bytes()).1),
        F::Stem => View::String(text::stem_and_extension(a.as_bytes()).0),
        F::Extension => View::String(text::stem_and_extension(a.as_bytes()).1),

        F::ToString => View::String(format::text(*a, maker)?),
        F::ToInt => numbers::to_int(*a)?,
        F::ToFloat => numbers::to_float(*a)?,
        F::ToByte => numbers::to_byte(*a)?,
        F::ParseInt => maker.option(numbers::parse_int(a.as_bytes())),
        F::ParseFloat => maker.option(numbers::parse_float(a.as_bytes())),
        F::ToSeconds => numbers::to_seconds(*a),
        F::ToDuration => numbers::to_duration(*a)?,
        F::Fixed => numbers::fixed(a.as_float(), b.as_int(), maker)?,
        F::Round => rounded(f64::round)?,
        F::Floor => rounded(f64::floor)?,
        F::Ceil => rounded(f64::ceil)?,
        F::Abs if a.as_float() < 0.0 => operators::negate(*a)?,
        F::Abs => *a,
        F::Min => std::cmp::min_by(*a, *b, |a, b| a.compare(*b)),
        F::Max => std::cmp::max_by(*a, *b, |a, b| a.compare(*b)),

        F::Sum => numbers::sum(*a)?,
        F::Sort => collections::rearranged(*a, maker, |items| items.sort_by(|a, b| a.compare(*b)))?,
        F::Reverse => collections::rearranged(*a, maker, <[_]>::reverse)?,
        F::Unique => collections::unique(*a, maker)?,
        F::At => maker.option(collections::at(*a, b.as_int())),
        F::Product => collections::product(*a, *b, maker)?,

        F::Some => maker.list([*a])?,
        F::None | F::EmptyMap => View::List(&[]),
        F::Unwrap => a.items().get(0).ok_or_else(|| failed("`unwrap` was given a missing value"))?,
        F::UnwrapOr => a.items().get(0).unwrap_or(*b),
        F::ToMap => collections::to_map(*a, maker)?,
        F::Get => maker.option(collections::get(*a, *b)),
        F::Has => View::Bool(collections::get(*a, *b).is_some()),
        F::Insert => collections::with(*a, *b, Some(*c), maker)?,
        F::Remove => collections::with(*a, *b, None, maker)?,
        F::Keys => maker.list(a.items().map(key))?,
        F::Values => maker.list(a.items().map(value))?,
        F::Entries => maker.list(a.items().map(|entry| View::Record(maker.pair(key(entry), value(entry)))))?,
    })
}
