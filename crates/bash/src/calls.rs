//! The few calls that the manual names. These lists are closed.

use crate::scan::unquoted;
use std::ops::Range;

/// Whatever their arguments, these can do nothing but print.
const PRINTERS: [&str; 6] = ["yes", "seq", "tr", "cat", "tail", "base64"];

/// A sender that no function can stand for has one of these before it.
pub const DIRECT_SIGNS: [&str; 5] = ["/", "command", "builtin", "env", "sudo"];

/// Its name, if nothing is lost when this call dies of SIGPIPE. `words` are as they are written.
pub(crate) fn printer(words: &[u8]) -> Option<&'static str> {
    let mut words = words.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty());
    let path = words.next()?;
    let name = path.strip_prefix(b"/usr/bin/").or_else(|| path.strip_prefix(b"/bin/")).unwrap_or(path);
    if name == b"tar" {
        let is_plain = |word: &[u8]| word.iter().all(|byte| byte.is_ascii_alphanumeric() || b"_./-".contains(byte));
        let creates = matches!(words.next(), Some(b"c" | b"-c"));
        return (creates && words.all(|word| word == b"-C" || word[0] != b'-' && is_plain(word))).then_some("tar");
    }
    PRINTERS.into_iter().find(|printer| printer.as_bytes() == name)
}

/// Whether a command's words run a program that sends signals. They may start with the options of `command`, and with
/// `env` or `sudo` and their settings.
pub(crate) fn is_sender(words: &[u8]) -> bool {
    let words = unquoted(words);
    let mut is_launched = false;
    for word in words.split(u8::is_ascii_whitespace) {
        match word.rsplit(|&byte| byte == b'/').next().unwrap_or_default() {
            _ if is_launched && (word.starts_with(b"-") || word.contains(&b'=')) => {}
            b"" | b"-p" | b"--" => {}
            b"env" | b"sudo" => is_launched = true,
            name => return matches!(name, b"kill" | b"pkill" | b"killall"),
        }
    }
    false
}

/// Whether it signals whole jobs, as `kill %1`, `kill $(jobs -p)` and `pkill -P $$` do. Quoted text counts, since it may
/// be a trap's. The parts in `inert` don't.
pub fn signals_jobs(script: &[u8], inert: &[Range<usize>]) -> bool {
    let mut code = script.to_vec();
    inert.iter().for_each(|part| code[part.clone()].fill(b' '));
    let commands = Vec::from_iter(code.split(|byte| b"\n;&|()`".contains(byte)).map(|command| {
        let words = command.split(|byte| b" \t'\"".contains(byte)).filter(|word| !word.is_empty());
        Vec::from_iter(words.map(|word| word.rsplit(|&byte| byte == b'/').next().unwrap_or(word)))
    }));
    let calls = |name: &str, is_argument: fn(&[u8]) -> bool| {
        let mut rests = commands.iter().map(|words| words.iter().skip_while(|word| **word != name.as_bytes()).skip(1));
        rests.any(|mut rest| rest.any(|word| is_argument(word)))
    };
    let lists_jobs = commands.iter().any(|words| {
        let is_opening =
            |word: &&&[u8]| matches!(**word, b"{" | b"then" | b"else" | b"do" | b"builtin" | b"trap" | b"eval");
        let gives_ids = |word: &&[u8]| word.starts_with(b"-") && word.iter().any(|letter| b"plx".contains(letter));
        let mut words = words.iter().skip_while(is_opening);
        words.next().is_some_and(|word| *word == b"jobs") && words.any(gives_ids)
    });
    lists_jobs && commands.iter().flatten().any(|word| *word == b"kill")
        || calls("kill", |word| word.starts_with(b"%"))
        || calls("pkill", |word| word.starts_with(b"-P") || word.starts_with(b"--parent"))
}
