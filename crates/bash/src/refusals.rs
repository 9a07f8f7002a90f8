//! The forms that a script may not have, since they can't be made strict and keep their meaning.

use crate::{line_of, outline, signals_jobs};

#[derive(Debug, PartialEq)]
pub struct Refusal {
    pub why: String,
    pub help: &'static str,
}

impl Refusal {
    /// A wrapper keeps the status of each of a job's writers, and a signal to the job would hit that in place of its program.
    pub fn of_signalled_pipeline(place: &str) -> Self {
        Self {
            why: format!("{place} can't be used beside a `kill` by `%` or `jobs`, `pkill -P` or `pgrep -P`"),
            help: "stop each job by its id, as in `server > >(tee log) & pid=$!` and later `kill $pid`",
        }
    }
}

/// The first that it has. Text that can't be scanned has none.
pub fn refusal(script: &[u8]) -> Option<Refusal> {
    let outline = outline(script).ok()?;
    if let Some(&at) = outline.hidden_captures.first() {
        return Some(Refusal {
            why: format!(
                "line {} of the script has `$(...)` in an assignment's arithmetic or subscript, where bash may ignore its failure",
                line_of(script, at)
            ),
            help: "assign it first, as in `lines=$(wc -l < a); total=$((lines + 1))`",
        });
    }
    let at = outline.job_pipeline().filter(|_| signals_jobs(script, &outline.inert))?;
    Some(Refusal::of_signalled_pipeline(&format!(
        "the background pipeline on line {} of the script",
        line_of(script, at)
    )))
}

#[cfg(test)]
mod tests {
    use super::refusal;

    fn why(script: &str) -> String {
        refusal(script.as_bytes()).map(|it| it.why).unwrap_or_default()
    }

    #[test]
    fn an_assignment_has_no_substitution_in_its_arithmetic_or_subscript() {
        for form in [
            "total=$(( $(wc -l < a) + $(wc -l < b) ))",
            "n=\"$(( `wc -l < a` + 1 ))\"",
            "n+=$(( 1 + $(( $(a) )) ))",
            "n=$[$(a) + 1]",
            "a=(1 $(( $(b) )))",
            "N=$(( $(a) )) tool",
            "sums[$(basename a)]=$(sha256sum a)",
            "sums[${b[1]}$(c)]+=1",
            "a[1]=$(( $(b) ))",
            "f() { x=$(y=$(( $(a) ))); }",
        ] {
            assert!(why(&format!("true\n{form}")).starts_with("line 2 of the script has `$(...)`"), "{form}");
        }
        for script in [
            "n=$((a + 1)) m=$(wc -l < a)",
            "sums[$name]=$(sha256sum a)",
            "echo $(( $(a) + 1 ))",
            "x=$(echo $(( $(a) + 1 )))",
            "x=$( (echo $(a)) | cat)$((echo $(a)); echo b)",
            "echo 'n=$(( $(a) ))' # n=$(( $(a) ))",
        ] {
            assert_eq!(why(script), "", "{script}");
        }
    }

    #[test]
    fn a_background_pipeline_is_not_signalled_as_a_job() {
        for stop in [
            "kill %1",
            "kill -9 \"%%\"",
            "trap 'kill -9 $(jobs -p) || :' EXIT",
            "trap 'jobs -p | xargs /bin/kill' EXIT",
            "for job in `jobs -p`; do kill $job; done",
            "pkill -P $$",
            "kill $(pgrep -P $$)",
        ] {
            assert!(why(&format!("true\na | b &\n{stop}")).contains("pipeline on line 2"), "{stop}");
            assert_eq!(why(&format!("a | b; a > >(b) &\n{stop}")), "", "{stop}");
        }
        for rest in [
            "kill $! # Not kill %1, nor (jobs -p).",
            "echo 2 jobs; kill ${pid%:*}",
            "jobs; kill $!",
            "cat <<'E'\nkill %1\nE",
        ] {
            assert_eq!(why(&format!("a | b &\n{rest}")), "", "{rest}");
        }
    }
}
