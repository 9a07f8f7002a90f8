//! What a failed test shows of a run.

use std::fs;
use std::path::PathBuf;

/// Of the events, and of standard error.
const LINES_MAX: usize = 40;
const LINE_CHARS_MAX: usize = 400;

pub(super) struct Story {
    pub command_line: String,
    pub events: PathBuf,
    pub stderr: PathBuf,
}

impl Story {
    pub(super) fn tell(&self) {
        let [events, stderr] = [&self.events, &self.stderr]
            .map(|path| String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into_owned());
        eprintln!("\n$ offshoot {}", self.command_line);
        print_end(&without_stale_progress(&events));
        print_end(&Vec::from_iter(stderr.lines()));
    }
}

/// Keeps the last two of each stretch of reports on outputs, which would otherwise crowd out the other events.
fn without_stale_progress(events: &str) -> Vec<&str> {
    let lines = Vec::from_iter(events.lines());
    let is_progress = |line: &str| line.contains(r#""output_"#);
    let stretches = lines.chunk_by(|one, next| is_progress(one) && is_progress(next));
    stretches.flat_map(|stretch| &stretch[stretch.len().saturating_sub(2)..]).copied().collect()
}

fn print_end(lines: &[&str]) {
    for line in &lines[lines.len().saturating_sub(LINES_MAX)..] {
        eprintln!("{line:.LINE_CHARS_MAX$}");
    }
}
