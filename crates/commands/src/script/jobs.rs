//! Makes `wait` report every failure of the jobs that it waits for.
//!
//! Bash keeps only the last stage's status of a job that has ended. So a failed writer's wrapper leaves a file, named after the shell
//! that started the job and the job's number there. And a bare `wait` gives no status at all, so a function takes its place.

use super::asides::{Manner, computing};

/// Follows each `&`.
pub(super) fn enrol() -> String {
    format!(" {}; ", computing("_sh_jobs[$!] = ${BASHPID-0} << 32 | (_sh_count = ${_sh_count-0} + 1)"))
}

/// Sets `_sh_job` in a stage of a job, to what [`enrol`] is about to give that.
pub(super) const FIND_JOB: &str =
    "builtin read -r _ _ _ _sh_job _ 2>&- </proc/self/stat; _sh_job=$((${_sh_job:-0} << 32 | ${_sh_count-0} + 1)); ";

/// The file that ends in `.cut` says that a stage was cut off, which no test of `wait` may take for the job's own failure.
pub(super) fn note(ending: &str) -> String {
    format!("[[ ! ${{_sh_note-}} ]] || builtin echo $_sh_status >>\"$_sh_note.$_sh_job{ending}\"; ")
}

/// What a writer's wrapper does once it has started that. It outlasts a signal to their group for as long as the writer does.
pub(super) fn keep_status() -> String {
    let wait = "while _sh_again=; builtin wait $!; _sh_status=$?; [[ $_sh_again ]]; do :; done";
    format!(
        "builtin trap _sh_again=1 HUP USR1 USR2 ALRM TERM; {FIND_JOB}exec <&- >&-; builtin eval '{wait}'; \
         [[ $_sh_status = 0 || $SHELLOPTS != *pipefail* ]] || {}builtin exit $_sh_status; ",
        note("")
    )
}

/// A job that the script has signalled counts only if it is the last that `wait` names. A status with the job still there
/// means that a trap has run, or that the job is disowned. Before 5.1, bash can't say which job `wait -n` has reported.
/// The jobs are listed in a file if the disk has room, since a `$(...)` isn't told of those that have ended.
pub(super) const WAIT: &str = r#"wait() { builtin local - _sh_job _sh_last=0 _sh_first=0 _sh_file _sh_named=$#; builtin set +x;
    if [[ ${1-} = -n && :${2-} != :-* ]] && ((BASH_VERSINFO * 100 + BASH_VERSINFO[1] > 500)); then
        builtin wait -p _sh_job "$@" || _sh_last=$?;
        [[ ! ${_sh_job-} ]] || { _sh_heed "$_sh_note.${_sh_jobs[_sh_job]-}"; builtin unset "_sh_jobs[$_sh_job]"; }; builtin return $_sh_last;
    elif [[ ${1-} = -* ]]; then
        _sh_wait "$@"; builtin return $_sh_last;
    fi;
    ((_sh_named)) || builtin set -- "${!_sh_jobs[@]}";
    [[ $* != *%* ]] || { builtin local _sh_list; _sh_file=$_sh_note.${BASHPID-}.jobs;
        builtin jobs -l 2>&- >|"$_sh_file" && _sh_list=$(<"$_sh_file") && [[ $_sh_list ]] || _sh_list=$(builtin jobs -l); };
    [[ $* != *%* ]] || for _sh_job; do
        builtin shift; builtin set -- "$@" "$([[ $_sh_job = %* ]] && _sh_job_of "$_sh_job" || builtin echo "$_sh_job")";
    done;
    for _sh_job; do
        [[ $_sh_job = [1-9]* && $_sh_job != *[!0-9]* ]] || { _sh_wait "$_sh_job"; ((_sh_first)) || _sh_first=$_sh_last; continue; };
        ((_sh_named || ${_sh_jobs[_sh_job]-0} >> 32 == ${BASHPID-0})) || continue;
        _sh_last=0 _sh_file=$_sh_note.${_sh_jobs[_sh_job]-}; builtin wait "$_sh_job" || _sh_last=$?;
        if ((_sh_last > 126)) && builtin kill -0 "$_sh_job" 2>&-; then
            ((_sh_last > 127 || _sh_named)) && builtin return $_sh_last; continue;
        fi;
        ((_sh_last)) || [[ ! -e $_sh_file ]] || IFS= builtin read -r _sh_last <"$_sh_file" || _sh_last=1;
        ((_sh_first)) || [[ -e $_sh_file.excused || -e $_sh_file.excused$_sh_last ]] || _sh_first=$_sh_last;
        _sh_heed "$_sh_file"; builtin unset "_sh_jobs[$_sh_job]";
    done;
    ((_sh_named)) || { _sh_last=0; builtin wait || _sh_last=$?; };
    ((_sh_last || !_sh_first)) || builtin echo "line ${BASH_LINENO[0]-}: wait: a job failed with status $_sh_first."
        'To allow that, write wait $job || true' >&2 || :;
    builtin return $((_sh_last ? _sh_last : _sh_first)); };
    _sh_heed() { [[ ! -e $1.cut || -e $1.excused ]] || { builtin echo 141 >>"$_sh_note"; builtin kill -URG ${_sh_nearest-} $$; } || :; };
    _sh_wait() { builtin local _sh_job; _sh_last=0; builtin wait "$@" || _sh_last=$?;
    for _sh_job in "${!_sh_jobs[@]}"; do
        builtin kill -0 "$_sh_job" 2>&- || builtin wait "$_sh_job" 2>&- || (($? != _sh_last)) || builtin unset "_sh_jobs[$_sh_job]";
    done; };
"#;

/// Prints the `$!` of the job that has a `%` name, or that a process is part of. It is for a `$(...)`, and reads
/// `jobs -l` from `_sh_list`, since bash may forget an ended job whenever it has waited for another process.
pub(super) const JOB_OF: &str = r#"_sh_job_of() { IFS=$' \n' _sh_pid=$1 _sh_label=;
    case $1 in
        %[1-9]*) _sh_label="[${1#%}]";; % | %[%+]) _sh_label=+;; %-) _sh_label=-;; %*) _sh_pid=$(builtin jobs -p "$1");;
    esac;
    while [[ $_sh_pid = [%1-9]* && $_sh_pid != $$ ]]; do
        _sh_found=;
        while builtin read -r _sh_stage _sh_word _; do
            [[ $_sh_stage != \[[1-9]*\]* ]] || {
                [[ $_sh_label && $_sh_stage = *"$_sh_label"* ]] && _sh_found=1 || _sh_found=; _sh_stage=$_sh_word; };
            [[ $_sh_stage != "$_sh_pid" ]] || _sh_found=1;
            [[ $_sh_found && $_sh_stage = [1-9]* && $_sh_stage != *[!0-9]* && ${_sh_jobs[_sh_stage]-} ]]
                && builtin echo $_sh_stage && builtin return;
        done <<<"$_sh_pid"$'\n'"$_sh_list";
        builtin read -r _sh_word </proc/$_sh_pid/stat || break;
        builtin set -- ${_sh_word##*\)}; _sh_pid=$2;
    done; builtin return 1; } 2>/dev/null;
"#;

/// Notes what the script's own signals excuse: any status after a request to end, or else only death by that signal. The
/// notes are files, since a subshell may send it. `_sh_excuse` takes a function that turns words into targets, and the words.
pub(super) const EXCUSE: &str = r#"_sh_excuse() { IFS=$' \n' _sh_find=$1 _sh_sent=TERM _sh_list=$(builtin jobs -l); builtin shift; builtin set -f;
    [[ $_sh_find != pgrep ]] || for _sh_word; do
        builtin shift;
        case ${_sh_option-}$_sh_word in
            --signal) _sh_option=--signal=;;
            --signal=*) _sh_sent=${_sh_word#*=} _sh_option=;;
            -[0-9]* | -[A-Z][A-Z]* | -term | -kill | -int | -hup | -sig*) _sh_sent=${_sh_word#-};;
            --echo | --count) ;;
            -[cefinovx]*) [[ $_sh_word = -*[!cefinovx]?* ]] || _sh_word=${_sh_word//[ce]};
                [[ $_sh_word = - ]] || builtin set -- "$@" "$_sh_word";;
            *) builtin set -- "$@" "$_sh_word";;
        esac;
    done;
    [[ $_sh_find = pgrep ]] || case ${1-} in
        -[0lL]) builtin return;;
        -[A-Z1-9]* | -term | -kill | -int | -hup | -sig*) _sh_sent=${1#-}; builtin shift;;
        --signal | -[sn]) _sh_sent=${2-}; builtin shift 2;;
    esac;
    [[ $_sh_sent = [0-9]* ]] || _sh_sent=$(builtin kill -l "$_sh_sent") || builtin return;
    case $_sh_sent in 0) builtin return;; 2 | 3 | 9 | 15) _sh_sent=;; *) _sh_sent=$((128 + _sh_sent));; esac;
    for _sh_target in $($_sh_find "$@"); do
        [[ $_sh_target = 0 || $_sh_target = -$$ ]] && _sh_hit=${!_sh_jobs[*]} || _sh_hit=$(_sh_job_of "${_sh_target#-}");
        for _sh_job in $_sh_hit; do builtin kill -0 $_sh_job && : >>"$_sh_note.${_sh_jobs[_sh_job]}.excused$_sh_sent"; done;
    done; } 2>/dev/null;
    _sh_listed() { builtin printf '%s\n' "$@"; };
    _sh_called() { for _sh_word; do [[ $_sh_word = -* ]] || pgrep -x -- "${_sh_word::15}" || pidof "$_sh_word"; done; };
    _sh_foresee() { until [[ ${1-} != *=* && ( ${1-kill} = *kill || $1 = *killall ) ]]; do builtin shift; done;
        case ${1-} in *pkill) _sh_find=pgrep;; *killall) _sh_find=_sh_called;; *) _sh_find=_sh_listed;; esac;
        _sh_excuse "$_sh_find" "${@:2}"; };
    _sh_send() { builtin local -; builtin set +x; : "$(_sh_foresee "$@" || :)"; "$@"; }; _sh_sends=;
"#;

/// Goes before a sender that no function can stand for. A shell that has only imported the text leaves it out.
pub(super) const SEND: &str = r#"${_sh_sends+"_sh_send"} "#;

/// The commands that send signals, each with the body of the function that takes its place.
const SENDERS: [(&str, &str); 4] = [
    ("kill", r#": "$(_sh_excuse _sh_listed "$@" || :)"; builtin kill "$@""#),
    ("pkill", r#": "$(_sh_excuse pgrep "$@" || :)"; command pkill "$@""#),
    ("killall", r#": "$(_sh_excuse _sh_called "$@" || :)"; command killall "$@""#),
    (
        "xargs",
        r#"builtin local _sh_at=0 _sh_input=$_sh_note.${BASHPID-}.targets _sh_word _sh_option= _sh_from= _sh_end=;
        for _sh_word; do ((++_sh_at)); _sh_word=$_sh_option$_sh_word _sh_option=;
            while [[ $_sh_word = -[0oprtx]?* ]]; do _sh_word=-${_sh_word:2}; done;
            case $_sh_word in
                -[aEdILnPs]) _sh_option=$_sh_word;;
                --arg-file | --delimiter | --max-args | --max-procs | --max-chars) _sh_option=$_sh_word=;;
                --) _sh_end=$_sh_at;;
                -a*) _sh_from=${_sh_word#-a};; --arg-file=*) _sh_from=${_sh_word#*=};; -*) ;; *) break;;
            esac;
        done;
        if [[ /${_sh_word-} != */kill ]]; then command xargs "$@"; else
            command "$(command -pv cat || builtin echo cat)" -- "${_sh_from:--}" >|"$_sh_input" || builtin return;
            : "$(_sh_excuse _sh_listed "${@:_sh_at+1}"
                "$(command "$(command -pv tr || builtin echo tr)" '\0,' '  ' <"$_sh_input")" || :)";
            if [[ $_sh_from ]]; then
                _sh_end=${_sh_end:-$_sh_at}; command xargs "${@:1:_sh_end-1}" -a "$_sh_input" "${@:_sh_end}";
            else command xargs "$@" <"$_sh_input"; fi; fi"#,
    ),
];

/// Has those of [`SENDERS`] that the text may use call [`EXCUSE`], unless the script has its own of that name.
pub(super) fn watch_senders(manner: Manner, may_use: impl Fn(&str) -> bool) -> String {
    let functions = String::from_iter(SENDERS.iter().filter(|(name, _)| may_use(name)).map(|(name, body)| {
        format!(
            "! builtin type _sh_excuse {name} >/dev/null || builtin declare -F {name} >/dev/null \
             || {name}() {{ builtin local -; builtin set +x; {}; }}; ",
            on_one_line(body)
        )
    }));
    if functions.is_empty() {
        return functions;
    }
    manner.aside(functions.trim_end_matches("; "))
}

/// So that no line of the script moves.
pub(super) fn on_one_line(code: &str) -> String {
    code.lines().flat_map(|line| [line.trim_start(), " "]).collect()
}
