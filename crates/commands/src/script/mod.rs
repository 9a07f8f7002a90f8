//! Turns the text of an `sh` into the arguments that run it.
//!
//! A pipeline must fail if any stage does, unless that stage only printed and lost its reader. Bash's `pipefail` makes no such
//! exception, and no trap can change a pipeline's status afterwards. So its stages are put in wrappers, which
//! give the statuses that it should go by. No line moves. See `journal/pipelines.md` and `journal/rule-scripts.md`.

mod inclusions;
mod jobs;
mod own_name;
mod stages;
mod substitutions;
mod unwrapped;

pub use inclusions::script_main;
pub use own_name::opening_variable;
pub use substitutions::{Author, READER_NAME, may_leave_note, take_note};

use bytes::Bytes;
use offshoot_bash::{self as scan, Outline, Refusal, Stop, has};
use std::ops::Range;
use substitutions::Role;

/// Makes `$(a; b)` stop if `a` fails. Bash has had it since 4.4.
const STRICT_SUBSTITUTIONS: &str = "shopt -s inherit_errexit 2>&- || :; ";

/// The stage runs in the wrapper's background, since `stage || ...` would turn `-e` off inside it. It gets back the
/// signals, `$_` and `$?` that it would have had. Closing `stderr` keeps all this out of `set -x`. The script
/// may have functions of its own with the names of built-ins.
const STAGE_START: &str = "{ ( { _sh_status=$? _sh_word=$_; builtin trap - ERR INT QUIT; : \"$_sh_word\"; \
    ((!_sh_status)) || (builtin exit $_sh_status) && ((1)); } 2>&-; ";

/// What a script and the texts that it includes pass on to the next of those.
#[derive(Clone, Copy, Default)]
struct Rules {
    signals_jobs: bool,
    has_job_pipeline: bool,
    /// A variable that names a command may hold `eval` or `source`.
    includes_by_variable: bool,
    /// It has no letter, since the shell knows.
    has_lastpipe: bool,
}

impl Rules {
    fn letters(self) -> String {
        let all = [('s', self.signals_jobs), ('p', self.has_job_pipeline), ('v', self.includes_by_variable)];
        all.into_iter().filter_map(|(letter, holds)| holds.then_some(letter)).collect()
    }
}

impl From<&str> for Rules {
    fn from(letters: &str) -> Self {
        let [signals_jobs, has_job_pipeline, includes_by_variable] = ['s', 'p', 'v'].map(|it| letters.contains(it));
        Self { signals_jobs, has_job_pipeline, includes_by_variable, has_lastpipe: false }
    }
}

/// A wrapper's test of whether its body has only lost its reader. Any program may exit with 141, or meet another broken
/// pipe. But the writing end of a pipe counts as readable only once it has no reader, and `read -t 0` just looks.
const LOST_READER: &str = "[[ $_sh_status = 141 && -p /dev/stdout ]] && builtin read -t 0 <&1";

const HAS_NO_READER: &str = "[[ -p /dev/stdout ]] && builtin read -t 0 <&1";

pub fn argv(author: Author, script: &[u8], env: &[(String, Bytes)]) -> Result<Vec<Bytes>, String> {
    let includes_by_variable = env.iter().any(|(_, value)| scan::starts_with_inclusion(value));
    let has_lastpipe = env.iter().any(|(name, value)| name == "BASHOPTS" && has(value, "lastpipe") > 0);
    let text =
        wrapped(script, Part::Whole(author), &mut Rules { includes_by_variable, has_lastpipe, ..Rules::default() })?;
    Ok(["bash", "-e", "-o", "pipefail", "-c"].map(Bytes::from).into_iter().chain([text.into()]).collect())
}

#[derive(Clone, Copy)]
enum Part {
    /// It starts with what its wrappers need, and those of any text that it includes.
    Whole(Author),
    Included,
}

/// A part of the script, a number that orders what meets at one place, and what replaces that part.
type Edit = (Range<usize>, u8, Vec<u8>);

/// Whether its variables may hold words that aren't in its text.
fn reads_data(script: &[u8]) -> bool {
    ["read", "mapfile", "$(", "`"].iter().any(|word| has(script, word) > 0)
}

/// As `load=source` and `${load:-.}` do.
fn assigns_inclusion(script: &[u8]) -> bool {
    let starts_value = |&at: &usize| script[..at].ends_with(b"=") || script[..at].ends_with(b":-");
    (0..script.len()).filter(starts_value).any(|at| scan::starts_with_inclusion(&script[at..]))
}

fn wrapped(script: &[u8], part: Part, rules: &mut Rules) -> Result<Vec<u8>, String> {
    let outline = match scan::outline_with(script, rules.has_lastpipe) {
        Ok(outline) => outline,
        Err(Stop::Unknown) if unwrapped::mentions_substitution(script) => return Ok(unwrapped::refusal(script)),
        Err(Stop::Unknown) => Outline { is_partial: true, ..Outline::default() },
        Err(Stop::Unended(last_line)) => {
            let last_line = String::from_utf8_lossy(&last_line);
            return Err(format!(
                "a here-document never ends: put `{last_line}` alone on a line, indented as little as any in the script"
            ));
        }
    };
    let Outline { stages, mut inclusions, substitutions, substituting, tested, tested_sources, job_ends, .. } = outline;
    rules.signals_jobs |= scan::signals_jobs(script, &outline.inert);
    rules.has_job_pipeline |= outline.job_pipeline.is_some();
    rules.includes_by_variable |= outline.passes_inclusion || assigns_inclusion(script);
    if rules.signals_jobs && rules.has_job_pipeline {
        let Refusal { why, help } = Refusal::of_signalled_pipeline("a background pipeline");
        return Err(format!("{why}: {help}"));
    }
    let line_ends = Vec::from_iter((0..script.len()).filter(|&at| script[at] == b'\n'));
    let line = |at: usize| {
        let number = line_ends.partition_point(|&end| end < at) + 1;
        format!("line {number}{}", if matches!(part, Part::Included) { " of included text" } else { "" })
    };
    inclusions.retain(|it| !it.is_by_variable || rules.includes_by_variable || reads_data(script));
    let is_partial = outline.is_partial
        || rules.includes_by_variable && outline.has_unreachable_variable
        || has(script, "expand_aliases") > 0;
    let mut edits = Vec::from_iter(stages.iter().flat_map(|stage| stages::edits(stage, &line(stage.text.start))));
    let mut replace = |place, order, parts: &[&str]| edits.push((place, order, parts.concat().into()));
    let awaited = |start: &usize| outline.awaited.get(start).filter(|_| !tested_sources.contains(start));
    for (Range { start, end }, own) in substituting {
        let own = Vec::from_iter(own.into_iter().filter(|at| awaited(at).is_some()));
        let awaits = String::from_iter(own.iter().map(|&at| substitutions::await_end(at, &line(at))));
        let checks = outline.assignments.contains(&start) || !awaits.is_empty();
        replace(start..start, 4, &[&substitutions::arm(&own)]);
        replace(end..end, 1, &[&if checks { substitutions::check(&awaits) } else { String::new() }, "; } "]);
    }
    job_ends.iter().for_each(|&end| replace(end..end, 0, &[jobs::ENROL]));
    outline.direct_senders.iter().for_each(|&start| replace(start..start, 5, &[jobs::SEND]));
    for &Range { start, end } in &substitutions {
        if outline.hidden_captures.contains(&start) {
            replace(start..start, 2, &[&substitutions::refusal_in_arithmetic(&line(start))]);
            continue;
        }
        replace(start..start, 2, &[STAGE_START]);
        let role = match script[start - 2] {
            _ if script[start - 1] == b'`' => Role::Assigned,
            b'$' => Role::Assigned,
            b'>' => Role::Reader,
            _ if tested_sources.contains(&start) => Role::TestedSource,
            _ if awaited(&start) == Some(&false) => Role::Worker,
            _ => Role::Writer,
        };
        let enrolment = if awaited(&start) == Some(&true) { substitutions::enrol(start) } else { String::new() };
        replace(end..end, 3, &[&substitutions::end(role, tested.contains(&start), &enrolment, &line(start))]);
        if role == Role::Worker {
            replace(start..start, 2, &[substitutions::CLOSE_SPARE_PIPE]);
            replace(end..end, 3, &[&substitutions::relay(start)]);
        }
        if scan::is_lone_input(&script[start..end]) {
            replace(start..start, 2, &["command cat "]);
        }
    }
    edits.extend(inclusions.iter().flat_map(|it| inclusions::edits(&script[it.prefix.clone()], it)));
    let mut text = Vec::new();
    if let Part::Whole(author) = part {
        let may_tell = !substitutions.is_empty() || stages.iter().any(|stage| !stage.is_ignored);
        let may_use = |word| !inclusions.is_empty() || !job_ends.is_empty() && has(script, word) > 0;
        text.extend(if may_tell || may_use("wait") || is_partial { author.prelude() } else { String::new() }.bytes());
        if may_use("wait") {
            text.extend(jobs::on_one_line(jobs::WAIT).bytes());
            text.extend(jobs::on_one_line(jobs::JOB_OF).bytes());
            text.extend(jobs::on_one_line(if may_use("kill") { jobs::EXCUSE } else { "" }).bytes());
        }
        text.extend(STRICT_SUBSTITUTIONS.bytes());
        if !inclusions.is_empty() {
            text.extend(own_name::PRELUDE.bytes());
            text.extend(inclusions::hook(*rules));
        }
    }
    let waits = has(script, "wait") > 0;
    if waits || !inclusions.is_empty() || matches!(part, Part::Included) {
        let may_use = |name: &str| match name {
            "kill" if matches!(part, Part::Included) => waits,
            "kill" => has(script, name) > 0 || waits && !inclusions.is_empty(),
            _ => script.split(|byte| b"\n;&|".contains(byte)).any(|it| has(it, name) > 0 && has(it, "kill") > 0),
        };
        text.extend(jobs::watch_senders(may_use).bytes());
    }
    text.extend(if is_partial { unwrapped::watch() } else { Vec::new() });
    text.extend(edited(script, edits));
    Ok(text)
}

fn edited(script: &[u8], mut edits: Vec<Edit>) -> Vec<u8> {
    edits.sort_by_key(|(place, order, _)| (place.start, *order));
    let (mut text, mut copied) = (Vec::new(), 0);
    for (place, _, new) in edits {
        text.extend([&script[copied..place.start], &new].concat());
        copied = place.end;
    }
    text.extend(&script[copied..]);
    text
}

#[cfg(all(test, unix))]
mod tests;
