//! Runs that wait without a root, and how they get their next.

use super::{Both, add, add_running, claim_all, ids, new_run};
use crate::Result;
use crate::model::RunStatus;
use crate::queue::database::{Db, values};
use crate::queue::rows::{self, Row};
use crate::queue::{opening, shares, waiting};
use offshoot_core::{Outcome, Parked, Shortfall, Status};
use offshoot_custody::RootEnding;
use std::time::Duration;

const HOUR: Duration = Duration::from_hours(1);

fn park(db: &dyn Db, row: &Row, deadline_left: Duration, again: &[&str]) -> Result {
    let (subgraph, needs, reason) = Default::default();
    let shortfall = Some(Shortfall { subgraph, needs, engines: 1, reason, deadline: HOUR, deadline_left });
    let parked = Parked { shortfall, timeout_left: None, again: again.iter().map(|&name| name.into()).collect() };
    let outcome = Outcome { parked: Some(parked.into()), ..Outcome::new(Status::Cancelled, "") };
    let ending = RootEnding { time: 1.0, outcome, cause: None, owes_finally: true, refusal: None };
    waiting::park(db, row, Default::default(), Some(&ending)).map(drop)
}

/// The first letter of a run's id says whether it is cancelled, due, new or long.
pub async fn runs_that_are_to_end_go_first_and_keep_to_their_places([database, _]: Both<'_>) -> Result {
    let test = |db: &dyn Db| {
        let mut random = fastrand::Rng::with_seed(1);
        for (round, (limit, team_limit, long_runs)) in
            [(8, 100, 8), (8, 100, 0), (100, 4, 4), (1, 1, 1)].into_iter().enumerate()
        {
            let named = |kind: char, count| (0..count).map(move |number| format!("{kind}{round}-{number}"));
            let (places, claim) = (limit.min(team_limit), || shares::claim(db, "a", limit, 100, |_| team_limit));
            for id in named('c', 12).chain(named('d', 12)) {
                park(db, &add_running(db, "a", &id)?, if id.starts_with('d') { Duration::ZERO } else { HOUR }, &[])?;
            }
            named('l', long_runs).try_for_each(|id| add(db, &id))?;
            assert_eq!(claim()?.len(), long_runs);
            named('n', 3).try_for_each(|id| rows::insert(db, new_run(&id, "team"), 100).map(drop))?;
            db.execute("UPDATE runs SET priority = 10 WHERE id LIKE 'n%'", &[])?;
            named('c', 12).try_for_each(|id| rows::cancel(db, "a", &id, false).map(drop))?;
            waiting::wake_due(db)?;

            let mut left = 24;
            while left > 0 {
                claim()?;
                let running = rows::in_care_of(db, "a")?;
                let count = |kind| ids(&running).iter().filter(|id| id.starts_with(kind)).count() as u32;
                let most = if long_runs == 0 { places } else { places.div_ceil(4) };
                assert!(count('c').max(count('d')) <= most, "{:?}", ids(&running));
                assert!(count('n') == 0 || count('c') + count('d') == left, "{:?}", ids(&running));
                let ending = Vec::from_iter(running.iter().filter(|row| row.has_waited));
                let row = random.choice(ending).expect("long runs hold none of them up");
                assert_eq!(row.run.cancelling, row.run.id.starts_with('c'));
                rows::finish(db, row, Status::Failed, "", None)?;
                left -= 1;
            }
            claim_all(db, "a")?;
            rows::in_care_of(db, "a")?
                .iter()
                .try_for_each(|row| rows::finish(db, row, Status::Failed, "", None).map(drop))?;
        }
        Ok(())
    };
    database.write(test).await
}

pub async fn an_outage_of_the_service_costs_no_deadline([database, _]: Both<'_>) -> Result {
    let test = |db: &dyn Db| {
        park(db, &add_running(db, "a", "run")?, HOUR, &[])?;
        let pass_two_hours = || db.execute("UPDATE runs SET deadline_at = deadline_at - 7200", values![]);
        pass_two_hours()?;
        opening::set(db, "lines tended at", &(db.now()? - 7200.0).to_string())?;
        assert!(waiting::wake_due(db)?.is_empty());
        pass_two_hours()?;
        assert_eq!(waiting::wake_due(db)?, ["run"]);
        Ok(())
    };
    database.write(test).await
}

pub async fn a_parked_root_hands_back_what_it_has_not_used([database, _]: Both<'_>) -> Result {
    let test = |db: &dyn Db| {
        let first = add_running(db, "a", "run")?;
        park(db, &first, Duration::ZERO, &["deploy"])?;
        waiting::wake_due(db)?;
        let second = claim_all(db, "a")?.remove(0);
        assert_eq!(second.again, ["deploy"]);
        rows::forget_again(db, &second)?;
        park(db, &first, HOUR, &["deploy"])?;
        let row = rows::get(db, "run")?;
        assert!(row.again.is_empty() && row.run.status == RunStatus::Running, "a term that has ended gives nothing");
        Ok(())
    };
    database.write(test).await
}
