//! Code of ours that runs in the script's own shell, and must leave no mark there.
//!
//! A command changes `$?`, `$_` and `PIPESTATUS`, so those are put back. `set -x` shows nothing of a group whose `stderr` is
//! closed. But bash gives a job its input only while the last compound command with any redirection had one of `stdin`. So
//! wherever a job may start, the code is an `eval` instead, which costs a few lines of the trace.

use super::quoted_text;

/// Succeeds, and leaves `$_`, `PIPESTATUS` and the trace alone.
pub(super) const NOTHING: &str = "for _sh_word in; do :; done";

/// Does likewise, and works the arithmetic out.
pub(super) fn computing(arithmetic: &str) -> String {
    format!("for _sh_word in ${{-:0:({arithmetic}), 0}}; do :; done")
}

/// A pipeline whose stages end with these elements of the array.
pub(super) fn replay(array: &str, elements: impl Iterator<Item = usize>) -> String {
    Vec::from_iter(elements.map(|at| format!("(builtin exit \"${{{array}[{at}]}}\") 2>&-"))).join(" | ")
}

#[derive(Clone, Copy)]
pub(super) struct Manner {
    pub may_start_jobs: bool,
    /// The most stages that `PIPESTATUS` may hold, if any text names that.
    pub stages_max: Option<usize>,
}

impl Manner {
    /// One command, whose status is that of the code.
    pub fn unseen(self, code: &str) -> String {
        match self.may_start_jobs {
            true => format!("builtin eval {} 2>&-", quoted_text(code)),
            false => format!("{{ {code}; }} 2>&-"),
        }
    }

    /// Must come first.
    pub fn save(self) -> &'static str {
        match self.stages_max {
            Some(_) => "_sh_status=$? _sh_word=$_ _sh_statuses=(\"${PIPESTATUS[@]}\")",
            None => "_sh_status=$? _sh_word=$_",
        }
    }

    pub fn restore(self) -> String {
        let code = format!(": \"$_sh_word\"; {}", self.restore_statuses());
        if self.may_start_jobs { code } else { self.unseen(&code) }
    }

    /// Neither `-e` nor an `ERR` trap heeds it.
    pub fn restore_statuses(self) -> String {
        let Some(stages_max) = self.stages_max else {
            return "((!_sh_status)) || (builtin exit \"$_sh_status\") && ((1))".into();
        };
        let branch = |stages| format!("({stages}) {};; ", replay("_sh_statuses", 0..stages));
        let replay = format!("case ${{#_sh_statuses[@]}} in {}esac", String::from_iter((1..=stages_max).map(branch)));
        format!("if ((_sh_status)); then {replay} && ! {NOTHING}; else {replay} || {NOTHING}; fi")
    }

    /// A list of commands that the next one can't tell has run.
    pub fn aside(self, code: &str) -> String {
        format!("{} || :; {}; ", self.unseen(&format!("{}; {code}", self.save())), self.restore())
    }
}
