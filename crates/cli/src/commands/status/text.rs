//! A status for people to read.

use super::{Phase, Report};
use crate::describe::{self, size};
use offshoot_core::{EngineReport, Part, Status};
use offshoot_run::approvals::Approval;
use offshoot_storage::OutputStatus;
use std::path::Path;

pub fn render(report: &Report, state: &Path) -> String {
    let name = report.phase.name();
    let mut lines = match &report.phase {
        Phase::Running(_) | Phase::Ended(offshoot_core::Outcome { status: Status::Succeeded, .. }) => vec![name],
        Phase::Silent(reason) => vec![format!("{name}, but {reason}")],
        Phase::Ended(outcome) => vec![format!("{name}: {}", outcome.message), crate::next_step::after(outcome, state)],
        Phase::Unknown => vec![
            format!("{name}: the last root was started from another folder or machine, and may still be running"),
            "Ask there, or ask its service. A `resume` would stop that root.".into(),
        ],
        Phase::Interrupted => {
            let death = offshoot_core::Outcome::new(Status::Failed, "the root engine died");
            vec![format!("{name}: {}", death.message), crate::next_step::after(&death, state)]
        }
    };
    lines.extend(approvals(&report.approvals));
    lines.join("\n") + "\n" + &details(report)
}

pub fn approvals(all: &[Approval]) -> impl Iterator<Item = String> {
    let line = |it: &Approval| format!("  {it}{}", if it.answer.is_none() { " is still to come" } else { "" });
    all.first().map(|_| "\nApprovals:".into()).into_iter().chain(all.iter().map(line))
}

pub fn details(report: &Report) -> String {
    let mut lines = vec![if report.outputs.is_empty() { "\nOutputs: none" } else { "\nOutputs:" }.into()];
    lines.extend(report.outputs.iter().map(output));
    lines.extend(report.cache.lines());
    lines.extend(report.critical_path.iter().flat_map(super::path::lines));
    if let Phase::Running(engines) = &report.phase {
        lines.push("\nEngines:".into());
        tree(engines, &mut lines);
    }
    lines.join("\n") + "\n"
}

fn output(OutputStatus { path, acknowledged_bytes, complete, staging, .. }: &OutputStatus) -> String {
    let progress = if *complete { "complete" } else { "unfinished" };
    let staging = staging.as_ref().map(|staging| format!(", staged in {}", staging.display())).unwrap_or_default();
    format!("  {path}: {acknowledged_bytes} bytes acknowledged, {progress}{staging}")
}

fn tree(engines: &[EngineReport], lines: &mut Vec<String>) {
    for (report, level) in describe::tree_order(engines) {
        let indent = "  ".repeat(level + 1);
        lines.push(format!("{indent}{}", engine(report)));
        lines.extend(report.parts.iter().map(|one| format!("{indent}  - {}", part(one))));
    }
}

fn engine(report: &EngineReport) -> String {
    let doing = match report {
        EngineReport { answered: false, .. } => "not answering".into(),
        EngineReport { parent: None, parts, .. } if parts.is_empty() => "idle".into(),
        _ => format!("{} in memory, {} spooled", size(report.buffered_bytes), size(report.spooled_bytes)),
    };
    let protected = match report.protected_commands {
        0 => String::new(),
        count => format!(", {count} protected"),
    };
    format!("engine {} (pid {}): {doing}{protected}", report.engine, report.pid)
}

fn part(Part { name, wait, bytes_in, bytes_out }: &Part) -> String {
    let (name, doing) = (describe::subgraph(name), describe::wait(wait));
    match (bytes_in, bytes_out) {
        (0, 0) => format!("{name}: {doing}"),
        _ => format!("{name}: {doing} ({} in, {} out)", size(*bytes_in), size(*bytes_out)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use offshoot_core::Wait;

    #[test]
    fn engines_are_shown_under_their_parents() {
        let engine = |engine, parent, wait: Option<Wait>| EngineReport {
            engine,
            parent,
            depth: 0,
            pid: 70 + engine as u32,
            answered: engine != 2,
            protected_commands: 0,
            once_commands: 0,
            holds_failure: false,
            buffered_bytes: 1536,
            spooled_bytes: 0,
            parts: wait.into_iter().map(|wait| Part { name: "a".into(), wait, bytes_in: 0, bytes_out: 0 }).collect(),
        };
        let engines = [
            engine(0, None, Some(Wait::Delegate(1))),
            engine(1, Some(0), Some(Wait::Credit)),
            engine(2, Some(0), None),
            engine(3, Some(1), Some(Wait::Engine("refused".into()))),
            engine(4, None, None),
        ];
        let mut lines = Vec::new();
        tree(&engines, &mut lines);
        let expected = [
            "  engine 0 (pid 70): 1.5 KiB in memory, 0 B spooled",
            "    - a: runs on engine 1",
            "    engine 1 (pid 71): 1.5 KiB in memory, 0 B spooled",
            "      - a: waits for credit",
            "      engine 3 (pid 73): 1.5 KiB in memory, 0 B spooled",
            "        - a: waits for an engine: refused",
            "    engine 2 (pid 72): not answering",
            "  engine 4 (pid 74): idle",
        ];
        assert_eq!(lines, expected);
    }
}
