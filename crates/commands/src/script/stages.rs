//! Lets a pipeline's reader stop early, without cutting short a stage that has more to do than print.
//!
//! A stage that only prints may die of SIGPIPE. Any other keeps a reader: the next stage's wrapper takes the rest of its
//! output. If that never ends, the stage loses its reader after all, which fails the script even in a condition.

use super::scan::{Output, Stage};
use super::substitutions::{NOTE, SIGNAL};
use super::{Edit, HAS_NO_READER, LOST_READER, Rules, STAGE_START, jobs};

/// The numbers here are those of [`DRAIN`].
const COMPLAINT: &str = "builtin echo \"a stage of a pipeline was cut off: 10 s or 256 MiB after its reader had stopped, it \
    was still at work. Send its output to a file, or allow that with { stage || true; }\" >&2 || :; ";

/// The next reader must see its end first. An input that has ended costs no process.
pub(super) const DRAIN: &str = "[[ ! -o pipefail ]] || { exec >&-; ! builtin read -r -d '' -n 1 -t 10 _sh_word \
    || command \"$(command -pv timeout || builtin echo timeout)\" 10 \"$(command -pv head || builtin echo head)\" \
    -c 268435456 >/dev/null 2>&1 || :; }; ";

pub(super) fn edits(stage: &Stage, rules: Rules) -> Vec<Edit> {
    if stage.is_job && rules.signals_jobs && rules.sends_uncaught_signals {
        return Vec::new();
    }
    let passes_signals = stage.is_job && rules.signals_jobs;
    let start = if passes_signals { jobs::START_PASSING_SIGNALS } else { STAGE_START }.to_owned();
    let mut end = format!(
        "{} {} <&0 & {{ {}",
        if stage.joins_stderr { " 2>&1" } else { "" },
        if passes_signals { "" } else { ")" },
        if passes_signals { jobs::WAIT_PASSING_SIGNALS } else { "_sh_status=0; builtin wait $! || _sh_status=$?; " }
    );
    if stage.output == Output::OnlyWork {
        // Other text may have made a function of such a name.
        let (names, tell) =
            (&stage.printers, if stage.is_ignored || stage.is_job { [":; ", ""] } else { [NOTE, SIGNAL] }.concat());
        end += &format!(
            "if {LOST_READER}; then _sh_status=0; for _sh_word in {names}; do \
             ! builtin declare -F \"$_sh_word\" >/dev/null || {{ _sh_status=141; [[ $- != *e* || ! -o pipefail ]] || {{ {tell}}}; }}; done; fi; "
        );
    }
    if stage.is_job {
        end += jobs::NOTE_FAILURE;
    } else if stage.output == Output::PartOfWork && !stage.is_ignored {
        end += &format!(
            "[[ $_sh_status != 0 && $- = *e* && -o pipefail ]] && {HAS_NO_READER}; }} 2>&- \
             && {{ {COMPLAINT}{{ {NOTE}{SIGNAL}}} 2>&-; }}; {{ "
        );
    }
    if stage.drains {
        end += DRAIN;
    }
    end += "builtin exit $_sh_status; } 2>&-; } ";
    let (at, (length, bar)) = (&stage.text, if stage.joins_stderr { (2, "|") } else { (0, "") });
    vec![
        (at.start..at.start, 4, (start + if stage.is_time { "\\" } else { "" }).into()),
        (at.end..at.end + length, 2, (end + bar).into()),
    ]
}
