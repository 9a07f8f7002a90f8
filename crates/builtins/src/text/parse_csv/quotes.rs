//! Where quotes count. One opens a cell only at its start, and the library never reports one that is out of place.

const SEPARATORS: [u8; 3] = *b",;\t";

/// Whether a quote after this byte opens a cell, or goes on with one as the second of `""`.
pub fn may_open_after(before: Option<&u8>, separator: Option<u8>) -> bool {
    before.is_none_or(|&byte| byte == b'"' || separator.map_or(SEPARATORS.contains(&byte), |it| it == byte))
}

/// The usual separators that a line has outside quotes.
pub fn separators_in(line: &[u8]) -> Vec<u8> {
    let (mut found, mut is_quoted) = (Vec::new(), false);
    for (at, byte) in line.iter().enumerate() {
        is_quoted ^= *byte == b'"' && (is_quoted || may_open_after(line[..at].last(), None));
        if !is_quoted && SEPARATORS.contains(byte) && !found.contains(byte) {
            found.push(*byte);
        }
    }
    found
}

/// Text after a closing quote shows that the opening one was text too, and has swallowed all between.
pub fn check_row(mut row: &[u8], separator: u8) -> Result<(), String> {
    while !row.is_empty() {
        while let Some(inside) = row.strip_prefix(b"\"") {
            row = memchr::memchr(b'"', inside).map_or(&[], |end| &inside[end + 1..]);
            if row.first().is_some_and(|next| ![b'"', b'\r', b'\n', separator].contains(next)) {
                return Err(
                    "a quoted cell goes on after its closing quote. A cell that starts with `\"` must be quoted \
                            whole, with `\"\"` for each quote in it"
                        .into(),
                );
            }
        }
        row = memchr::memchr(separator, row).map_or(&[], |end| &row[end + 1..]);
    }
    Ok(())
}
