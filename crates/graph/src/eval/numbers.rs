//! Functions that make and convert numbers.

use super::{Maker, Outcome, View, failed, format};
use std::time::Duration;

/// Adding zero turns `-0.0` into `0.0`, so that equal values have equal bytes.
pub(super) fn finite(number: f64) -> Option<View<'static>> {
    number.is_finite().then_some(View::Float(number + 0.0))
}

fn parse<T: std::str::FromStr>(text: &[u8]) -> Option<T> {
    str::from_utf8(text.trim_ascii()).ok()?.parse().ok()
}

pub(super) fn parse_int(text: &[u8]) -> Option<View<'static>> {
    parse(text).map(View::Int)
}

pub(super) fn parse_float(text: &[u8]) -> Option<View<'static>> {
    finite(parse(text)?)
}

fn convert<'a>(from: View<'_>, to: &str, result: Option<View<'a>>) -> Outcome<View<'a>> {
    result.ok_or_else(|| failed(format!("can't turn {} into {to}", format::excerpt(from))))
}

pub(super) fn to_int(value: View<'_>) -> Outcome<View<'_>> {
    const INT_RANGE: std::ops::Range<f64> = i64::MIN as f64..-(i64::MIN as f64);
    let number = match value {
        View::String(text) => parse_int(text),
        View::Float(number) => INT_RANGE.contains(&number).then_some(View::Int(number as i64)),
        _ => Some(value),
    };
    convert(value, "an Int", number)
}

pub(super) fn to_float(value: View<'_>) -> Outcome<View<'_>> {
    match value {
        View::String(text) => convert(value, "a Float", parse_float(text)),
        _ => Ok(View::Float(value.as_float())),
    }
}

pub(super) fn to_byte(value: View<'_>) -> Outcome<View<'_>> {
    convert(value, "a Byte, which is 0 to 255", u8::try_from(value.as_int()).is_ok().then_some(value))
}

pub(super) fn to_duration(seconds: View<'_>) -> Outcome<View<'_>> {
    let time = match seconds {
        View::Int(seconds) => seconds.try_into().ok().map(Duration::from_secs),
        _ => Duration::try_from_secs_f64(seconds.as_float()).ok(),
    };
    convert(seconds, "a Duration", time.map(View::Duration))
}

pub(super) fn to_seconds(time: View<'_>) -> View<'_> {
    let View::Duration(time) = time else { super::view::mistyped("a Duration") };
    View::Float(time.as_secs_f64())
}

pub(super) fn fixed(number: f64, digits: i64, maker: Maker<'_>) -> Outcome<View<'_>> {
    const DIGITS_MAX: i64 = 20;
    if !(0..=DIGITS_MAX).contains(&digits) {
        return Err(failed(format!("`fixed` takes 0 to {DIGITS_MAX} digits, not {digits}")));
    }
    maker.concat([format!("{number:.*}", digits as usize).as_bytes()].into_iter())
}

pub(super) fn sum(numbers: View<'_>) -> Outcome<View<'_>> {
    let total: i128 = numbers.items().map(|number| i128::from(number.as_int())).sum();
    total.try_into().map(View::Int).map_err(|_| failed(format!("the sum {total} is out of range")))
}
