//! Engine time by team, pipeline and kind of engine. It outlasts its runs.
//!
//! Each amount is added to its millisecond, its hour and its day. A period is summed from its whole days, then from the whole
//! hours at its edges, and from milliseconds only at theirs.

use crate::Result;
use crate::queue::database::{Database, Db, from_json, values};
use crate::queue::{Queue, opening};
use offshoot_graph::Needs;
use serde::Serialize;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use utoipa::ToSchema;

const HOUR_MS: i64 = 3_600_000;
const DAY_MS: i64 = 24 * HOUR_MS;
const SPANS_MS: [i64; 3] = [DAY_MS, HOUR_MS, 1];
/// Of older usage, only the days are kept.
const DETAIL_DAYS: i64 = 40;
/// Of one transaction that prunes or moves.
const BATCH_ROWS_MAX: usize = 256;
/// Past any clock, and far from overflowing.
const TIME_MS_MAX: f64 = 1e15;

#[derive(Serialize, ToSchema)]
pub struct UsageList {
    /// The most time first.
    pub usage: Vec<Usage>,
}

#[derive(Serialize, ToSchema)]
pub struct Usage {
    pub team: String,
    /// The name of the runs, if no pipeline has started them.
    pub pipeline: String,
    /// The needs in words, or `unknown` for time that has none, such as that of an earlier release's roots.
    pub kind: String,
    #[schema(value_type = Option<Object>)]
    pub needs: Option<Needs>,
    pub engine_seconds: f64,
}

/// A team, a pipeline, and needs as they are stored.
type Account = (String, String, String);

/// Seconds that are yet to be saved, by span and start.
#[derive(Default)]
pub struct Charges(BTreeMap<(i64, i64, Account), f64>);

fn milliseconds(unix_seconds: f64) -> i64 {
    (unix_seconds * 1e3).clamp(0.0, TIME_MS_MAX) as i64
}

impl Charges {
    /// From Unix times, needs and seconds.
    pub fn of(team: &str, pipeline: &str, added: Vec<(f64, String, f64)>) -> Self {
        let mut charges = Self::default();
        for (time, needs, seconds) in added {
            let (time, account) = (milliseconds(time), (team.to_owned(), pipeline.to_owned(), needs));
            for span in SPANS_MS {
                *charges.0.entry((span, time / span * span, account.clone())).or_default() += seconds;
            }
        }
        charges
    }

    pub fn extend(&mut self, other: Self) {
        other.0.into_iter().for_each(|(key, seconds)| *self.0.entry(key).or_default() += seconds);
    }

    /// Gives their sum.
    pub fn save(self, db: &dyn Db) -> Result<f64> {
        let sum = self.0.iter().filter(|((span, ..), _)| *span == DAY_MS).map(|(_, seconds)| seconds).sum();
        let cells = |((span, start, (team, pipeline, needs)), seconds)| {
            values![span, start, team, pipeline, needs, seconds].clone()
        };
        let rows = Vec::from_iter(self.0.into_iter().map(cells));
        let mut rest = &rows[..];
        // Each length is a statement that stays prepared.
        for length in [64, 8, 1] {
            let marks = |row: usize| Vec::from_iter((1..=6).map(|cell| format!("?{}", row * 6 + cell))).join(", ");
            let sql = format!(
                "INSERT INTO usage VALUES ({}) ON CONFLICT (span_ms, start_ms, team, pipeline, needs)
                DO UPDATE SET seconds = usage.seconds + excluded.seconds",
                Vec::from_iter((0..length).map(marks)).join("), (")
            );
            let mut chunks = rest.chunks_exact(length);
            chunks.try_for_each(|chunk| db.execute(&sql, chunk.as_flattened()))?;
            rest = chunks.remainder();
        }
        Ok(sum)
    }
}

impl Queue {
    /// The period is in Unix seconds.
    pub async fn usage(self: &Arc<Self>, only_team: Option<String>, period: Range<f64>) -> Result<UsageList> {
        self.catch_up_with_tallies().await;
        let sums = self.database.search(move |db| sum(db, only_team.as_deref(), period)).await?;
        let describe = |((team, pipeline, needs), engine_seconds): (Account, f64)| {
            let needs: Option<Needs> = (!needs.is_empty()).then(|| from_json(&needs)).transpose()?;
            let kind = needs.as_ref().map_or("unknown".into(), ToString::to_string);
            Ok(Usage { team, pipeline, kind, needs, engine_seconds })
        };
        let mut usage = sums.into_iter().map(describe).collect::<Result<Vec<_>>>()?;
        usage.sort_by(|one, other| other.engine_seconds.total_cmp(&one.engine_seconds));
        Ok(UsageList { usage })
    }
}

pub fn sum(db: &dyn Db, only_team: Option<&str>, period: Range<f64>) -> Result<BTreeMap<Account, f64>> {
    let detailed_from = detailed_from(db)?;
    let edge = |time_ms| if time_ms < detailed_from { time_ms / DAY_MS * DAY_MS } else { time_ms };
    let period = edge(milliseconds(period.start))..edge(milliseconds(period.end));
    let sql =
        "SELECT team, pipeline, needs, sum(seconds) FROM usage WHERE span_ms = ?1 AND start_ms >= ?2 AND start_ms < ?3
        AND team = coalesce(?4, team) GROUP BY team, pipeline, needs";
    let mut sums = BTreeMap::new();
    for (span, part) in parts(period, &SPANS_MS) {
        for (team, pipeline, needs, seconds) in
            db.tuples::<(_, _, _, f64)>(sql, values![span, part.start, part.end, only_team])?
        {
            *sums.entry((team, pipeline, needs)).or_default() += seconds;
        }
    }
    Ok(sums)
}

/// Covers a period with the longest spans that fit.
fn parts(period: Range<i64>, spans: &[i64]) -> Vec<(i64, Range<i64>)> {
    let Some((&span, shorter)) = spans.split_first().filter(|_| !period.is_empty()) else { return Vec::new() };
    let whole = (period.start + span - 1) / span * span..period.end / span * span;
    if whole.is_empty() {
        return parts(period, shorter);
    }
    [parts(period.start..whole.start, shorter), parts(whole.end..period.end, shorter), vec![(span, whole)]].concat()
}

fn detailed_from(db: &dyn Db) -> Result<i64> {
    Ok((milliseconds(db.now()?) / DAY_MS - DETAIL_DAYS) * DAY_MS)
}

/// Says whether there may be more to remove.
pub fn prune(db: &dyn Db) -> Result<bool> {
    let sql = format!(
        "DELETE FROM usage WHERE span_ms = ?1 AND start_ms <= (SELECT max(start_ms) FROM (
            SELECT start_ms FROM usage WHERE span_ms = ?1 AND start_ms < ?2 ORDER BY start_ms LIMIT {BATCH_ROWS_MAX}
        ) AS oldest) RETURNING span_ms"
    );
    // A day later than they stop being read, for a replica whose query is under way.
    let before = detailed_from(db)? - DAY_MS;
    let removed = SPANS_MS[1..].iter().map(|span| Ok(db.query(&sql, values![span, before])?.len()));
    Ok(removed.sum::<Result<usize>>()? >= BATCH_ROWS_MAX)
}

/// Adds one database's usage to another's, which notes under `name` how far that has come. So it can be repeated.
pub async fn copy(from: &Database, to: &Database, name: String) -> Result {
    let sql = "SELECT span_ms, start_ms, team, pipeline, needs, seconds FROM usage
        WHERE (span_ms, start_ms, team, pipeline, needs) > (?1, ?2, ?3, ?4, ?5) ORDER BY 1, 2, 3, 4, 5 LIMIT ?6";
    loop {
        let sought = name.clone();
        let noted = to.write(move |db| opening::setting(db, &sought)).await?;
        let (span, start, (team, pipeline, needs)): (i64, i64, Account) =
            noted.as_deref().map(from_json).transpose()?.unwrap_or_default();
        let rows = from.read(move |db| db.tuples(sql, values![span, start, team, pipeline, needs, BATCH_ROWS_MAX]));
        let keyed = |(span, start, team, pipeline, needs, seconds)| ((span, start, (team, pipeline, needs)), seconds);
        let (charges, name) = (Charges(rows.await?.into_iter().map(keyed).collect()), name.clone());
        let Some(last) = charges.0.keys().next_back().map(|key| serde_json::json!(key).to_string()) else {
            return Ok(());
        };
        to.write(move |db| charges.save(db).and_then(|_| opening::set(db, &name, &last))).await?;
    }
}
