//! Turns the text of an `sh` into the arguments that run it.
//!
//! A pipeline must fail if any stage does, unless that stage only printed and lost its reader. Bash's `pipefail` makes no such
//! exception, and no trap can change a pipeline's status afterwards. So its stages are put in wrappers, which
//! give the statuses that it should go by. No line moves. See `journal/pipelines.md`.

mod inclusions;
mod jobs;
mod own_name;
mod printers;
mod scan;
mod servers;
mod stages;
mod substitutions;
mod unwrapped;

pub use inclusions::script_main;
pub use jobs::RELAY_NAME;
pub use own_name::opening_variable;
pub use substitutions::{Author, READER_NAME, may_leave_note, take_note};

use bytes::Bytes;
use scan::{Outline, Stop};
use std::ops::Range;
use substitutions::Role;

/// Makes `$(a; b)` stop if `a` fails. Bash has had it since 4.4.
const STRICT_SUBSTITUTIONS: &str = "shopt -s inherit_errexit 2>&- || :; ";

/// The stage runs in the wrapper's background, since `stage || ...` would turn `-e` off inside it. It gets back the
/// signals, `$_` and `$?` that it would have had. Closing `stderr` keeps all this out of `set -x`. The script
/// may have functions of its own with the names of built-ins.
const STAGE_START: &str = "{ ( { _sh_status=$? _sh_word=$_; builtin trap - ERR INT QUIT; : \"$_sh_word\"; \
    ((!_sh_status)) || (builtin exit $_sh_status) && ((1)); } 2>&-; ";

/// What a script passes on to the text that it includes.
#[derive(Clone, Copy, Default)]
struct Rules {
    /// The script may signal its jobs.
    signals_jobs: bool,
    /// It may send signals that no wrapper could pass on.
    sends_uncaught_signals: bool,
    /// A variable that names a command may hold `eval` or `source`.
    includes_by_variable: bool,
}

/// A wrapper's test of whether its body has only lost its reader. Any program may exit with 141, or meet another broken
/// pipe. But the writing end of a pipe counts as readable only once it has no reader, and `read -t 0` just looks.
const LOST_READER: &str = "[[ $_sh_status = 141 && -p /dev/stdout ]] && builtin read -t 0 <&1";

const HAS_NO_READER: &str = "[[ -p /dev/stdout ]] && builtin read -t 0 <&1";

pub fn argv(author: Author, script: &[u8], env: &[(String, Bytes)]) -> Result<Vec<Bytes>, String> {
    let includes_by_variable = env.iter().any(|(_, value)| scan::starts_with_inclusion(value));
    let text = wrapped(script, Part::Whole(author), Rules { includes_by_variable, ..Rules::default() })?;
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

/// Whether it may signal a job's early stages, as `kill %1`, `kill $(jobs -p)` and `pkill -P $$` do. `$!` is the last.
fn signals_jobs(script: &[u8]) -> bool {
    let has_word =
        |text: &[u8], word: &str| text.split(|byte| b" \t\n;&|()`'\"".contains(byte)).any(|it| it == word.as_bytes());
    let mut commands = script.split(|byte| b"\n;&|".contains(byte));
    has_word(script, "kill") && has_word(script, "jobs")
        || commands.any(|it| has_word(it, "kill") && it.contains(&b'%') || has_word(it, "pkill") && has(it, "-P") > 0)
}

fn sends_uncaught_signals(script: &[u8]) -> bool {
    let is_uncaught = |command: &[u8]| ["-9", "KILL", "STOP"].iter().any(|signal| has(command, signal) > 0);
    script.split(|byte| b"\n;&|".contains(byte)).any(|command| has(command, "kill") > 0 && is_uncaught(command))
}

/// Whether its variables may hold words that aren't in its text.
fn reads_data(script: &[u8]) -> bool {
    ["read", "mapfile", "$(", "`"].iter().any(|word| has(script, word) > 0)
}

/// As `load=source` and `${load:-.}` do.
fn assigns_inclusion(script: &[u8]) -> bool {
    let starts_value = |&at: &usize| script[..at].ends_with(b"=") || script[..at].ends_with(b":-");
    (0..script.len()).filter(starts_value).any(|at| scan::starts_with_inclusion(&script[at..]))
}

fn has(text: &[u8], word: &str) -> usize {
    text.windows(word.len()).filter(|it| *it == word.as_bytes()).count()
}

fn wrapped(script: &[u8], part: Part, rules: Rules) -> Result<Vec<u8>, String> {
    let outline = match scan::outline(script) {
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
    let Outline { mut stages, mut inclusions, substitutions, substituting, tested, tested_sources, job_ends, .. } =
        outline;
    let rules = Rules {
        sends_uncaught_signals: rules.sends_uncaught_signals || sends_uncaught_signals(script),
        signals_jobs: rules.signals_jobs || signals_jobs(script),
        includes_by_variable: rules.includes_by_variable || outline.passes_inclusion || assigns_inclusion(script),
    };
    inclusions.retain(|it| !it.is_by_variable || rules.includes_by_variable || reads_data(script));
    if has(script, "lastpipe") > 0 {
        stages.retain(|stage| stage.output != scan::Output::Inherited);
    }
    let is_partial = outline.is_partial
        || rules.includes_by_variable && outline.has_unreachable_variable
        || has(script, "expand_aliases") > 0;
    let mut edits = Vec::from_iter(stages.iter().flat_map(|stage| stages::edits(stage, rules)));
    let mut replace = |place, order, parts: &[&str]| edits.push((place, order, parts.concat().into()));
    let is_relayed = |start: &usize| outline.working.contains(start) && !tested_sources.contains(start);
    for &Range { start, end } in &substituting {
        // Waiting for a server would keep the script from the `kill` that ends it.
        let awaited = outline.working.range(start..end).filter(|at| is_relayed(at) && !outline.servers.contains(at));
        let awaits = String::from_iter(awaited.map(|&at| substitutions::await_relay(at)));
        let checks = outline.assignments.contains(&start) || !awaits.is_empty();
        replace(start..start, 4, &[substitutions::ARM]);
        replace(end..end, 1, &[&if checks { substitutions::check(&awaits) } else { String::new() }, "; } "]);
    }
    job_ends.iter().for_each(|&end| replace(end..end, 0, &[jobs::ENROL]));
    outline.direct_senders.iter().for_each(|&start| replace(start..start, 5, &[jobs::SEND]));
    for &Range { start, end } in &substitutions {
        replace(start..start, 2, &[STAGE_START]);
        let role = match script[start - 2] {
            _ if script[start - 1] == b'`' => Role::Assigned,
            b'$' => Role::Assigned,
            b'>' => Role::Reader,
            _ if tested_sources.contains(&start) => Role::TestedSource,
            _ if is_relayed(&start) => Role::Worker,
            _ => Role::Writer,
        };
        replace(end..end, 3, &substitutions::end(role, tested.contains(&start)));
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
        let may_tell = !substitutions.is_empty() || stages.iter().any(|stage| stage.output == scan::Output::PartOfWork);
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
            text.extend(inclusions::hook(rules));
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
