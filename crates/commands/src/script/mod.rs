//! Turns the text of an `sh` into the arguments that run it.
//!
//! Words are added for the failures that bash would miss or make up, and no line moves. See `journal/rule-scripts.md`.

mod arguments;
mod asides;
mod inclusions;
mod jobs;
mod own_name;
mod rules;
mod stages;
mod substitutions;
mod unwrapped;

pub use inclusions::script_main;
pub use own_name::opening_variable;
pub use substitutions::{Author, READER_NAME, may_leave_note, take_note};

use asides::Manner;
use bytes::Bytes;
use offshoot_bash::{self as scan, Outline, Stop, has};
use rules::Rules;
use std::ops::Range;
use substitutions::Role;

/// Makes `x=$(a; b)` stop if `a` fails. Bash has had it since 4.4.
const STRICT_SUBSTITUTIONS: &str = "shopt -s inherit_errexit 2>&- || :; ";

/// A pipeline in other text may have more stages than any in this.
const STAGES_RESTORED_MIN: usize = 4;

/// A wrapper's test of whether its body has only lost its reader. Any program may exit with 141, or meet another broken
/// pipe. But the writing end of a pipe counts as readable only once it has no reader, and `read -t 0` just looks.
const LOST_READER: &str = "[[ $_sh_status = 141 && -p /dev/stdout ]] && builtin read -t 0 <&1";

const HAS_NO_READER: &str = "[[ -p /dev/stdout ]] && builtin read -t 0 <&1";

pub fn argv(author: Author, script: &[u8], env: &[(String, Bytes)]) -> Result<Vec<Bytes>, String> {
    let text = wrapped(script, Part::Whole(author), &mut Rules::of_environment(env))?;
    Ok(arguments::of(text.into()))
}

#[derive(Clone, Copy)]
enum Part {
    /// It starts with what its wrappers need, and those of any text that it includes.
    Whole(Author),
    Included,
}

/// A part of the script, and what replaces it.
type Edit = (Range<usize>, Order, Vec<u8>);

/// Orders the edits that meet at one place: an outer one opens first, and closes last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Order {
    First,
    OpenSubstitution,
    OpenJob,
    OpenChecking,
    OpenRestating,
    OpenPrinter,
    Word,
    ClosePrinter,
    CloseRestating,
    CloseChecking,
    CloseJob,
    CloseSubstitution,
}

/// Whether its variables may hold words that aren't in its text.
fn reads_data(script: &[u8]) -> bool {
    ["read", "mapfile", "$(", "`"].iter().any(|word| has(script, word) > 0)
}

fn wrapped(script: &[u8], part: Part, rules: &mut Rules) -> Result<Vec<u8>, String> {
    let mut outline = match scan::outline_with(script, rules.names_statuses || has(script, "PIPESTATUS") > 0) {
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
    rules.take_in(script, &outline, part)?;
    let line_ends = Vec::from_iter((0..script.len()).filter(|&at| script[at] == b'\n'));
    let line = |at: usize| {
        let number = line_ends.partition_point(|&end| end < at) + 1;
        format!("line {number}{}", if matches!(part, Part::Included) { " of included text" } else { "" })
    };
    outline.inclusions.retain(|it| !it.is_by_variable || rules.includes_by_variable || reads_data(script));
    let is_partial = outline.is_partial
        || rules.includes_by_variable && outline.has_unreachable_variable
        || has(script, "expand_aliases") > 0;
    let includes = !outline.inclusions.is_empty();
    let has_other_text = includes || is_partial || matches!(part, Part::Included);
    let stages_max = outline.pipelines.iter().map(|it| it.writers.len() + 1).fold(STAGES_RESTORED_MIN, usize::max);
    let manner = Manner {
        may_start_jobs: has_other_text || !outline.job_ends.is_empty(),
        stages_max: rules.names_statuses.then_some(stages_max),
    };
    let waits = has(script, "wait") > 0;
    let setting = stages::Setting { manner, may_wait: waits || has_other_text };

    let mut edits = Vec::from_iter(outline.pipelines.iter().flat_map(|it| stages::edits(it, setting, line)));
    edits.extend(substitution_edits(script, &outline, manner, has_other_text, line));
    edits.extend(outline.job_ends.iter().map(|&end| (end..end, Order::First, jobs::enrol().into())));
    edits.extend(outline.direct_senders.iter().map(|&start| (start..start, Order::Word, jobs::SEND.into())));
    edits.extend(outline.inclusions.iter().flat_map(|it| inclusions::edits(manner, &script[it.prefix.clone()], it)));

    let mut text = Vec::new();
    if let Part::Whole(author) = part {
        let may_tell = !outline.substitutions.is_empty() || !outline.pipelines.is_empty();
        let may_use = |word| includes || !outline.job_ends.is_empty() && has(script, word) > 0;
        text.extend(if may_tell || may_use("wait") || is_partial { author.prelude() } else { String::new() }.bytes());
        if may_use("wait") {
            text.extend(jobs::on_one_line(jobs::WAIT).bytes());
            text.extend(jobs::on_one_line(jobs::JOB_OF).bytes());
            text.extend(jobs::on_one_line(if may_use("kill") { jobs::EXCUSE } else { "" }).bytes());
        }
        text.extend(format!("{STRICT_SUBSTITUTIONS}{}={}; ", inclusions::RULES, rules.letters()).bytes());
        if includes {
            text.extend(own_name::PRELUDE.bytes());
            text.extend(inclusions::hook());
        }
    }
    if waits || includes || matches!(part, Part::Included) {
        let may_use = |name: &str| match name {
            "kill" if matches!(part, Part::Included) => waits,
            "kill" => has(script, name) > 0 || waits && includes,
            _ => script.split(|byte| b"\n;&|".contains(byte)).any(|it| has(it, name) > 0 && has(it, "kill") > 0),
        };
        text.extend(jobs::watch_senders(manner, may_use).bytes());
    }
    text.extend(if is_partial { unwrapped::watch() } else { Vec::new() });
    text.extend(edited(script, edits));
    Ok(text)
}

fn substitution_edits(
    script: &[u8],
    outline: &Outline,
    manner: Manner,
    has_other_text: bool,
    line: impl Fn(usize) -> String,
) -> Vec<Edit> {
    let mut edits = Vec::new();
    let mut add = |at: usize, order, text: &str| edits.push((at..at, order, text.into()));
    let awaited = |start: &usize| outline.awaited.get(start).filter(|_| !outline.tested_sources.contains(start));
    let calls_function = |body: &[u8]| {
        let mut words = body.split(|byte| b" \t\n;&|()".contains(byte));
        words.any(|word| outline.functions.iter().any(|name| script[name.clone()] == *word))
    };
    for (Range { start, end }, own) in &outline.substituting {
        let is_assigned = |at: &usize| script[at - 1] == b'`' || script[at - 2] == b'$';
        let own_awaited = Vec::from_iter(own.iter().copied().filter(|at| awaited(at).is_some()));
        let awaits = String::from_iter(own_awaited.iter().map(|&at| substitutions::await_end(manner, at, &line(at))));
        let checks = own.iter().any(is_assigned) || !awaits.is_empty();
        add(*start, Order::OpenChecking, &substitutions::arm(manner, &own_awaited));
        add(*end, Order::CloseChecking, &if checks { substitutions::check(manner, &awaits) } else { String::new() });
        add(*end, Order::CloseChecking, "; } ");
    }
    for inside in &outline.unchecked_captures {
        let body = script[inside.clone()].trim_ascii();
        // These report on the shell, and `< file` has to stand alone.
        let is_special = ["jobs", "trap", "set", "shopt", "<"].iter().any(|word| body.starts_with(word.as_bytes()));
        let may_call = has_other_text && !is_special || calls_function(body);
        if may_call || body.iter().any(|byte| b";\n&(".contains(byte)) && !scan::is_lone_input(body) {
            add(inside.start, Order::OpenSubstitution, &substitutions::relax(manner));
        }
    }
    for &Range { start, end } in &outline.substitutions {
        if outline.hidden_captures.contains(&start) {
            add(start, Order::OpenSubstitution, &substitutions::refusal_in_arithmetic(&line(start)));
            continue;
        }
        let role = match script[start - 2] {
            _ if script[start - 1] == b'`' => Role::Assigned,
            b'$' => Role::Assigned,
            b'>' => Role::Reader,
            _ if outline.tested_sources.contains(&start) => Role::TestedSource,
            _ if awaited(&start) == Some(&false) => Role::Worker,
            _ => Role::Writer,
        };
        let body = &script[start..end];
        let has_jobs =
            outline.job_ends.iter().any(|&at| start < at && at <= end) || manner.may_start_jobs && calls_function(body);
        add(start, Order::OpenSubstitution, &substitutions::start(manner, has_jobs));
        if role == Role::Worker {
            add(start, Order::OpenSubstitution, &manner.aside(substitutions::CLOSE_SPARE_PIPE));
        }
        if scan::is_lone_input(body) {
            add(start, Order::OpenSubstitution, "command cat ");
        }
        if let Some(&words) = outline.substituted_printers.get(&start) {
            add(start, Order::OpenSubstitution, &stages::printer(manner, None));
            add(words, Order::Word, stages::PRINT);
        }
        let last = body.iter().rfind(|byte| !b" \t".contains(byte));
        let closer = match last {
            _ if !has_jobs => ")",
            Some(b';' | b'\n' | b'&') if !body.trim_ascii_end().ends_with(b"\\;") => " }",
            _ => "; }",
        };
        let enrolment = if awaited(&start) == Some(&true) { substitutions::enrol(start) } else { String::new() };
        add(end, Order::CloseSubstitution, closer);
        add(
            end,
            Order::CloseSubstitution,
            &substitutions::end(role, outline.tested.contains(&start), &enrolment, &line(start)),
        );
        if role == Role::Worker {
            add(end, Order::CloseSubstitution, &substitutions::relay(start));
        }
    }
    edits
}

fn quoted(text: &[u8]) -> Vec<u8> {
    [b"'", &Vec::from_iter(text.split(|&byte| byte == b'\'')).join(&br"'\''"[..])[..], b"'"].concat()
}

fn quoted_text(text: &str) -> String {
    String::from_utf8_lossy(&quoted(text.as_bytes())).into_owned()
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
