//! Writes a key as bytes that sort as its value does, so that sorting and merging never decode anything.
//!
//! Among keys of one type, none is the start of another.

use offshoot_graph::View;

const SIGN: u64 = 1 << 63;

pub fn put(key: View<'_>, out: &mut Vec<u8>) {
    match key {
        View::Bool(value) => out.push(value.into()),
        View::Int(value) => out.extend((value as u64 ^ SIGN).to_be_bytes()),
        View::Float(value) => {
            let bits = (value + 0.0).to_bits();
            out.extend((if bits & SIGN == 0 { bits | SIGN } else { !bits }).to_be_bytes());
        }
        View::Duration(value) => out.extend(&value.as_nanos().to_be_bytes()[4..]),
        View::String(text) => {
            // A zero in the text becomes 0 1, which sorts after the closing 0 0.
            let mut copied = 0;
            for zero in memchr::memchr_iter(0, text) {
                out.extend_from_slice(&text[copied..=zero]);
                out.push(1);
                copied = zero + 1;
            }
            out.extend_from_slice(&text[copied..]);
            out.extend([0, 0]);
        }
        _ if key.is_record() => key.items().for_each(|field| put(field, out)),
        _ => {
            for item in key.items() {
                out.push(1);
                put(item, out);
            }
            out.push(0);
        }
    }
}
