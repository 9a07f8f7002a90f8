//! The words and order that `status` and a run's progress share.

use offshoot_core::{EngineId, EngineReport, Wait};
use std::collections::{HashMap, HashSet};

/// Each engine after its parent, with its level from 0. Those with no known parent are at level 0.
pub fn tree_order(engines: &[EngineReport]) -> Vec<(&EngineReport, usize)> {
    let known: HashSet<_> = engines.iter().map(|report| report.engine).collect();
    let mut children: HashMap<Option<EngineId>, Vec<&EngineReport>> = HashMap::new();
    for report in engines.iter().rev() {
        children.entry(report.parent.filter(|parent| known.contains(parent))).or_default().push(report);
    }
    let mut below = |parent, level| children.remove(&parent).into_iter().flatten().map(move |child| (child, level));
    let (mut stack, mut order): (Vec<_>, _) = (below(None, 0).collect(), Vec::new());
    while let Some((report, level)) = stack.pop() {
        order.push((report, level));
        stack.extend(below(Some(report.engine), level + 1));
    }
    order
}

pub fn subgraph(name: &str) -> &str {
    if name.is_empty() { "main" } else { name }
}

pub fn wait(wait: &Wait) -> String {
    match wait {
        Wait::Nothing => "working".into(),
        Wait::Engine(reason) if reason.is_empty() => "waits for an engine".into(),
        Wait::Engine(reason) => format!("waits for an engine: {reason}"),
        Wait::Delegate(engine) => format!("runs on engine {engine}"),
        Wait::Command(name) => format!("waits for `{name}` to end. If that is meant to keep running, make it `live`"),
        Wait::Input | Wait::Source => "waits for an input".into(),
        Wait::Reader => "waits for a reader".into(),
        Wait::RestOfInput => Wait::REST_OF_INPUT.into(),
        Wait::Retry => "pauses before a retry".into(),
        Wait::Turn => "waits for its turn".into(),
        Wait::Credit => "waits for credit".into(),
        Wait::Memory => "waits for memory".into(),
        Wait::Disk => "waits for the disk".into(),
    }
}

pub fn size(bytes: u64) -> String {
    const UNITS: [&str; 7] = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];
    match bytes.max(1).ilog2() / 10 {
        0 => format!("{bytes} B"),
        power => format!("{:.1} {}", bytes as f64 / (1u64 << (10 * power)) as f64, UNITS[power as usize]),
    }
}
