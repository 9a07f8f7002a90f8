//! Built-ins that go between bytes, strings and records.

mod lines;
mod parse_json;
mod to_json;
mod whole;

pub(crate) const ALL: &[crate::Entry] =
    &[lines::LINES, lines::UNLINES, parse_json::PARSE_JSON, to_json::TO_JSON, whole::BYTES, whole::TEXT];

/// JSON has only strings for keys. A map with other keys than text or whole numbers is a list of `[key, value]`.
fn is_object_key(key: &offshoot_graph::Type) -> bool {
    use offshoot_graph::Type;
    matches!(key, Type::String | Type::Int | Type::Byte)
}
