//! Lists and searches runs, without reading the millions that may be kept.

use super::database::{Db, values};
use super::labels;
use super::rows::{self, Row};
use crate::Result;
use crate::model::{Labels, RunFilter, RunStatus};

/// A search reads this many of the latest runs of a status itself. That fills a page for any common text, for which the index is slow.
pub const RUNS_READ_MAX: i64 = if cfg!(test) { 50 } else { 20_000 };

/// Newest first. Also gives the `before` of the next page, if there may be one.
pub fn page(db: &dyn Db, filter: &RunFilter, before: i64, limit: u32) -> Result<(Vec<Row>, Option<i64>)> {
    let (statuses, text) = (filter.statuses(), filter.search.to_ascii_lowercase());
    let query = Query { db, text: &text, only_team: filter.only_team.as_deref(), limit: limit + 1 };
    let (mut found, mut next) = match &*text {
        _ if !filter.labels.is_empty() => query.with_labels(&filter.labels, &statuses, before)?,
        "" => (query.read(&statuses, 0..before)?, None),
        _ => query.search(statuses, before)?,
    };
    found.sort_by_key(|row| -row.number);
    // A run may have ended between two statements.
    found.dedup_by_key(|row| row.number);
    if found.len() > limit as usize {
        found.truncate(limit as usize);
        next = found.last().map(|row| row.number);
    }
    Ok((found, next))
}

struct Query<'a> {
    db: &'a dyn Db,
    text: &'a str,
    only_team: Option<&'a str>,
    limit: u32,
}

const HAS_TEXT: &str = "instr(lower(concat_ws('\n', name, id, owner, team, group_name, message)), ?1) > 0";

impl Query<'_> {
    /// Either way it uses that parameter.
    fn is_of_team(&self, parameter: &str) -> String {
        if self.only_team.is_some() {
            format!("team = {parameter}")
        } else {
            format!("CAST({parameter} AS TEXT) IS NULL")
        }
    }

    /// For a text that the index can't find, it also says where it has stopped.
    fn search(&self, statuses: Vec<RunStatus>, before: i64) -> Result<(Vec<Row>, Option<i64>)> {
        let (mut edge, is_of_team) = (0, self.is_of_team("?2"));
        for status in statuses.iter().map(|status| status.name()) {
            let sql = format!(
                "SELECT number FROM runs WHERE status = '{status}' AND {is_of_team} AND number < ?1
                ORDER BY number DESC LIMIT 1 OFFSET {RUNS_READ_MAX}"
            );
            edge = self.db.column(&sql, values![before, self.only_team])?.into_iter().fold(edge, i64::max);
        }
        let mut found = self.read(&statuses, edge..before)?;
        if found.len() >= self.limit as usize || edge == 0 {
            return Ok((found, None));
        }
        let (ended, open): (Vec<_>, Vec<_>) = statuses.into_iter().partition(|status| status.is_over());
        let ended = Vec::from_iter(ended.iter().map(|status| format!("'{}'", status.name())));
        // In this form, no index by team can be taken in place of that of trigrams.
        let condition = format!("coalesce(?5, team) = team || '' AND {HAS_TEXT}");
        let Some((sql, pattern)) = self.db.ended_runs_with(self.text, &ended, &condition) else {
            return Ok((found, Some(edge)));
        };
        found.extend(self.read(&open, 0..edge)?);
        if !ended.is_empty() {
            found.extend(rows::all(self.db, &sql, values![self.text, edge, self.limit, pattern, self.only_team])?);
        }
        Ok((found, None))
    }

    /// It goes through a limited number of the runs with the rarest label, and says where it has stopped.
    fn with_labels(&self, labels: &Labels, statuses: &[RunStatus], before: i64) -> Result<(Vec<Row>, Option<i64>)> {
        let sql = format!(
            "SELECT count(*), min(run_number) FROM (SELECT run_number FROM labels WHERE label = ?1 AND run_number < ?2
            ORDER BY run_number DESC LIMIT {RUNS_READ_MAX}) AS latest"
        );
        let mut spans = Vec::new();
        for label in labels::entries(labels) {
            let (count, first): (i64, Option<i64>) = self.db.tuples(&sql, values![label, before])?.remove(0);
            spans.push((count, first.unwrap_or(before), label));
        }
        spans.sort();
        let (count, first, _) = spans[0];
        let has_label = |index| {
            format!(
                " AND EXISTS (SELECT 1 FROM labels AS other WHERE other.label = ?{} AND other.run_number = number)",
                6 + index
            )
        };
        let statuses = String::from_iter(statuses.iter().map(|status| format!(", '{}'", status.name())));
        // In this form, no index of `runs` is taken but that by number.
        let sql = format!(
            "SELECT runs.* FROM labels CROSS JOIN runs WHERE label = ?6 AND run_number >= ?4 AND run_number < ?2
            AND number = run_number AND status || '' IN (''{statuses}) AND coalesce(?5, team) = team || '' AND {HAS_TEXT} {}
            ORDER BY run_number DESC LIMIT ?3",
            String::from_iter((1..spans.len()).map(has_label))
        );
        let mut values = values![self.text, before, self.limit, first, self.only_team].to_vec();
        values.extend(spans.into_iter().map(|(.., label)| label.into()));
        Ok((rows::all(self.db, &sql, &values)?, (count == RUNS_READ_MAX).then_some(first)))
    }

    /// Each status has its own stretch of an index, which is in order.
    fn read(&self, statuses: &[RunStatus], numbers: std::ops::Range<i64>) -> Result<Vec<Row>> {
        let is_of_team = self.is_of_team("?5");
        let part = |status: &RunStatus| {
            format!(
                "SELECT * FROM (SELECT * FROM runs WHERE status = '{}' AND number >= ?4 AND number < ?2
                    AND {is_of_team} AND {HAS_TEXT} ORDER BY number DESC LIMIT ?3) AS part",
                status.name()
            )
        };
        if statuses.is_empty() {
            return Ok(Vec::new());
        }
        let parts = Vec::from_iter(statuses.iter().map(part)).join(" UNION ALL ");
        let sql = format!("{parts} ORDER BY number DESC LIMIT ?3");
        rows::all(self.db, &sql, values![self.text, numbers.end, self.limit, numbers.start, self.only_team])
    }
}
