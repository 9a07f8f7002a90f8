//! Sizes and times, as written in programs and on the command line.

use std::time::Duration;

const SIZE_UNITS: [(&str, u128); 13] = [
    ("", 1),
    ("B", 1),
    ("kB", 1_000),
    ("KB", 1_000),
    ("MB", 1_000_000),
    ("GB", 1_000_000_000),
    ("TB", 1_000_000_000_000),
    ("PB", 1_000_000_000_000_000),
    ("KiB", 1 << 10),
    ("MiB", 1 << 20),
    ("GiB", 1 << 30),
    ("TiB", 1 << 40),
    ("PiB", 1 << 50),
];

const SECOND: u128 = 1_000_000_000;
const TIME_UNITS: [(&str, u128); 7] = [
    ("ns", 1),
    ("us", 1_000),
    ("ms", 1_000_000),
    ("s", SECOND),
    ("m", 60 * SECOND),
    ("h", 3_600 * SECOND),
    ("d", 86_400 * SECOND),
];

/// Reads `4096`, `64MiB` or `1.5GB` as bytes, rounding down. The result always fits an `Int`.
pub fn parse_size(text: &str) -> Result<u64, String> {
    let (number, unit) = split_number(text.trim());
    let bytes = scale(number, unit.trim_start(), &SIZE_UNITS).filter(|_| !unit.is_empty() || !number.contains('.'));
    let bytes = bytes.ok_or_else(|| format!("`{text}` is not a size, such as 4096, 64MiB or 20GB"))?;
    i64::try_from(bytes).map(i64::unsigned_abs).map_err(|_| format!("`{text}` is too large"))
}

/// Reads `90s`, `0.5s`, `250ms` or `1h30m`.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    let mut rest = text.trim();
    let mut nanoseconds = 0u128;
    loop {
        let (number, tail) = split_number(rest);
        let (unit, tail) = tail.split_at(tail.find(|c: char| c.is_ascii_digit()).unwrap_or(tail.len()));
        let part = scale(number, unit.trim(), &TIME_UNITS);
        let part = part.ok_or_else(|| format!("`{text}` is not a time, such as 250ms, 90s, 5m or 2h"))?;
        nanoseconds = nanoseconds.saturating_add(part);
        rest = tail;
        if rest.is_empty() {
            return u64::try_from(nanoseconds).map(Duration::from_nanos).map_err(|_| format!("`{text}` is too long"));
        }
    }
}

/// Reads a whole number without a sign: a size, or hexadecimal after `0x`, octal after `0o` or binary after `0b`.
pub(crate) fn parse_whole(text: &str) -> Result<i64, String> {
    let radix = [("0x", 16), ("0o", 8), ("0b", 2)].into_iter().find(|(prefix, _)| text.starts_with(prefix));
    let Some((prefix, radix)) = radix else { return parse_size(text).map(u64::cast_signed) };
    i64::from_str_radix(&text[prefix.len()..].replace('_', ""), radix).map_err(|error| format!("`{text}`: {error}"))
}

/// Whether it is spelt like a mode for `chmod`, as `0644` is, and would be another number if it were one.
pub(crate) fn looks_octal(text: &str) -> bool {
    let digits = text.replace('_', "");
    digits.starts_with('0') && i64::from_str_radix(&digits, 8).is_ok_and(|octal| octal > 7)
}

fn split_number(text: &str) -> (&str, &str) {
    text.split_at(text.find(|c: char| !c.is_ascii_digit() && c != '.' && c != '_').unwrap_or(text.len()))
}

/// Multiplies in whole numbers, so that `0.1s` is exact. It saturates instead of overflowing.
fn scale(number: &str, unit: &str, units: &[(&str, u128)]) -> Option<u128> {
    let (_, factor) = units.iter().find(|(name, _)| *name == unit)?;
    let number = number.replace('_', "");
    let (whole, fraction) = number.split_once('.').unwrap_or((&number, "0"));
    if whole.is_empty() || fraction.is_empty() || fraction.contains('.') {
        return None;
    }
    let fraction = &fraction[..fraction.len().min(18)];
    let part = fraction.parse::<u128>().ok()? * factor / 10u128.pow(fraction.len() as u32);
    Some(whole.parse().unwrap_or(u128::MAX).saturating_mul(*factor).saturating_add(part))
}
