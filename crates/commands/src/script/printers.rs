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
    "wc",
    "xzcat",
    "yes",
    "zcat",
    "zgrep",
    "zstdcat",
];
const OF_GIT: &[&str] =
    &["blame", "cat-file", "diff", "grep", "log", "ls-files", "ls-tree", "rev-list", "show", "status"];

/// Its name, if it only prints. `command` is a simple command's words as they are written. In doubt it says no.
pub(super) fn printer(command: &[u8]) -> Option<&str> {
    let mut words =
        str::from_utf8(command).ok()?.split_whitespace().skip_while(|&word| matches!(word, "exec" | "command"));
    let path = words.next().unwrap_or_default();
    let name = path.strip_prefix("/usr/bin/").or_else(|| path.strip_prefix("/bin/")).unwrap_or(path);
    only_prints(name, &Vec::from_iter(words.map(|word| word.trim_matches(['"', '\''])))).then_some(path)
}

/// An option that makes the status a verdict, or that names a file to write, is more than printing.
fn only_prints(name: &str, words: &[&str]) -> bool {
    let starts = |starts: &[&str]| words.iter().any(|word| starts.iter().any(|it| word.starts_with(it)));
    let mentions = |parts: &[&str]| words.iter().any(|word| parts.iter().any(|it| word.contains(it)));
    let has_option = |letter, long| starts(&[long]) || words.iter().any(|word| has_letter(word, letter));
    let operands = || words.iter().filter(|word| !word.starts_with('-'));
    let first = words.first().copied().unwrap_or_default();
    match name {
        "find" => !starts(&["-exec", "-ok", "-delete", "-f"]),
        "sed" => !(mentions(&["w", "W"]) || has_option('f', "--file") || has_option('i', "--in-place")),
        "awk" => !mentions(&[">", "|", "system", "exit", "-f"]),
        "git" => {
            OF_GIT.contains(&first) && !starts(&["--exit-code", "--check", "--quiet", "--error-unmatch", "--output"])
        }
        "jq" => !(has_option('e', "--exit-status") || mentions(&["halt_error", "error("])),
        "docker" | "kubectl" => first == "logs",
        "openssl" => !words.iter().any(|word| word.ends_with("out")) && !mentions(&["verify", "-check"]),
        "dd" => !starts(&["of="]),
        "shuf" | "sort" => !(has_option('o', "--output") || has_option('c', "--check") || starts(&["-C"])),
        "uniq" | "xxd" => operands().filter(|word| word.parse::<u64>().is_err()).count() < 2,
        "bunzip2" | "bzip2" | "gunzip" | "gzip" | "unxz" | "unzstd" | "xz" | "zstd" => {
            !has_option('t', "--test") && (has_option('c', "--stdout") || operands().count() == 0)
        }
        "tar" => {
            let flags = first.strip_prefix('-').unwrap_or(first);
            let names_file = |&at: &usize| {
                at == 0 && flags.contains('f')
                    || has_letter(words[at], 'f')
                    || words[at].split('=').next() == Some("--file")
            };
            let is_stdout = |at: usize| words[at].ends_with('-') || words.get(at + 1) == Some(&"-");
            flags.starts_with('t') || flags.starts_with('c') && (0..words.len()).filter(names_file).all(is_stdout)
        }
        _ => ALWAYS.contains(&name),
    }
}

fn has_letter(word: &str, option: char) -> bool {
    word.starts_with('-') && !word.starts_with("--") && word.contains(option)
}

/// Whether this command is there for its status alone. Outside a condition, that is a verdict.
pub(super) fn only_checks(command: &[u8]) -> bool {
    let command = String::from_utf8_lossy(command);
    let mut words = command.split_whitespace();
    match words.next() {
        Some("grep") => words.any(|word| has_letter(word, 'q')),
        name => matches!(name, Some("test" | "[" | "[[")),
    }
}
