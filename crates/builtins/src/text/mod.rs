//! Built-ins that go between bytes, strings and records.

mod json_values;
mod lines;
mod parse_csv;
mod parse_json;
mod to_json;
mod whole;

pub(crate) const ALL: &[crate::Entry] = &[
    lines::LINES,
    lines::UNLINES,
    parse_csv::PARSE_CSV,
    parse_json::PARSE_JSON,
    to_json::TO_JSON,
    whole::BYTES,
    whole::TEXT,
];
