//! Sums of engine time, compared with a plain list.

use super::{Both, Database, Db};
use crate::Result;
use crate::queue::tallies::usage::{self, Charges};

const DAY: f64 = 86_400.0;

/// Whole seconds over the last 60 days, so that sums are exact. Many are at the edge of an hour or a day.
fn charges() -> Vec<(f64, String, f64)> {
    let (mut random, today) = (fastrand::Rng::with_seed(1), (crate::now() / DAY).floor() * DAY);
    let charge = |_| {
        let step = [1, 3600, 86_400][random.usize(..3)];
        (today - f64::from(random.u32(..60 * 86_400) / step * step), String::new(), f64::from(random.u8(1..)))
    };
    (0..500).map(charge).collect()
}

fn total(db: &dyn Db, team: Option<&str>, since: f64, until: f64) -> Result<f64> {
    Ok(usage::sum(db, team, since..until)?.values().sum())
}

pub async fn any_period_has_the_sum_of_its_charges([database, _]: Both<'_>) -> Result {
    let (charges, recent) = (charges(), crate::now() - 35.0 * DAY);
    for team in ["one", "other"] {
        let saved = Charges::of(team, "pipeline", charges.clone());
        database.write(move |db| saved.save(db)).await?;
    }
    while database.write(usage::prune).await? {}
    // Older times stand for their days.
    let exact = |time: f64| if time < recent { (time / DAY).floor() * DAY } else { time };
    for (pair, shift) in charges.windows(2).take(120).zip([0.0, 0.5, -0.5].into_iter().cycle()) {
        let (since, until) = (exact(pair[0].0 + shift), exact(pair[1].0 + shift));
        let expected: f64 = charges.iter().filter(|(time, ..)| (since..until).contains(time)).map(|it| it.2).sum();
        let look = move |db: &dyn Db| Ok([total(db, Some("one"), since, until)?, total(db, None, since, until)?]);
        assert_eq!(database.search(look).await?, [expected, 2.0 * expected], "{since} to {until}");
    }
    let oldest = "SELECT min(start_ms) FROM usage WHERE span_ms < 86400000";
    let oldest = database.read(|db| db.column::<f64>(oldest, &[])).await?[0] / 1e3;
    assert!(oldest > crate::now() - 43.0 * DAY);
    Ok(())
}

pub async fn usage_is_copied_once_however_often_a_move_is_tried([database, _]: Both<'_>) -> Result {
    let (folder, charges) = (tempfile::tempdir().unwrap(), charges());
    let (old, expected) =
        (Database::sqlite(&folder.path().join("old.db"))?, charges.iter().map(|it| it.2).sum::<f64>());
    old.write(|db| Charges::of("team", "pipeline", charges).save(db)).await?;
    for name in ["one folder", "one folder", "another"] {
        usage::copy(&old, database, name.into()).await?;
    }
    assert_eq!(database.search(|db| total(db, None, 0.0, f64::MAX)).await?, 2.0 * expected);
    Ok(())
}
