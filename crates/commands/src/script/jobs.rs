//! Makes `wait` report every failure of the jobs that it waits for.
//!
//! Bash keeps only the last stage's status of a job that has ended. So a failed stage leaves a file, named after the shell
//! that started the job and the job's number there. And a bare `wait` gives no status at all, so a function takes its place.

/// Follows each `&`.
pub(super) const ENROL: &str =
    " { _sh_jobs[$!]=${BASHPID-}.${_sh_count-0} _sh_stopped[$!]= _sh_count=$((${_sh_count-0} + 1)); } 2>&-; ";

pub(super) const NOTE_FAILURE: &str = "[[ $_sh_status = 0 || ! -o pipefail || ! ${_sh_note-} ]] || { \
    IFS=' ' builtin read -r _ _ _ _sh_shell _ </proc/self/stat \
    && builtin echo $_sh_status >>\"$_sh_note.$_sh_shell.${_sh_count-0}\" || :; }; ";

/// A job that the script has signalled counts only if it is the last that `wait` names. A status with the job still there
/// means that a trap has run, or that the job is disowned. Before 5.1, bash can't say which job `wait -n` has reported.
pub(super) const WAIT: &str = r#"wait() { { builtin local - _sh_job _sh_last=0 _sh_first=0 _sh_file _sh_named=$#; builtin set +x; } 2>&-;
    if [[ ${1-} = -n && :${2-} != :-* ]] && ((BASH_VERSINFO * 100 + BASH_VERSINFO[1] > 500)); then
        builtin wait -p _sh_job "$@" || _sh_last=$?; [[ ${_sh_job-} ]] && builtin unset "_sh_jobs[$_sh_job]"; builtin return $_sh_last;
    elif [[ ${1-} = -* || $* = *%* ]]; then
        builtin wait "$@" || _sh_last=$?;
        for _sh_job in "${!_sh_jobs[@]}"; do
            builtin kill -0 "$_sh_job" 2>&- || builtin wait "$_sh_job" 2>&- || (($? != _sh_last)) || builtin unset "_sh_jobs[$_sh_job]";
        done; builtin return $_sh_last;
    fi;
    ((_sh_named)) || builtin set -- "${!_sh_jobs[@]}";
    for _sh_job; do
        [[ $_sh_job = [1-9]* && $_sh_job != *[!0-9]* ]] || { builtin wait "$_sh_job"; builtin return; };
        ((_sh_named)) || [[ ${_sh_jobs[_sh_job]-} = "${BASHPID-}".* ]] || continue;
        _sh_last=0 _sh_file=$_sh_note.${_sh_jobs[_sh_job]-}; builtin wait "$_sh_job" || _sh_last=$?;
        if ((_sh_last > 126)) && builtin kill -0 "$_sh_job" 2>&-; then
            ((_sh_last > 127 || _sh_named)) && builtin return $_sh_last; continue;
        fi;
        ((_sh_last)) || [[ ! -e $_sh_file ]] || IFS= builtin read -r _sh_last <"$_sh_file" || _sh_last=1;
        ((_sh_first)) || [[ ${_sh_stopped[_sh_job]-} || ${_sh_signalled-} = *:$_sh_last:* ]] || _sh_first=$_sh_last;
        builtin unset "_sh_jobs[$_sh_job]";
    done;
    ((_sh_named)) || { _sh_last=0; builtin wait || _sh_last=$?; };
    builtin return $((_sh_last ? _sh_last : _sh_first)); };
"#;

/// Programs such as `pkill` stop jobs unseen. So a script that may run one is forgiven a job's death by these signals.
pub(super) const SIGNALLED: &str = "_sh_signalled=:129:130:137:143:; ";

/// Notes the jobs that the script signals.
pub(super) const KILL: &str = r#"{ _sh_before=$?; builtin declare -F kill >/dev/null ||
    kill() { { builtin local - _sh_job _sh_target; builtin set +x; } 2>&-;
    [[ ${1-} = -[0lL] || ${1-}${2-} = -[sn]0 ]] || for _sh_target; do
        if [[ $_sh_target = [1-9]* && $_sh_target != *[!0-9]* && ${_sh_jobs[_sh_target]-} ]]; then
            ! builtin kill -0 "$_sh_target" 2>&- || _sh_stopped[_sh_target]=1;
        elif [[ $_sh_target = [%0-9]* || $_sh_target = -[0-9]* && $_sh_target != "$1" ]]; then
            for _sh_job in "${!_sh_jobs[@]}"; do ! builtin kill -0 "$_sh_job" 2>&- || _sh_stopped[_sh_job]=1; done;
        fi;
    done; builtin kill "$@"; };
    ((!_sh_before)) || (builtin exit $_sh_before) && ((1)); } 2>&-;
"#;

/// So that no line of the script moves.
pub(super) fn on_one_line(code: &str) -> String {
    code.lines().flat_map(|line| [line.trim_start(), " "]).collect()
}

/// What a wrapper that passes signals on calls its process, so that the guard doesn't signal its program twice.
pub const RELAY_NAME: &str = "sh-relay";

/// A signal to a job hits its wrappers, and not its programs. One that comes before the program's start is passed on after it.
/// The stage is in no subshell of its own, so that `$!` is its program.
pub(super) const START_PASSING_SIGNALS: &str = "{ { _sh_status=$? _sh_word=$_ _sh_signal= _sh_body=; builtin trap - ERR; \
    for _sh_name in TERM HUP USR1 USR2; do builtin trap \
    '_sh_again=1 _sh_signal='$_sh_name'; builtin kill -$_sh_signal $_sh_body 2>&- || :' $_sh_name; done; \
    : \"$_sh_word\"; ((!_sh_status)) || (builtin exit $_sh_status) && ((1)); } 2>&-; ";

pub(super) const WAIT_PASSING_SIGNALS: &str = "_sh_again=1 _sh_early=$_sh_signal _sh_body=$!; \
    builtin printf sh-relay 2>/dev/null >| /proc/self/comm || :; \
    [[ ! $_sh_early ]] || builtin kill -$_sh_early $! || :; \
    while [[ $_sh_again ]]; do _sh_again= _sh_status=0; builtin wait $! || _sh_status=$?; done; ";
