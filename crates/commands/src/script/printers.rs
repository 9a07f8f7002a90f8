//! Knows the commands that do nothing but print, so that nothing is lost if their reader stops them.

const ALWAYS: &[&str] = &[
    "",
    ":",
    "[",
    "base64",
    "basename",
    "bzcat",
    "cat",
    "cd",
    "column",
    "comm",
    "cut",
    "date",
    "df",
    "dirname",
    "du",
    "echo",
    "egrep",
    "expand",
    "fgrep",
    "fmt",
    "fold",
    "grep",
    "head",
    "hexdump",
    "join",
    "journalctl",
    "jq",
    "ls",
    "nl",
    "od",
    "paste",
    "printf",
    "ps",
    "read",
    "rev",
    "rg",
    "seq",
    "sleep",
    "strings",
    "tac",
    "tail",
    "test",
    "tr",
    "trap",
    "true",
    "uniq",
    "wc",
    "xxd",
    "xzcat",
    "yes",
    "zcat",
    "zgrep",
    "zstdcat",
    // These write either to a file or to their output.
    "bunzip2",
    "bzip2",
    "dd",
    "gunzip",
    "gzip",
    "shuf",
    "sort",
    "unxz",
    "unzstd",
    "xz",
    "zstd",
];
const OF_GIT: &[&str] =
    &["blame", "cat-file", "diff", "grep", "log", "ls-files", "ls-tree", "rev-list", "show", "status"];

/// `command` is a simple command's words as they are written. In doubt it says no.
pub(super) fn only_prints(command: &[u8]) -> bool {
    let command = String::from_utf8_lossy(command);
    let mut words = command.split_whitespace().skip_while(|&word| matches!(word, "exec" | "command"));
    let name = words.next().unwrap_or_default();
    let name = name.strip_prefix("/usr/bin/").or_else(|| name.strip_prefix("/bin/")).unwrap_or(name);
    match name {
        "find" => !words.any(|word| ["-exec", "-ok", "-delete", "-f"].iter().any(|action| word.starts_with(action))),
        "sed" => !words.any(|word| word.contains(['w', 'W']) || word.starts_with("-f") || word.starts_with("-i")),
        "awk" => {
            !words.any(|word| word.contains(['>', '|']) || ["system", "exit", "-f"].iter().any(|it| word.contains(it)))
        }
        "git" => words.next().is_some_and(|verb| OF_GIT.contains(&verb)),
        "docker" | "kubectl" => words.next() == Some("logs"),
        "openssl" => !words.any(|word| word.ends_with("out")),
        "tar" => match words.next().map(|flags| flags.strip_prefix('-').unwrap_or(flags)) {
            Some(flags) if flags.starts_with('c') => {
                !flags.contains('f') && !command.contains(" -f") || command.contains("f - ")
            }
            flags => flags.is_some_and(|flags| flags.starts_with('t')),
        },
        _ => ALWAYS.contains(&name),
    }
}
