//! Hands bash a script's text, which added words may have made too long for one argument.

use bytes::Bytes;

const OPTIONS: [&str; 5] = ["bash", "-e", "-o", "pipefail", "-c"];

/// What Linux takes, without the zero byte at its end.
const ARGUMENT_BYTES_MAX: usize = (128 << 10) - 1;

/// The pieces follow `$0`. The script must see none of them, and its `ERR` trap must not run for the `eval`.
fn joiner(pieces: usize) -> String {
    let text = String::from_iter((1..=pieces).map(|piece| format!("${{{piece}}}")));
    format!("eval \"set --; {text}\"$'\\n\\nbuiltin exit'")
}

pub(super) fn of(text: Bytes) -> Vec<Bytes> {
    let mut argv = Vec::from(OPTIONS.map(Bytes::from));
    if text.len() <= ARGUMENT_BYTES_MAX {
        argv.push(text);
    } else {
        let pieces = text.chunks(ARGUMENT_BYTES_MAX);
        argv.extend([joiner(pieces.len()).into(), OPTIONS[0].into()]);
        argv.extend(pieces.map(|piece| text.slice_ref(piece)));
    }
    argv
}

/// The text that these arguments run, or its first piece.
pub(super) fn start_of_text(argv: &[Bytes]) -> Option<&Bytes> {
    argv.get(OPTIONS.len() + 2).or(argv.last())
}
