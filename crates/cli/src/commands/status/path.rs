//! A run's critical path, for people to read.

use offshoot_core::{CriticalPath, Spent, Stretch};

/// A stretch gets a line if it is at least this share of the run.
const SHARE_MIN: f64 = 0.02;

pub fn lines(CriticalPath { seconds, floor_seconds, totals, stretches, .. }: &CriticalPath) -> Vec<String> {
    let matters = |part: f64| part >= seconds * SHARE_MIN;
    let totals = totals.iter().filter(|(_, part)| matters(**part));
    let totals = Vec::from_iter(totals.map(|(what, part)| format!("{part:.2} s {}", words(*what))));
    let line = |Stretch { what, name, start, seconds, .. }: &Stretch| {
        let name = crate::describe::subgraph(name);
        format!("  at {start:7.2} s, {seconds:7.2} s  {name}: {}", words(*what))
    };
    let mut lines = vec![
        format!("\nIt took {seconds:.2} s. Its floor, the longest chain of commands, is {floor_seconds:.2} s."),
        format!("Critical path: {}", totals.join(", ")),
    ];
    lines.extend(stretches.iter().filter(|it| matters(it.seconds)).map(line));
    lines
}

fn words(what: Spent) -> &'static str {
    match what {
        Spent::Command => "running",
        Spent::Input => "waiting for input",
        Spent::Slot => "waiting for a slot",
        Spent::Engine => "waiting for an engine",
        Spent::Approval => "waiting for an approval",
        Spent::Starting => "starting",
        Spent::Retry => "before another attempt",
        Spent::Resume => "before the run was resumed",
        Spent::Finishing => "after the last command",
    }
}
