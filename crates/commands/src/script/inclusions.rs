//! Reaches the pipelines in text that a script runs with `eval` or `source`, which is known only then.
//!
//! The command's words are put in an array. A function hands them to this same program, which prints shell code that
//! replaces them with words for the wrapped text.

use super::{WATCH, wrapped};
use offshoot_os::{os_str_bytes, path_bytes, path_from_bytes};
use std::ffi::OsString;
use std::io::Write;

pub const START: &str = "{ _sh_status=$? _sh_words=(";
/// A function that was exported to another shell finds no hook there, and runs as it was written.
pub const END: &str = "); { ${_sh_hook:-:} && :; } 2>&-; \"${_sh_words[@]}\"; } ";

/// Defines the function. Text that can hold neither a pipeline nor another inclusion costs no process.
pub fn hook() -> Vec<u8> {
    // The guard is the shell's parent, and that name holds even if the file has been replaced.
    let program = match cfg!(target_os = "linux") {
        true => b"/proc/$PPID/exe".to_vec(),
        false => quoted(path_bytes(&std::env::current_exe().unwrap_or_default())),
    };
    let start = "_sh_hook=_sh_wrap; _sh_wrap() { local code; \
        case \"${_sh_words[0]}:${_sh_words[*]:1}\" in eval:*[\\|.]* | eval:*[\\<\\>]\\(* | *eval*eval* | *source* | .:*) code=$(";
    let end = b" script \"${_sh_words[@]}\" 2>/dev/null </dev/null) || code=";
    [start.as_bytes(), &program, end, &quoted(WATCH.as_bytes()), b"; eval \"$code\";; esac; return $_sh_status; }; "]
        .concat()
}

/// Prints the code for these words, and exits. It fails if their pipelines can't be reached.
pub fn script_main(words: &[OsString]) -> ! {
    let words: Vec<_> = words.iter().map(|word| os_str_bytes(word)).collect();
    let printed = replacement(&words).is_some_and(|code| {
        let mut out = std::io::stdout();
        out.write_all(&code).and_then(|()| out.flush()).is_ok()
    });
    std::process::exit(i32::from(!printed))
}

fn replacement(words: &[&[u8]]) -> Option<Vec<u8>> {
    let text = match words {
        [b"eval", b"--", parts @ ..] | [b"eval", parts @ ..] => parts.join(&b' '),
        [_, file, ..] => sourced(file)?,
        _ => return None,
    };
    let refusal = |why: String| [b"echo ", &quoted(why.as_bytes())[..], b" >&2; exit 2"].concat();
    let new = wrapped(&text, false).unwrap_or_else(refusal);
    let command = match words {
        _ if new == text => return Some(Vec::new()),
        [b"eval", ..] => new,
        // A file that asks for its own name must be read under it.
        _ if text.windows(11).any(|word| word == b"BASH_SOURCE") => return None,
        _ => {
            let arguments = words[2..].iter().map(|argument| quoted(argument));
            let words = [b". /dev/fd/62".to_vec()].into_iter().chain(arguments).chain([b"62<<<".into(), quoted(&new)]);
            Vec::from_iter(words).join(&b' ')
        }
    };
    Some([b"_sh_words=(eval ", &quoted(&command)[..], b")"].concat())
}

/// The file that `source` would read, if reading it here takes nothing away.
fn sourced(name: &[u8]) -> Option<Vec<u8>> {
    let (path, search) = (path_from_bytes(name), std::env::var_os("PATH").unwrap_or_default());
    let on_path = std::env::split_paths(&search).filter(|_| !name.contains(&b'/')).map(|folder| folder.join(&path));
    let file = on_path.chain([path.clone()]).find(|file| file.is_file())?;
    let is_descriptor = file.starts_with("/dev") || file.starts_with("/proc");
    std::fs::read(file).ok().filter(|text| !is_descriptor && !text.contains(&0))
}

fn quoted(text: &[u8]) -> Vec<u8> {
    [b"'", &Vec::from_iter(text.split(|&byte| byte == b'\'')).join(&br"'\''"[..])[..], b"'"].concat()
}
