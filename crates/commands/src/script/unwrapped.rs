//! Ends a script in which text without wrappers would give a wrong result in silence.

use super::inclusions::program;
use super::quoted;
use offshoot_bash::{self as scan, has};

/// The first word by which the trap asks this program about a command.
pub(super) const CHECK: &str = "check";

/// A pipeline that has failed only by SIGPIPE may have made a condition false.
const PIPELINE_CHECK: &str = "[[ $SHELLOPTS != *pipefail* || \" ${PIPESTATUS[*]-}\" != *\" 141 \"*0 ]] || { trap - DEBUG; \
    echo \"SIGPIPE in a pipeline that sh could not look into: run that text with bash, or set +o pipefail\" >&2 || :; \
    kill -PIPE $$; exit 141; }";

/// It leaves a failed substitution's note, so that no subshell or condition can hide it.
const REFUSAL: &str = "trap - DEBUG; echo \"a <(...) or >(...) is in text that sh could not look into, so its failure \
    would be ignored: use a pipeline or a file, or run that text with bash\" >&2 || :; \
    echo 2 >> \"${_sh_note:-/dev/null}\"; kill -URG $$; exit 2";

/// Most commands need no process: they have no substitution or `eval` of their own, and aren't the first of their file.
const IS_PLAIN: &str =
    r"( :$BASH_COMMAND = *[!A-Za-z0-9_]_sh_* || $BASH_COMMAND != *[\<\>]\(* && $BASH_COMMAND != *eval\ * )";
const IS_FILE_KNOWN: &str = r#"( ${BASH_SOURCE:-/dev/} = /dev/* || ${_sh_files-} = *":$BASH_SOURCE:"* )"#;

/// Drops a command that has wrappers. Adds the text of its file, if that is new, and the values of the variables that it names.
const GATHER: &str = "[[ :${_sh_asked[1]} != *[!A-Za-z0-9_]_sh_* ]] || _sh_asked[1]=; \
    [[ ! -f ${BASH_SOURCE-} || $BASH_SOURCE = /dev/* || ${_sh_files-} = *\":$BASH_SOURCE:\"* ]] \
    || _sh_asked[2]=$(<\"$BASH_SOURCE\"); _sh_rest=${_sh_asked[1]}; \
    while [[ $_sh_rest =~ [$][{]?([A-Za-z_][A-Za-z0-9_]*|[0-9])(.*) ]]; \
    do _sh_name=${BASH_REMATCH[1]} _sh_rest=${BASH_REMATCH[2]}; _sh_asked+=(\"${!_sh_name-}\"); done";

/// Sets a trap that looks at each command before it runs, and asks [`may_run`] about a doubtful one. The trap on returns
/// only makes the other one run. What follows sees the `$?` and `$_` that it would have. The trap's own subshell inherits
/// it, and must not ask again.
pub(super) fn watch() -> Vec<u8> {
    let question = format!(
        "{PIPELINE_CHECK}; {{ [[ ${{_sh_asking-}} || {IS_PLAIN} && {IS_FILE_KNOWN} ]] \
         || {{ _sh_asked=(\"$_\" \"$BASH_COMMAND\" '') _sh_asking=1; \
         ( {GATHER}; [[ ${{_sh_asked[*]:1}} != *[\\<\\>]\\(* ]] || builtin printf '%s\\0' {CHECK} \"${{_sh_asked[@]:1}}\" | "
    );
    let answer = format!(
        " script ) 2>/dev/null && _sh_asking= _sh_files+=:${{BASH_SOURCE-}}: \
         && : \"$_sh_asked\"; }}; }} || {{ {REFUSAL}; }}"
    );
    [
        b"_sh_before=$?; set -T; trap : RETURN; trap ",
        &quoted(&[question.as_bytes(), &program(), answer.as_bytes()].concat())[..],
        b" DEBUG; ((!_sh_before)) || (builtin exit $_sh_before) && ((1)); ",
    ]
    .concat()
}

/// Tells the trap that this file has its wrappers.
pub(super) fn exempt(quoted_path: &[u8]) -> Vec<u8> {
    [b"_sh_files+=:", quoted_path, b":; "].concat()
}

/// What runs in place of text that can't be scanned. Bash reports a mistake in it first.
pub(super) fn refusal(text: &[u8]) -> Vec<u8> {
    [b"\"$BASH\" -O extglob -n <<<", &quoted(text)[..], b" || :; ", REFUSAL.as_bytes()].concat()
}

pub(super) fn mentions_substitution(text: &[u8]) -> bool {
    has(text, "<(") + has(text, ">(") > 0
}

/// Answers the trap. The arguments are as in [`GATHER`].
pub(super) fn may_run(command: &[u8], file: &[u8], values: &[&[u8]]) -> bool {
    let substitutes = |text: &[u8]| {
        mentions_substitution(text)
            && !scan::outline(text).is_ok_and(|it| it.substitutions.is_empty() && !it.is_partial)
    };
    let is_eval =
        scan::outline(command).is_ok_and(|it| it.is_partial || it.inclusions.iter().any(|it| !it.is_by_variable));
    let evaluates_one = is_eval && (mentions_substitution(command) || values.iter().any(|text| substitutes(text)));
    !substitutes(command) && !evaluates_one && !substitutes(file)
}
