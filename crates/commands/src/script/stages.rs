//! Lets a pipeline's reader stop early, without cutting its writer short.
//!
//! A relay is a stage of its own behind each writer, and takes the rest of the output once every reader has gone. So no process
//! comes between bash and a stage, but for two whose status bash would get wrong: a printer, which may die of SIGPIPE, and a
//! job's writer, whose status bash forgets. The text is whole in itself, since its function may be exported.

use super::asides::{Manner, NOTHING, computing, replay};
use super::substitutions::{NOTE, SIGNAL};
use super::{Edit, HAS_NO_READER, LOST_READER, Order, jobs, quoted_text};
use offshoot_bash::{Output, Pipeline, Writer};

/// The numbers here are those of [`DRAIN`].
const CUT_OFF: &str = "a stage of a pipeline was cut off: 10 s or 256 MiB after its reader had stopped, it was still at \
    work. Send its output to a file, or allow that with { stage || true; }";

/// The next reader must see its end first. An input that has ended costs no process. Before 5.1, `[[ -o pipefail ]]` is false
/// once any function has used `local -`.
pub(super) const DRAIN: &str = "[[ $SHELLOPTS != *pipefail* ]] || { exec >&-; \
    ! builtin read -r -d '' -n 1 -t 10 _sh_word \
    || command \"$(command -pv timeout || builtin echo timeout)\" 10 \"$(command -pv head || builtin echo head)\" \
    -c 268435456 >/dev/null 2>&1 || :; }; ";

/// What a process of ours starts with. The script may have functions with the names of built-ins.
const OWN_PROCESS: &str = "builtin set +eux; builtin unset IFS TMOUT; builtin trap - ERR DEBUG RETURN; ";

/// Copies its input to descriptor 4, and exits if that ends. Like a pipe, it is deaf to signals. `cat` finds out that its
/// reader has gone only by writing, and its writer may be silent for good, so the shell looks each second.
///
/// `wait` now and then loses a substitution's status. So descriptor 3 gives `cat`'s id, an empty line at its end, which a
/// time-out may swallow, and its status. Before 4.0, `read` doesn't tell a time-out from an end.
const COPY: &str = "_sh_deaf=(HUP INT QUIT USR1 USR2 ALRM TERM); builtin trap \"\" \"${_sh_deaf[@]}\"; \
    _sh_cat=/bin/cat; [[ -x $_sh_cat ]] || _sh_cat=$(command -pv cat || builtin echo cat); \
    if ((BASH_VERSINFO < 4)); then command \"$_sh_cat\" >&4; else \
    exec 3< <(builtin trap \"\" \"${_sh_deaf[@]}\"; exec \"$_sh_cat\" <&0 >&4 & \
    builtin echo \"$!\"; builtin wait \"$!\"; builtin printf \"\\n%d\\n\" \"$?\"); builtin read -u 3; _sh_pid=$REPLY; \
    until builtin read -t 1 -u 3; (($? < 129)); do ! builtin read -t 0 <&4 || builtin kill -9 \"$_sh_pid\"; done; \
    [[ $REPLY ]] || builtin read -u 3; [[ $REPLY = 0 ]]; fi 2>/dev/null && builtin exit; \
    _sh_status=1; exec >&4 4>&-; ";

/// Runs a printer, and keeps what it says. Its output goes by a descriptor that is free, since it may read any of the script's.
const HEAR: &str = r#"_sh_fd=9; while [[ -e /dev/fd/$_sh_fd ]]; do ((++_sh_fd)); done; builtin eval '{ _sh_said=$("$@" 2>&1 '">&$_sh_fd $_sh_fd>&-); } $_sh_fd>&1""#;

/// Goes before a printer's words. It is the stage's only command, or the substitution's.
pub(super) const PRINT: &str = "${BASH_VERSION+\"_sh_print\"} ";

/// What the edits of one text's pipelines have in common.
#[derive(Clone, Copy)]
pub(super) struct Setting {
    pub manner: Manner,
    pub may_wait: bool,
}

pub(super) fn edits(pipeline: &Pipeline, setting: Setting, line: impl Fn(usize) -> String) -> Vec<Edit> {
    let Setting { manner, may_wait } = setting;
    let restates = manner.stages_max.is_some() && !pipeline.is_job;
    let mut edits = Vec::new();
    let mut add = |at: usize, order, text: String| edits.push((at..at, order, text.into()));
    for Writer { text, is_time, joins_stderr, output } in &pipeline.writers {
        let (line, stderr) = (line(text.start), if *joins_stderr { " 2>&1" } else { "" });
        let complaint = (!pipeline.is_ignored).then(|| complaint(&line, pipeline.is_job));
        let relay = match *output {
            Output::PartOfWork => Some(relay(&drain(complaint.as_deref()))),
            Output::Dispensable => {
                // A built-in's SIGPIPE would end the stage before its `|| true`.
                add(text.start + 1, Order::First, format!(" {}", manner.aside("builtin trap 'builtin exit 0' PIPE")));
                Some(relay(&drain(None)))
            }
            Output::OnlyWork { words } => {
                add(text.start, Order::OpenPrinter, format!("{{ {}", printer(manner, complaint.as_deref())));
                add(words, Order::Word, PRINT.into());
                add(text.end, Order::ClosePrinter, format!("{stderr}; }} "));
                restates.then(|| relay(""))
            }
        };
        if pipeline.is_job && may_wait {
            add(text.start, Order::OpenJob, format!("{{ ( {}", if *is_time { "\\" } else { "" }));
            add(
                text.end,
                Order::CloseJob,
                format!("{stderr} ) <&0 & {{ {OWN_PROCESS}{}}} 2>&-; }} ", jobs::keep_status()),
            );
        }
        if let Some(relay) = relay {
            add(text.end + 1 + usize::from(*joins_stderr), Order::First, format!(" {relay} |"));
        }
    }
    if restates {
        let stages = pipeline.writers.len() + 1;
        let replay = replay("PIPESTATUS", (0..stages).map(|stage| 2 * stage));
        // Before 5.2, bash loses its way in a substitution with such a `case`, unless that is in braces.
        add(pipeline.text.start, Order::OpenRestating, format!("{{ case $((_sh_stages = {stages})) in (*) "));
        let close = format!("; {}; {replay} && {NOTHING};; esac; }} ", computing("_sh_stages = 0"));
        add(pipeline.text.end, Order::CloseRestating, close);
    }
    edits
}

/// A trap may run before a pipeline's relays have been taken out of `PIPESTATUS`. Gives code for the shell that sets the trap,
/// and a word to evaluate in front of the trap's text.
pub(super) fn restating_in_trap() -> (String, &'static str) {
    let table = format!(
        r#"_sh_replays=([1]='(builtin exit "$PIPESTATUS")'); for ((_sh_at = 2; _sh_at < 65; ++_sh_at)); do
        _sh_replays[_sh_at]="${{_sh_replays[_sh_at - 1]%% && *}} | (builtin exit \"\${{PIPESTATUS[2 * $_sh_at - 2]}}\") && {NOTHING}; "; done; "#
    );
    (
        table,
        r#""${_sh_replays[${#PIPESTATUS[@]} > 1 && ${#PIPESTATUS[@]} == 2 * ${_sh_stages-0} - 1 ? _sh_stages : 0]-}""#,
    )
}

/// Defines what fails the script, even in a condition. A job's failure is for `wait` to report.
fn complaint(line: &str, is_job: bool) -> String {
    let (start, tell) = match is_job {
        true => (jobs::FIND_JOB, jobs::note(".cut") + &jobs::note("")),
        false => ("", [NOTE, SIGNAL].concat()),
    };
    format!("{start}_sh_cut() {{ _sh_status=141; builtin echo \"{line}: {CUT_OFF}\" >&2; {tell}builtin exit 141; }}; ")
}

/// A writer that is silent by then may never write again, and may be a daemon. It gets a reader that the shell doesn't wait for.
fn drain(complaint: Option<&str>) -> String {
    let Some(complaint) = complaint else { return DRAIN.into() };
    let read = "builtin read -r -d \"\" -n 1";
    format!(
        "[[ $SHELLOPTS = *pipefail* ]] || builtin exit 0; {DRAIN}{complaint}{read} -t 1; \
         case $? in (0) _sh_cut;; (1) ;; (*) {{ {read} && _sh_cut; }} <&0 & esac; "
    )
}

/// One stage, which does the rest once its reader has gone. If its copy has failed, so does the script. Another kind of shell
/// may have been sent its function, and only copies. The trace may go to any descriptor, so it is turned off first.
/// Before 5.1, POSIX mode has no `<(...)`. Under a low `ulimit -n`, that would get descriptor 3 if it were free.
fn relay(rest: &str) -> String {
    let code = format!(
        "exec 3</dev/null 4>&1 >/dev/null; {COPY}{HAS_NO_READER} || {{ builtin echo the relay of a pipeline has failed >&2; {NOTE}{SIGNAL}\
         builtin exit $_sh_status; }}; {rest}builtin exit 0"
    );
    format!(
        "{{ {{ {OWN_PROCESS}builtin unset -f exec command; builtin set +o posix; }} 2>&- >/dev/null || exec cat; builtin eval {}; }}",
        quoted_text(&code)
    )
}

/// Defines the function of [`PRINT`]. A printer that has lost its reader succeeds, unless it had complained by then: `cat` goes
/// on after a file that it can't read. One that follows files may wait for them. Other text may have made a function of its name.
pub(super) fn printer(manner: Manner, complaint: Option<&str>) -> String {
    let body = format!(
        "if builtin declare -F -- \"$1\" >/dev/null; then \"$@\" | {}; builtin exit; fi; {{ {OWN_PROCESS}}} 2>&-; \
         if [[ \" $* \" = *'tail '* && \" $* \" =~ \\ (--follow|-[[:alnum:]]*[fF]) ]]; then _sh_said=; \"$@\"; \
         else {HEAR}; fi; _sh_status=$?; \
         [[ ! $_sh_said ]] || builtin printf '%s\\n' \"$_sh_said\" >&2; \
         if {LOST_READER}; then [[ ! $_sh_said ]]; builtin exit; fi; builtin exit $_sh_status",
        relay(&drain(complaint))
    );
    let function = format!("_sh_print() {{ {{ builtin set +x; }} 2>&-; {body}; }}");
    Manner { may_start_jobs: false, ..manner }.aside(&format!("builtin eval {}", quoted_text(&function)))
}
