//! Lets a pipeline's reader stop early, without cutting its writer short.
//!
//! One call of a printer may die of SIGPIPE. Any other stage keeps a reader: the next stage's wrapper takes the rest of its
//! output, or a relay does if that has none. If the output never ends, the stage loses its reader after all, which fails the
//! script even in a condition.

use super::inclusions::refusal;
use super::substitutions::{NOTE, SIGNAL};
use super::{Edit, HAS_NO_READER, LOST_READER, STAGE_START, jobs};
use offshoot_bash::{Output, Stage};

/// The numbers here are those of [`DRAIN`].
const CUT_OFF: &str =
    "a stage of a pipeline was cut off: 10 s or 256 MiB after its reader had stopped, it was still at work";

/// The next reader must see its end first. An input that has ended costs no process.
pub(super) const DRAIN: &str = "[[ ! -o pipefail ]] || { exec >&-; ! builtin read -r -d '' -n 1 -t 10 _sh_word \
    || command \"$(command -pv timeout || builtin echo timeout)\" 10 \"$(command -pv head || builtin echo head)\" \
    -c 268435456 >/dev/null 2>&1 || :; }; ";

pub(super) fn edits(stage: &Stage, line: &str) -> [Edit; 2] {
    // A group keeps the relay out of `PIPESTATUS`. A job has none of that, and its stages must stay the shell's children.
    let is_grouped = stage.needs_relay && !stage.is_job;
    let start = [if is_grouped { "{ " } else { "" }, STAGE_START].concat();
    let mut end = format!(
        "{} ) <&0 & {{ _sh_status=0; builtin wait $! || _sh_status=$?; ",
        if stage.joins_stderr { " 2>&1" } else { "" }
    );
    end += &verdict(stage, line);
    end += if stage.is_job { jobs::NOTE_FAILURE } else { "" };
    end += if stage.drains { DRAIN } else { "" };
    end += "builtin exit $_sh_status; } 2>&-; } ";
    if stage.needs_relay {
        end += &format!(
            "| ( builtin trap - ERR; command \"$(command -pv cat || builtin echo cat)\" && builtin exit; _sh_status=$?; \
             {HAS_NO_READER} || {{ {}builtin exit $_sh_status; }}; {DRAIN}) 2>/dev/null{} ",
            if stage.is_job { jobs::NOTE_FAILURE } else { "" },
            if is_grouped { "; }" } else { "" }
        );
    }
    let (at, (length, bar)) = (&stage.text, if stage.joins_stderr { (2, "|") } else { (0, "") });
    [
        (at.start..at.start, 4, (start + if stage.is_time { "\\" } else { "" }).into()),
        (at.end..at.end + length, 2, (end + bar).into()),
    ]
}

/// What it means if the stage has lost its reader. A job's failure is for `wait` to report.
fn verdict(stage: &Stage, line: &str) -> String {
    let fail_if = |test: &str, why: &str| {
        let tell = if stage.is_job { jobs::NOTE_CUT.into() } else { format!("{{ {NOTE}{SIGNAL}}} 2>&-; ") };
        format!(
            "[[ $_sh_status != 0 && -o pipefail ]] && {test}; }} 2>&- && {{ builtin echo \"{line}: {why}. Send its output \
             to a file, or allow that with {{ stage || true; }}\" >&2 || :; {tell}}}; {{ "
        )
    };
    match stage.output {
        // With that option the wrapper is in the shell itself, and would end the script as if that were over.
        Output::Inherited => {
            let why = format!("{line}: other text has turned lastpipe on: write shopt -s lastpipe in this too");
            format!("builtin shopt -q lastpipe; }} 2>&- && {{ {}; }}; {{ ", String::from_utf8_lossy(&refusal(&why)))
        }
        Output::Dispensable => format!("if {LOST_READER}; then _sh_status=0; fi; "),
        _ if stage.is_ignored && stage.output == Output::PartOfWork => String::new(),
        Output::PartOfWork => fail_if(HAS_NO_READER, CUT_OFF),
        // Other text may have made a function of that name.
        Output::OnlyWork(name) => {
            let forgive =
                format!("if {LOST_READER} && ! builtin declare -F {name} >/dev/null; then _sh_status=0; fi; ");
            let why = format!("the function {name} was cut off when its reader stopped");
            forgive + &if stage.is_ignored { String::new() } else { fail_if(LOST_READER, &why) }
        }
    }
}
