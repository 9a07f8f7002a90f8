//! Turns the text of an `sh` into the arguments that run it.
//!
//! A pipeline must fail if any stage does, unless that stage only lost its reader. Bash's `pipefail` makes no such
//! exception, and no trap can change a pipeline's status afterwards. So each stage but the last is put in a wrapper that
//! turns SIGPIPE into success. No line moves. See `journal/pipelines.md`.

mod inclusions;
mod scan;
mod substitutions;

pub use inclusions::script_main;
pub use substitutions::{may_leave_note, take_note};

use bytes::Bytes;
use scan::{Outline, Stop};

/// Makes `$(a; b)` stop if `a` fails. Bash has had it since 4.4.
const STRICT_SUBSTITUTIONS: &str = "shopt -s inherit_errexit 2>&- || :; ";

/// The stage runs in the wrapper's background, since `stage || ...` would turn `-e` off inside it. It gets back the
/// signals, `$_` and `$?` that it would have had. Closing `stderr` keeps all this out of `set -x`.
const STAGE_START: &str = "{ ( { _sh_status=$? _sh_word=$_; trap - ERR INT QUIT; : \"$_sh_word\"; \
    ((!_sh_status)) || (exit $_sh_status) && ((1)); } 2>&-; ";
const STAGE_END: &str = " ) <&0 & { wait $! || exit $(($? == 141 ? 0 : $?)); } 2>&-; } ";

/// For pipelines that couldn't be wrapped. It ends the script once one has failed only by SIGPIPE, since that may have
/// made a condition false. The trap on returns only makes the other one run.
const WATCH: &str = "set -T; trap : RETURN; trap '{ [[ ! -o pipefail || \" ${PIPESTATUS[*]-}\" != *\" 141 \"*0 ]]; } 2>&- \
    || { trap - DEBUG; echo \"SIGPIPE in a pipeline that sh could not look into: run that text with bash, or set +o pipefail\" \
    >&2 || :; kill -PIPE $$; exit 141; }' DEBUG; ";

pub fn argv(script: &[u8]) -> Result<Vec<Bytes>, String> {
    let text = wrapped(script, true)?;
    Ok(["bash", "-e", "-o", "pipefail", "-c"].map(Bytes::from).into_iter().chain([text.into()]).collect())
}

/// A whole script starts with what its wrappers need, and those of any text that it includes.
fn wrapped(script: &[u8], is_whole: bool) -> Result<Vec<u8>, String> {
    let Outline { early_stages, inclusions, substitutions, is_partial } = match scan::outline(script) {
        Ok(outline) => outline,
        Err(Stop::Unknown) => Outline { is_partial: true, ..Outline::default() },
        Err(Stop::Unended(last_line)) => {
            let last_line = String::from_utf8_lossy(&last_line);
            return Err(format!(
                "a here-document never ends: put `{last_line}` alone on a line, indented as little as any in the script"
            ));
        }
    };
    // The numbers order what meets at one place.
    let stages = early_stages.iter().flat_map(|it| [(it.start, 4, STAGE_START), (it.end, 1, STAGE_END)]);
    let substituted = substitutions.iter().flat_map(|it| [(it.start, 2, STAGE_START), (it.end, 3, substitutions::END)]);
    let included = inclusions.iter().flat_map(|it| [(it.start, 5, inclusions::START), (it.end, 0, inclusions::END)]);
    let mut edges: Vec<_> = stages.chain(substituted).chain(included).chain([(script.len(), 6, "")]).collect();
    edges.sort();
    let (mut text, mut copied) = (Vec::new(), 0);
    if is_whole {
        let may_substitute = !substitutions.is_empty() || !inclusions.is_empty();
        text.extend(if may_substitute { substitutions::PRELUDE } else { "" }.bytes());
        text.extend(STRICT_SUBSTITUTIONS.bytes());
        text.extend(if inclusions.is_empty() { Vec::new() } else { inclusions::hook() });
    }
    text.extend(if is_partial { WATCH } else { "" }.bytes());
    for (at, _, wrapper) in edges {
        text.extend([&script[copied..at], wrapper.as_bytes()].concat());
        copied = at;
    }
    Ok(text)
}

#[cfg(all(test, unix))]
mod tests;
