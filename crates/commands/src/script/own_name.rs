//! Lets a sourced file keep its name in `BASH_SOURCE`, though its wrapped text is read from a descriptor.
//!
//! Bash protects that array only if it has made it itself. If it has inherited a variable of that name, the script can put
//! a plain array in its place, which bash keeps up just the same.

use super::arguments::start_of_text;
use super::asides::NOTHING;
use bytes::Bytes;
use offshoot_bash::has;

const NAME: &str = "BASH_SOURCE";

/// It finds out whether that has worked.
pub(super) const PRELUDE: &str =
    "_sh_can_name=; if builtin unset -v BASH_SOURCE 2>&-; then BASH_SOURCE=(); _sh_can_name=1; fi; ";
/// Tells the program that wraps included text.
pub(super) const SETTING: &str = "_sh_can_name=${_sh_can_name-} ";

/// What the shell that these arguments run should inherit. The file of a `BASH_ENV` would see that before the prelude.
pub fn opening_variable(argv: &[Bytes], env: &[(Bytes, Bytes)]) -> Option<&'static str> {
    let has_prelude = super::may_leave_note(argv) && start_of_text(argv).is_some_and(|text| has(text, PRELUDE) > 0);
    (has_prelude && !env.iter().any(|(name, _)| name == "BASH_ENV")).then_some(NAME)
}

pub(super) fn can_be_given() -> bool {
    std::env::var_os("_sh_can_name").is_some_and(|value| !value.is_empty())
}

pub(super) fn is_used_in(text: &[u8]) -> bool {
    has(text, NAME) > 0
}

/// The text to source, which evaluates the file's from `_sh_text[1]`. A function takes its file's name when it is parsed, so
/// the name can't be set on the file's own first line. The file starts with the `set -x` and `$?` that it would have had,
/// and with the `PIPESTATUS` if any text names that.
pub(super) fn loader(quoted_path: &[u8], names_statuses: bool) -> Vec<u8> {
    let (prepare, restore) = match names_statuses {
        true => (
            r#"builtin printf -v _sh_replay '|(builtin exit %s) 2>&-' "${_sh_entry[@]:2}"; "#,
            format!("if ((_sh_entry)); then ${{_sh_replay#?}} && ! {NOTHING}; else ${{_sh_replay#?}} || {NOTHING}; fi"),
        ),
        false => ("", "((!_sh_entry)) || (builtin exit $_sh_entry) && ((1))".into()),
    };
    let rest = format!(
        "; builtin set +x; {prepare}eval \"[[ ${{_sh_entry[1]}} != *x* ]] || builtin set -x; {restore}; ${{_sh_text[1]}}\""
    );
    [br#"_sh_entry=("$?" "$-" "${PIPESTATUS[@]}"); BASH_SOURCE[0]="#, quoted_path, rest.as_bytes()].concat()
}
