//! Makes a failure inside `<(...)` or `>(...)` the script's, which bash itself ignores.
//!
//! A wrapper waits for the substitution and holds its pipe meanwhile, so no reader sees an end before the failure is
//! known. It leaves the status in a note beside the working folder, since the shell may have exited by then, and signals
//! the shell, which stops after its current command. SIGURG does nothing to a program that has taken the shell's place.
//!
//! The disk may be full by then. So the note is made beforehand, empty, and is given a length if it can't be written.

use super::asides::Manner;
use super::stages::DRAIN;
use super::{HAS_NO_READER, LOST_READER};
use std::io::Read;
use std::path::Path;

macro_rules! note {
    () => {
        "failed-substitution"
    };
}

const PRELUDE: &str = concat!(
    "_sh_note=${PWD%/*}/",
    note!(),
    "; _sh_stop='[[ ! -s $_sh_note ]] || { builtin read _sh_status <\"$_sh_note\" || _sh_status=1; \
    builtin exit \"$_sh_status\"; }'; builtin trap \"$_sh_stop\" URG; "
);

/// An exported function has no note to write.
pub(super) const NOTE: &str = "[[ ! ${_sh_note-} ]] || builtin echo $_sh_status >> \"$_sh_note\" \
    || [[ -s $_sh_note ]] || command \"$(command -pv dd || builtin echo dd)\" of=\"$_sh_note\" bs=1 seek=1 </dev/null 2>/dev/null || :; ";
pub(super) const SIGNAL: &str = "[[ ! ${_sh_note-} ]] || builtin kill -URG ${_sh_nearest-} $$ || :; ";

/// Follows a command with a [`Role::Assigned`] or a [`Role::Worker`].
pub(super) fn check(manner: Manner, awaits: &str) -> String {
    let stop = manner.unseen("builtin eval \"${_sh_stop-}\"");
    format!("; {}; {awaits}{stop}; {}", manner.unseen(manner.save()), manner.restore())
}

/// The body runs in the wrapper's background, since `body || ...` would turn `-e` off inside it. It gets back the signals
/// that it would have had. Parentheses let its last program take the shell's place, but would give its jobs an input.
pub(super) fn start(manner: Manner, has_jobs: bool) -> String {
    format!("{{ {} {}", if has_jobs { '{' } else { '(' }, manner.aside("builtin trap - ERR INT QUIT"))
}

/// Starts a `$(...)` whose failure nothing would see. It goes on after a failed command, as it does in plain bash.
pub(super) fn relax(manner: Manner) -> String {
    manner.aside("[[ ${_sh_rules-i} = *i* ]] || builtin set +e")
}

/// Starts a `$(...)` in included text that the compiler would have refused. Bash takes arithmetic with a wrapper in it for a command.
pub(super) fn refusal_in_arithmetic(line: &str) -> String {
    format!(
        "builtin echo {line}: bash may ignore the failure of a command substitution in this arithmetic or subscript. \
         Assign it to a variable first >&2; _sh_status=2; {NOTE}builtin echo 1; builtin exit 2; "
    )
}

/// Tells the shell which process holds the pipe of the substitution at this place, and which time round that is.
pub(super) fn enrol(at: usize) -> String {
    format!(
        "[[ ! ${{_sh_note-}} ]] || builtin echo ${{_sh_turn{at}-0}} $BASHPID >| \"$_sh_note.${{_sh_nearest-}}.relay{at}\" || :; "
    )
}

/// Carries the output of the [`Role::Worker`] at this place of the script, and takes the rest once its reader has stopped.
/// If it has to cut that off, it stays a while, so that the shell hears of the failure before it goes on.
pub(super) fn relay(at: usize) -> String {
    format!(
        "> >({{ builtin set +e; builtin trap - ERR; \
         {}PATH=/usr/bin:/bin:$PATH command cat && builtin exit; _sh_status=$?; \
         if {HAS_NO_READER}; then [[ $SHELLOPTS = *pipefail* ]] || builtin exit; ( {DRAIN}); builtin read -r -d '' -n 1 -t 1; \
         (($? == 1)) || PATH=/usr/bin:/bin:$PATH exec sleep 9 </dev/null; \
         elif builtin kill -0 $$; then {NOTE}{SIGNAL}fi; builtin exit; }} 2>/dev/null) ",
        enrol(at)
    )
}

/// Bash leaves a second descriptor of the relay's pipe open. A daemon that got it would keep the reader from seeing an end.
/// The loop is quoted, or bash would spread it over lines, and shift the numbers of those behind it.
pub(super) const CLOSE_SPARE_PIPE: &str = "builtin eval 'for ((_sh_fd = 63; _sh_fd > 2; --_sh_fd)); do \
    if [[ /dev/fd/$_sh_fd -ef /dev/fd/1 ]]; then builtin eval \"exec $_sh_fd>&-\"; builtin break; fi; done'";

/// Waits for the process that has enrolled, while it has no reader and for as long as [`DRAIN`] does. A command that
/// reads nothing may be over before that has started. One that failed may never have started it.
pub(super) fn await_end(manner: Manner, at: usize, line: &str) -> String {
    let nap = "command -p sleep 0.01 || command sleep 0.01 || :";
    let wait = manner.unseen(&format!(
        "_sh_until=$((SECONDS + 11)) _sh_late= _sh_relay=; [[ $- = *e* && $SHELLOPTS = *pipefail* && ${{_sh_note-}} ]] && {{ \
         until IFS=' ' builtin read -r _sh_turn _sh_relay <\"$_sh_note.$BASHPID.relay{at}\" && [[ $_sh_turn = $_sh_turn{at} ]] \
         || ((_sh_status || SECONDS >= _sh_until)); do {nap}; done; \
         while [[ -p /proc/$_sh_relay/fd/1 ]] && builtin read -t 0 0>>\"/proc/$_sh_relay/fd/1\"; do \
         ((SECONDS < _sh_until)) || {{ _sh_late=1 _sh_status=141; {NOTE}break; }}; {nap}; done; }}; \
         [[ ! $_sh_late ]]"
    ));
    format!(
        "{wait} || builtin echo \"{line}: a process substitution was still at work 10 s after its reader \
         had stopped. Start a server with server &, send other output to a file, or end the substitution with || true\" >&2 || :; "
    )
}

/// Opens a group around a command that has substitutions, of which these are awaited. It may be in a subshell, which has
/// lost the trap.
pub(super) fn arm(manner: Manner, awaited: &[usize]) -> String {
    let turns = String::from_iter(awaited.iter().map(|at| format!(" _sh_turn{at}=$((${{_sh_turn{at}-0}} + 1))")));
    format!(
        "{{ {}",
        manner.aside(&format!("_sh_nearest=${{BASHPID-}}{turns}; builtin trap -- \"${{_sh_stop--}}\" URG"))
    )
}

/// What the wrapper of a `>(...)` calls its process, by which the guard knows that it is no daemon.
pub const READER_NAME: &str = "sh-reader";

/// Ends the text of a failed [`Role::TestedSource`], which may stop in the middle of a line or a list.
const RETURN: &str =
    "builtin printf '\\n\\n:\\nbuiltin return %d\\n' $_sh_status; builtin exit $_sh_status; } 2>&-; } ";

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Role {
    Reader,
    /// A `<(...)` that may lose its reader.
    Writer,
    /// One that must not.
    Worker,
    /// A `$(...)`. It sends no signal, since bash 5.2 misreads a trap that runs while it expands the next one.
    Assigned,
    /// Its failure is that of the `source` that reads it, for the script to handle.
    TestedSource,
}

/// Follows the body and the bracket that closes it. A lost reader and the script's own `kill $!` are no failures. Nor is the
/// guard's SIGKILL for a `<(...)` that is left after the shell's exit. The `false` finds out whether `-e` holds here, which
/// it doesn't in a function that is called as a condition.
pub(super) fn end(role: Role, is_tested: bool, enrolment: &str, line: &str) -> String {
    let start = &format!(" <&0 & {{ _sh_killed=; builtin trap '_sh_killed=1; builtin kill $!' TERM; {enrolment}")[..];
    let wait = [
        "builtin wait $! && builtin exit; _sh_status=$?; if [[ $_sh_killed ]] || { ",
        if role == Role::Worker { "[[ $SHELLOPTS != *pipefail* ]] && " } else { "" },
        LOST_READER,
        "; }; then builtin exit $_sh_status; fi; ",
    ];
    // Bash 4.4 ends a substitution at the first `)` that has no partner.
    let look = if is_tested {
        "case $- in (*e*) "
    } else {
        "case $(builtin trap - ERR; builtin false; builtin echo lax) in ('') "
    };
    let kind = if role == Role::Assigned { "command" } else { "process" };
    let complaint = format!(
        "_sh_counts=1;; (*) _sh_counts=;; esac; [[ $_sh_counts ]] || builtin exit $_sh_status; builtin trap '' PIPE; }} 2>&-; \
         {{ builtin set +x; }} 2>&-; builtin echo \"{line}: a {kind} substitution failed with status $_sh_status. \
         To allow that, end it with || true\" >&2 || :; {{ "
    );
    let tell = [
        look,
        &complaint,
        NOTE,
        if role == Role::Assigned { "" } else { SIGNAL },
        "builtin exit $_sh_status; } 2>&-; } ",
    ];
    let naming = ["builtin printf ", READER_NAME, " 2>/dev/null >| /proc/self/comm || :; "];
    let parts = match role {
        Role::Reader => [&[start][..], &naming, &wait, &tell].concat(),
        Role::TestedSource => [&[start][..], &wait, &[RETURN]].concat(),
        _ => [&[start][..], &wait, &["((_sh_status != 137)) || builtin kill -0 $$ || builtin exit; "], &tell].concat(),
    };
    parts.concat()
}

/// Whose script it is. Those that share a folder leave their notes apart.
#[derive(Clone, Copy, PartialEq)]
pub enum Author {
    Command,
    Service,
    Probe,
}

impl Author {
    fn ending(self) -> &'static str {
        match self {
            Self::Command => "",
            Self::Service => "-of-service",
            Self::Probe => "-of-probe",
        }
    }

    /// What its script starts with.
    pub(super) fn prelude(self) -> String {
        format!("{PRELUDE}_sh_note+={}; : >> \"$_sh_note\"; ", self.ending())
    }
}

/// Whether the script that these arguments run may leave a note.
pub fn may_leave_note(argv: &[bytes::Bytes]) -> bool {
    super::arguments::start_of_text(argv).is_some_and(|text| text.starts_with(PRELUDE.as_bytes()))
}

/// Enough for its first line.
const NOTE_BYTES_MAX: u64 = 32;

/// A command in a container may have put a link to one of the machine's files there.
fn open_note(note: &Path) -> std::io::Result<std::fs::File> {
    match note.parent().filter(|_| cfg!(target_os = "linux")) {
        Some(folder) => offshoot_os::supervise::open_beneath(folder, note),
        None => std::fs::File::open(note),
    }
}

/// The status of a substitution that failed in a script which began in `work`. It blocks.
pub fn take_note(work: &Path, author: Author) -> Option<i64> {
    let note = work.with_file_name([note!(), author.ending()].concat());
    let metadata = note.symlink_metadata().ok()?;
    if metadata.len() == 0 {
        return None;
    }
    let mut text = String::new();
    _ = open_note(&note).and_then(|file| file.take(NOTE_BYTES_MAX).read_to_string(&mut text));
    _ = std::fs::remove_file(note);
    Some(text.lines().next().and_then(|status| status.parse().ok()).unwrap_or(1))
}
