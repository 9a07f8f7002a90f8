//! The few calls that the manual names. These lists are closed.

use crate::has;
use crate::scan::unquoted;
use std::ops::Range;

/// Whatever their arguments, these can do nothing but print.
const PRINTERS: [&str; 6] = ["yes", "seq", "tr", "cat", "tail", "base64"];

/// A sender that no function can stand for has one of these before it.
pub const DIRECT_SIGNS: [&str; 5] = ["/", "command", "builtin", "env", "sudo"];

/// Whether nothing is lost when this call dies of SIGPIPE. `words` are as they are written.
pub(crate) fn is_printer(words: &[u8]) -> bool {
    let (name, mut words) = program_and_arguments(words);
    if name == b"tar" {
        // It complains of a path that leads out of its folder, as it does of one that it can't read.
        let is_inside = |word: &[u8]| word[0] != b'/' && has(word, "..") == 0;
        let is_plain = |word: &[u8]| word.iter().all(|byte| byte.is_ascii_alphanumeric() || b"_./-".contains(byte));
        let mut is_fit = matches!(words.next(), Some(b"c" | b"-c"));
        while let Some(word) = words.next() {
            is_fit &= match word {
                b"-C" => words.next().is_some_and(is_plain),
                _ => word[0] != b'-' && is_plain(word) && is_inside(word),
            };
        }
        return is_fit;
    }
    PRINTERS.iter().any(|printer| printer.as_bytes() == name)
}

/// Whether this call of a printer could go on to another file after one that it can't read.
pub(crate) fn may_print_several(words: &[u8]) -> bool {
    let (name, words) = program_and_arguments(words);
    let mut files = words.filter(|word| word[0] != b'-' && !word.iter().all(u8::is_ascii_digit));
    let may_split = |word: &[u8]| match word {
        [b'"', .., b'"'] => word.contains(&b'@'),
        _ => word.iter().any(|byte| b"$`*?[{".contains(byte)),
    };
    !matches!(name, b"yes" | b"seq" | b"tr" | b"base64")
        && (name == b"tar" || files.next().is_some_and(may_split) || files.next().is_some())
}

/// Whether a substitution only lists the shell's jobs or traps. In a wrapper it would find none.
pub(crate) fn reports_on_shell(body: &[u8]) -> bool {
    matches!(program_and_arguments(body).0, b"jobs" | b"trap")
        && !body.trim_ascii().iter().any(|it| b";\n&".contains(it))
}

fn program_and_arguments(words: &[u8]) -> (&[u8], impl Iterator<Item = &[u8]>) {
    let mut words = words.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty());
    let path = words.next().unwrap_or_default();
    (path.strip_prefix(b"/usr/bin/").or_else(|| path.strip_prefix(b"/bin/")).unwrap_or(path), words)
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
        || ["pkill", "pgrep"].iter().any(|name| calls(name, |it| it.starts_with(b"-P") || it.starts_with(b"--parent")))
}
