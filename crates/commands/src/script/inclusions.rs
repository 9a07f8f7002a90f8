//! Reaches the pipelines in text that a script runs with `eval`, `source` or `trap`, which is known only then.
//!
//! The command's words are put in an array. A function hands them to this same program, which prints shell code that
//! replaces them with words for the wrapped text. They go on its input, since they may hold secrets.

use super::asides::{Manner, NOTHING};
use super::{Edit, Order, Part, Rules, own_name, quoted, stages, unwrapped, wrapped};
use offshoot_bash::Inclusion;
use offshoot_os::{path_bytes, path_from_bytes};
use std::io::{self, Read, Write};
use std::path::PathBuf;

/// A plain assignment would take the status of a `$(...)` among the words.
const START: &str = "{ declare _sh_status=$? ";
/// A function that was exported to another shell finds no hook there, and runs as it was written.
const HOOK: &str = "); \"${_sh_hook:-:}\" 2>&- && ";
const RUN: &[u8] = b"\"${_sh_words[@]}\"; } ";
/// Where the pipe of a `source <(...)` is put, since an array's would be closed before it is read.
const PIPED: &[u8] = b"/dev/fd/61";
/// Where this program finds the script's `stdin`.
const STDIN: &str = "/dev/fd/60";
/// A variable with a letter for each of the [`Rules`] that holds so far.
pub(super) const RULES: &str = "_sh_rules";

pub(super) fn edits(
    manner: Manner,
    prefix_text: &[u8],
    Inclusion { prefix, end, is_piped, .. }: &Inclusion,
) -> [Edit; 2] {
    let (word, redirection) = if *is_piped { (PIPED, &b"61< "[..]) } else { Default::default() };
    let (save, restore) = match manner.stages_max {
        Some(_) => ("_sh_statuses=(\"${PIPESTATUS[@]}\") ", manner.restore_statuses() + "; "),
        None => Default::default(),
    };
    let after = [word, format!("{HOOK}{NOTHING}; {restore}").as_bytes(), prefix_text, RUN, redirection].concat();
    [(prefix.clone(), Order::Word, format!("{START}{save}_sh_words=(").into()), (*end..*end, Order::First, after)]
}

/// Defines the function. Text that can hold no pipeline, substitution, sender or other inclusion costs no process.
pub(super) fn hook() -> Vec<u8> {
    let settings = format!("{RULES}=${{{RULES}-}} ");
    let start = "_sh_hook=_sh_wrap; _sh_wrap() { local _sh_code; \
        case ${_sh_words[0]-} in eval | trap | source | .) ;; *) return $_sh_status;; esac; \
        case \"${_sh_words[0]}${_sh_rules//[!n]}:${_sh_words[*]:1}\" in ";
    let call = "trapn:* | *PIPESTATUS* | [et]*:*kill* | [et]*:*\\$\\(* | [et]*:*[\\`\\|\\&.]* | [et]*:*[\\<\\>]\\(* | [et]*:*eval* | *source* | .*) \
        _sh_code=$(exec 60<&0; builtin printf '%s\\0' \"${_sh_words[@]}\" | ";
    let end = b" script 2>/dev/null) || _sh_code=";
    [
        start.as_bytes(),
        call.as_bytes(),
        settings.as_bytes(),
        own_name::SETTING.as_bytes(),
        &program(),
        end,
        &quoted(&unwrapped::watch()),
        b"; builtin eval \"$_sh_code\";; esac; return $_sh_status; }; ",
    ]
    .concat()
}

/// How a script calls this program. The guard is the shell's parent, and that name holds even if the file has been replaced.
/// In a container, variables say where it is.
pub(super) fn program() -> Vec<u8> {
    match cfg!(target_os = "linux") {
        true => br#"${_sh_loader+"$_sh_loader"} ${_sh_loader+"--library-path"} ${_sh_loader+"${_sh_loader%/*}"} "${_sh_program-/proc/$PPID/exe}""#.to_vec(),
        false => quoted(path_bytes(&std::env::current_exe().unwrap_or_default())),
    }
}

/// Prints the code for the words on its input, and exits. It fails if their pipelines can't be reached.
pub fn script_main() -> ! {
    let print = || {
        let (mut input, mut out) = (Vec::new(), io::stdout());
        io::stdin().read_to_end(&mut input).ok()?;
        let words = Vec::from_iter(input.strip_suffix(&[0])?.split(|&byte| byte == 0));
        out.write_all(&replacement(&words)?).and_then(|()| out.flush()).ok()
    };
    std::process::exit(i32::from(print().is_none()))
}

fn replacement(words: &[&[u8]]) -> Option<Vec<u8>> {
    let mut rules = Rules::from(&*std::env::var(RULES).unwrap_or_default());
    let code = code_for(words, &mut rules)?;
    let is_check = words.first() == Some(&unwrapped::CHECK.as_bytes());
    Some(if is_check { code } else { [format!("{RULES}={}; ", rules.letters()).into(), code].concat() })
}

fn code_for(words: &[&[u8]], rules: &mut Rules) -> Option<Vec<u8>> {
    let mut if_changed = |text: &[u8]| {
        Some(wrapped(text, Part::Included, rules).unwrap_or_else(|why| refusal(&why))).filter(|new| new != text)
    };
    let all_quoted = |words: &[&[u8]]| Vec::from_iter(words.iter().map(|word| quoted(word))).join(&b' ');
    let new_words = match words {
        [name, command, file, values @ ..] if *name == unwrapped::CHECK.as_bytes() => {
            return unwrapped::may_run(command, file, values).then(Vec::new);
        }
        [b"eval", b"--", parts @ ..] | [b"eval", parts @ ..] => {
            if_changed(&parts.join(&b' ')).map(|new| all_quoted(&[b"eval", &new]))
        }
        [b"trap", b"--", text, signals @ ..] | [b"trap", text, signals @ ..] => {
            let new = if_changed(text);
            let is_code = !signals.is_empty() && !text.starts_with(b"-") && !text.iter().all(u8::is_ascii_digit);
            // Under `set -T`, the replay's own stages would run such a trap, without end.
            let is_inherited = signals.iter().any(|it| it.eq_ignore_ascii_case(b"DEBUG"));
            if is_code && rules.names_statuses && !is_inherited {
                let (table, replay) = stages::restating_in_trap();
                let new = [b"builtin eval ", replay.as_bytes(), &quoted(new.as_deref().unwrap_or(text))].concat();
                let words = all_quoted(&[&[b"trap", &new[..]], signals].concat());
                return Some([table.as_bytes(), b"_sh_words=(", &words, b")"].concat());
            }
            new.map(|new| all_quoted(&[&[b"trap", &new[..]], signals].concat()))
        }
        [_, b"--", name, arguments @ ..] | [_, name, arguments @ ..] => {
            let (file, is_piped) = sourced(name)?;
            let text = Vec::from_iter(std::fs::read(&file).ok()?.into_iter().filter(|&byte| byte != 0));
            let file = quoted(path_bytes(&file));
            let (read, evaluated) = match if_changed(&text) {
                new if is_piped => (new.unwrap_or(text), Vec::new()),
                None => return Some(Vec::new()),
                Some(new) if own_name::can_be_given() => (own_name::loader(&file, rules.names_statuses), new),
                Some(_) if own_name::is_used_in(&text) => return None,
                Some(new) => (new, Vec::new()),
            };
            // In an array it is neither traced by `set -x` nor exported by `set -a`.
            let text = all_quoted(&[&[&read[..], &evaluated], arguments].concat());
            let command = br#"_sh_words=(eval '. /dev/fd/62 "${_sh_text[@]:2}" 62<<<"${_sh_text[0]}"')"#;
            return Some([&unwrapped::exempt(&file)[..], b"_sh_text=(", &text, b"); ", command].concat());
        }
        _ => return None,
    };
    Some(new_words.map_or_else(Vec::new, |words| [b"_sh_words=(", &words[..], b")"].concat()))
}

/// Leaves a failed substitution's note, so that no subshell or condition can hide it.
fn refusal(why: &str) -> Vec<u8> {
    let rest = br#" >&2 || :; builtin echo 2 >> "${_sh_note:-/dev/null}"; builtin kill -URG $$; builtin exit 2"#;
    [b"builtin echo ", &quoted(why.as_bytes())[..], rest].concat()
}

/// The file that `source` would read, and whether reading it here may take its text away.
fn sourced(name: &[u8]) -> Option<(PathBuf, bool)> {
    if matches!(name, b"/dev/stdin" | b"/dev/fd/0" | b"/proc/self/fd/0") {
        return Some((STDIN.into(), true));
    }
    let (path, search) = (path_from_bytes(name), std::env::var_os("PATH").unwrap_or_default());
    let mut on_path = std::env::split_paths(&search).filter(|_| !name.contains(&b'/')).map(|folder| folder.join(&path));
    let file = on_path.find(|file| file.is_file()).unwrap_or(path.clone());
    let is_piped =
        file.starts_with("/dev") && !file.starts_with("/dev/shm") || file.starts_with("/proc") || !file.is_file();
    Some((file, is_piped))
}
