//! Turns successive looks at a run into text.

use super::tally::Tally;
use crate::describe::{self, size};
use offshoot_core::{EngineId, EngineReport, Part, Wait};
use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

/// Bytes arrive in bursts, so a rate is smoothed over about this long.
const SMOOTHING_SECONDS: f64 = 2.0;
const OUTPUT_ROWS_MAX: usize = 3;
const WAIT_ROWS_MAX: usize = 2;
const LABEL_CHARACTERS_MAX: usize = 40;

#[derive(Default)]
pub struct Panel {
    elapsed: Duration,
    engines: Vec<EngineReport>,
    /// In bytes a second, for each engine's busiest step.
    engine_rates: HashMap<EngineId, f64>,
    received_bytes: u64,
    output_rate: Option<f64>,
}

impl Panel {
    pub fn observe(&mut self, elapsed: Duration, engines: Vec<EngineReport>, tally: &Tally) {
        let seconds = (elapsed - self.elapsed).as_secs_f64();
        let smooth = |before: Option<f64>, bytes: u64| {
            let (rate, kept) = (bytes as f64 / seconds, (-seconds / SMOOTHING_SECONDS).exp());
            before.map_or(rate, |before| kept * before + (1.0 - kept) * rate)
        };
        let moved = |part: &Part| part.bytes_in.max(part.bytes_out);
        let before: HashMap<_, _> = (self.engines.iter())
            .flat_map(|report| report.parts.iter().map(|part| ((report.engine, &part.name), moved(part))))
            .collect();
        let rate = |report: &EngineReport| {
            let gain =
                |part: &Part| moved(part).saturating_sub(*before.get(&(report.engine, &part.name)).unwrap_or(&0));
            let most = own_parts(report).map(gain).max().unwrap_or(0);
            (report.engine, smooth(self.engine_rates.get(&report.engine).copied(), most))
        };
        self.engine_rates = engines.iter().map(rate).collect();
        let received_bytes = tally.total().received_bytes;
        self.output_rate = Some(smooth(self.output_rate, received_bytes.saturating_sub(self.received_bytes)));
        (self.elapsed, self.engines, self.received_bytes) = (elapsed, engines, received_bytes);
    }

    pub fn engine_count(&self) -> usize {
        self.engines.len()
    }

    /// The whole run in one line.
    pub fn line(&self, tally: &Tally) -> String {
        [self.heading(tally)].into_iter().chain(self.waits().take(1)).collect::<Vec<_>>().join("; ")
    }

    pub fn rows(&self, tally: &Tally, rows_max: usize) -> Vec<String> {
        let mut rows = vec![self.heading(tally)];
        rows.extend(tally.unfinished_outputs.iter().take(OUTPUT_ROWS_MAX.min(rows_max / 4)).map(|(path, output)| {
            format!("  -> {path}: {}, of which {} saved", size(output.received_bytes), size(output.saved_bytes))
        }));
        rows.extend(self.waits().take(WAIT_ROWS_MAX).map(|wait| format!("  .. {wait}")));
        rows.extend(self.tree(tally, rows_max.saturating_sub(rows.len())));
        rows.truncate(rows_max.max(1));
        rows
    }

    fn heading(&self, tally: &Tally) -> String {
        let (total, rate) = (tally.total(), per_second(self.output_rate.unwrap_or(0.0)));
        let mut text = format!("{} {}", clock(self.elapsed), count(self.engines.len() as u64, "engine"));
        if tally.engines_lost > 0 {
            text += &format!(", {} lost", tally.engines_lost);
        }
        if total.received_bytes > 0 {
            text += &format!("; {} out at {rate}, {} saved", size(total.received_bytes), size(total.saved_bytes));
        }
        if tally.complete_outputs > 0 {
            text += &format!("; {} complete", count(tally.complete_outputs, "output"));
        }
        text
    }

    /// The subgraphs that have no engine, by the reason.
    fn waits(&self) -> impl Iterator<Item = String> {
        let mut by_reason: BTreeMap<String, Vec<&str>> = BTreeMap::new();
        let parts = self.engines.iter().flat_map(|report| &report.parts);
        for part in parts.filter(|part| matches!(part.wait, Wait::Engine(_))) {
            by_reason.entry(describe::wait(&part.wait)).or_default().push(&part.name);
        }
        by_reason.into_iter().map(|(wait, names)| match names.len() - 1 {
            0 => format!("{} {wait}", names[0]),
            others => format!("{} (and {others} more) {wait}", names[0]),
        })
    }

    /// Leaves out the deepest engines if there are too many, so that the top of the tree stays in view.
    fn tree(&self, tally: &Tally, rows_max: usize) -> Vec<String> {
        let mut order: Vec<_> = describe::tree_order(&self.engines).into_iter().enumerate().collect();
        let hidden = if order.len() > rows_max { order.len() - rows_max.saturating_sub(1) } else { 0 };
        order.sort_by_key(|&(index, (report, level))| (report.parts.is_empty() && report.answered, level, index));
        order.truncate(order.len() - hidden);
        order.sort_by_key(|&(index, _)| index);

        let subgraph = |engine: Option<EngineId>| tally.subgraphs.get(&engine?).map(|(name, _)| name.as_str());
        let label = |report: &EngineReport, level: usize| {
            let name = match tally.subgraphs.get(&report.engine) {
                Some((name, 1)) => beside(name, subgraph(report.parent)).into(),
                Some((name, attempt)) => format!("{}, attempt {attempt}", beside(name, subgraph(report.parent))),
                None if report.engine == self.engines[0].engine => "root".into(),
                None => "spare".into(),
            };
            format!("{}{} {name}", "  ".repeat(level + 1), report.engine)
        };
        let labels: Vec<_> = order.iter().map(|&(_, (report, level))| label(report, level)).collect();
        let width = labels.iter().map(|label| label.chars().count()).max().unwrap_or(0).min(LABEL_CHARACTERS_MAX);
        let row = |(label, &(_, (report, _))): (&String, &(usize, (&EngineReport, usize)))| {
            let rate = per_second(self.engine_rates[&report.engine]);
            format!("{label:width$.width$} {rate:>12}  {}", activity(report, subgraph(Some(report.engine))))
        };
        let rest = (hidden > 0).then(|| format!("  and {}", count(hidden as u64, "more engine")));
        labels.iter().zip(&order).map(row).chain(rest).collect()
    }
}

/// A name without the leading parts that it shares with one that is already shown.
fn beside<'a>(name: &'a str, shown: Option<&str>) -> &'a str {
    let (mut rest, mut shown) = (name, shown.unwrap_or_default().split('/'));
    while let Some((_, after)) = rest.split_once('/').filter(|&(first, _)| shown.next() == Some(first)) {
        rest = after;
    }
    describe::subgraph(rest)
}

fn own_parts(report: &EngineReport) -> impl Iterator<Item = &Part> {
    report.parts.iter().filter(|part| !matches!(part.wait, Wait::Delegate(_)))
}

/// The step that says most about an engine: one that works, or else the one nearest to the cause of its waiting.
fn activity(report: &EngineReport, subgraph: Option<&str>) -> String {
    let rank = |part: &&Part| match part.wait {
        Wait::Nothing => 0,
        Wait::Disk | Wait::Memory | Wait::Retry => 1,
        Wait::Engine(_) => 2,
        Wait::Credit => 3,
        Wait::Input | Wait::Source | Wait::RestOfInput | Wait::Command(_) => 4,
        Wait::Reader | Wait::Turn | Wait::Delegate(_) => 5,
    };
    let with_items = report.parts_with_items();
    match own_parts(report).filter(|part| !with_items.contains(&part.name[..])).min_by_key(rank) {
        _ if !report.answered => "not answering".into(),
        None if report.parts.is_empty() => "idle".into(),
        None => "waits for its children".into(),
        Some(Part { wait: Wait::Engine(_), .. }) => describe::wait(&Wait::Engine(String::new())),
        Some(Part { wait, name, .. }) => format!("{}: {}", describe::wait(wait), beside(name, subgraph)),
    }
}

fn per_second(bytes: f64) -> String {
    format!("{}/s", size(bytes as u64))
}

fn count(number: u64, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

pub fn clock(time: Duration) -> String {
    match time.as_secs() {
        seconds @ ..3600 => format!("{}:{:02}", seconds / 60, seconds % 60),
        seconds => format!("{}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn engine(engine: EngineId, parent: Option<EngineId>, parts: &[(&str, Wait, u64)]) -> EngineReport {
        let part = |(name, wait, bytes): &(&str, Wait, u64)| Part {
            name: (*name).into(),
            wait: wait.clone(),
            bytes_in: *bytes,
            bytes_out: 0,
        };
        let parts = parts.iter().map(part).collect();
        EngineReport {
            engine,
            parent,
            depth: 0,
            pid: 0,
            answered: true,
            buffered_bytes: 0,
            spooled_bytes: 0,
            protected_commands: 0,
            once_commands: 0,
            holds_failure: false,
            parts,
        }
    }

    #[test]
    fn rows_show_the_tree_its_rates_and_its_waits_in_the_room_given() {
        let (mut tally, mut panel) = (Tally::default(), Panel::default());
        for event in [
            r#"{"event":"engine_started","engine":1,"subgraph":"a","attempt":1}"#,
            r#"{"event":"engine_started","engine":2,"subgraph":"b","attempt":2}"#,
            r#"{"event":"engine_started","engine":3,"subgraph":"a/x","attempt":1}"#,
            r#"{"event":"engine_lost","engine":9,"reason":"it exited"}"#,
            r#"{"event":"output_progress","path":"out","bytes":4096}"#,
            r#"{"event":"output_acknowledged","path":"out","bytes":1024,"complete":false}"#,
        ] {
            tally.add(event.as_bytes());
        }
        let refused = || Wait::Engine("refused".into());
        for seconds in [1, 2] {
            let engines = vec![
                engine(0, None, &[("a", Wait::Delegate(1), 0), ("c", refused(), 0), ("d", refused(), 0)]),
                engine(1, Some(0), &[("a/y", Wait::Input, 0), ("a/z", Wait::Credit, 10 * seconds)]),
                engine(2, Some(0), &[("b", Wait::Nothing, 0), ("b[0]/sh", Wait::Nothing, 2048 * seconds)]),
                engine(3, Some(1), &[("a/x", Wait::Input, 0)]),
                engine(4, None, &[]),
            ];
            panel.observe(Duration::from_secs(seconds), engines, &tally);
        }
        let expected = [
            "0:02 5 engines, 1 lost; 4.0 KiB out at 2.4 KiB/s, 1.0 KiB saved",
            "  -> out: 4.0 KiB, of which 1.0 KiB saved",
            "  .. c (and 1 more) waits for an engine: refused",
            "  0 root                  0 B/s  waits for an engine",
            "    1 a                  10 B/s  waits for credit: z",
            "      3 x                 0 B/s  waits for an input: x",
            "    2 b, attempt 2    2.0 KiB/s  working: b[0]/sh",
            "  4 spare                 0 B/s  idle",
        ];
        assert_eq!(panel.rows(&tally, 8), expected);
        assert_eq!(panel.rows(&tally, 7), [&expected[..5], &[expected[6], "  and 2 more engines"]].concat());
        assert_eq!(panel.rows(&tally, 0), expected[..1]);
    }
}
