//! One suite for the operations of the queue, on both of its databases.

mod door;
#[cfg(unix)]
#[path = "../../../../storage/tests/remote/ports.rs"]
mod ports;
#[cfg(unix)]
#[allow(dead_code)]
mod postgres;
mod released;
mod simulator;
mod usage;

use super::database::{Database, Db};
use super::replicas;
use super::rows::{self, Cancel, Key, NewRun, Owner, Row};
use super::{expiry, groups, listing, opening, parameters, shares, webhook};
use crate::model::{RunFilter, RunStatus, Submission};
use crate::{Error, Result};
use door::{
    a_parked_root_hands_back_what_it_has_not_used, an_outage_of_the_service_costs_no_deadline,
    runs_that_are_to_end_go_first_and_keep_to_their_places,
};
use futures::future::join_all;
use offshoot_core::Status;
use offshoot_custody::Witness;
use std::time::Duration;
use usage::{any_period_has_the_sum_of_its_charges, usage_is_copied_once_however_often_a_move_is_tried};

/// Each test is given two replicas' connections. With SQLite, they are the same.
macro_rules! on_both {
    ($($test:ident),* $(,)?) => {
        mod on_sqlite {$(
            #[tokio::test]
            async fn $test() {
                let folder = tempfile::tempdir().unwrap();
                let database = super::Database::sqlite(&folder.path().join("queue.db")).unwrap();
                super::$test([&database, &database]).await.unwrap();
            }
        )*}

        #[cfg(unix)]
        mod on_postgres {$(
            #[tokio::test]
            #[ignore = "needs PostgreSQL's `initdb` and `pg_ctl` on PATH"]
            async fn $test() {
                let server = super::postgres::Postgres::new(super::ports::reserve());
                let open = || super::Database::postgres(crate::queue::Address::parse(&server.url()).unwrap(), Ok(()), |_| {});
                let (one, other) = tokio::try_join!(open(), open()).unwrap();
                // So that a few runs span several blocks of the index for searches.
                one.write(|db| db.execute("ALTER TABLE runs ALTER number SET INCREMENT 1000", &[])).await.unwrap();
                super::$test([&one, &other]).await.unwrap();
            }
        )*}
    };
}

on_both!(
    a_failed_job_undoes_only_itself,
    any_period_has_the_sum_of_its_charges,
    usage_is_copied_once_however_often_a_move_is_tried,
    each_of_many_lookups_gets_its_own_row_as_it_is_now,
    a_key_makes_one_run_however_many_ask_at_once,
    no_run_is_claimed_twice_and_no_limit_is_passed,
    places_that_are_given_at_once_are_shared_as_those_given_in_turn,
    the_counts_follow_every_change_and_are_mended_if_they_differ,
    a_term_that_has_ended_changes_nothing,
    runs_that_are_to_end_go_first_and_keep_to_their_places,
    an_outage_of_the_service_costs_no_deadline,
    a_parked_root_hands_back_what_it_has_not_used,
    an_operation_whose_answer_was_lost_can_be_repeated,
    an_outage_expires_nobody_who_comes_back,
    a_search_takes_any_text_as_text,
    the_pages_of_any_search_hold_just_the_runs_that_match,
    a_priority_counts_within_a_team_but_not_within_a_group,
    no_run_of_a_group_starts_beside_another_or_after_a_later_one,
    a_notice_goes_to_one_replica_at_a_time,
    the_pages_for_labels_hold_just_the_runs_that_have_them_all,
    parameters_that_an_earlier_release_stored_later_call_for_another_pass,
    a_run_expires_once_and_not_if_it_was_resumed_or_has_unfetched_outputs,
);

type Both<'a> = [&'a Database; 2];

fn new_run(id: &str, team: &str) -> NewRun {
    NewRun {
        id: id.into(),
        key: None,
        digest: "digest".into(),
        name: id.into(),
        owner: Owner { token_hash: "hash".into(), name: "owner".into(), team: team.into() },
        state_url: Some(format!("s3://test/{id}")),
        submission: Some(serde_json::json!(Submission::default()).to_string()),
        secrets: String::new(),
        parts: vec![format!("part of {id}")],
        ..NewRun::default()
    }
}

fn add(db: &dyn Db, id: &str) -> Result {
    rows::insert(db, new_run(id, "team"), 100).map(drop)
}

fn claim_all(db: &dyn Db, replica: &str) -> Result<Vec<Row>> {
    shares::claim(db, replica, 100, 100, |_| 100)
}

fn add_running(db: &dyn Db, replica: &str, id: &str) -> Result<Row> {
    add(db, id).and_then(|()| Ok(claim_all(db, replica)?.remove(0)))
}

fn add_failed(db: &dyn Db, id: &str, message: &str) -> Result<Row> {
    Ok(rows::finish(db, &add_running(db, "a", id)?, Status::Failed, message, Some(1.0))?.unwrap())
}

fn ids<'a>(rows: impl IntoIterator<Item = &'a Row>) -> Vec<&'a str> {
    rows.into_iter().map(|row| &*row.run.id).collect()
}

async fn parameters_that_an_earlier_release_stored_later_call_for_another_pass([database, _]: Both<'_>) -> Result {
    let check = |db: &dyn Db| {
        let store = |id, submission: &Submission| {
            rows::insert(db, NewRun { submission: Some(submission.to_stored()), ..new_run(id, "team") }, 100)
        };
        let plain = Submission { parameters: [("pin".into(), "1234".into())].into(), ..Submission::default() };
        let quoting = Submission { files: [("p.flow".into(), plain.to_stored())].into(), ..Submission::default() };
        opening::set(db, parameters::LAST_KEYS, "hash")?;
        store("encrypted", &super::secrets::Keys::of(&["key".into()]).encrypt_parameters("encrypted", plain.clone())?)?;
        store("quoting", &quoting)?;
        assert_eq!(parameters::keys_of_all(db)?, None);
        db.execute(&format!("UPDATE runs SET digest = '{}' WHERE id = 'encrypted'", parameters::WITHHELD), &[])?;
        assert_eq!(parameters::keys_of_all(db)?.as_deref(), Some("hash"));
        store("plain", &plain)?;
        assert_eq!(parameters::keys_of_all(db)?, None);
        Ok(())
    };
    database.write(check).await
}

async fn a_failed_job_undoes_only_itself([database, _]: Both<'_>) -> Result {
    let job = |number: u32| {
        database.write(move |db| match add(db, &number.to_string()).map(|()| number % 3)? {
            0 => Ok(()),
            1 => Err(Error::NotFound),
            _ => add(db, &number.to_string()),
        })
    };
    let results = join_all((0..90).map(job)).await;
    assert!(results.iter().enumerate().all(|(number, result)| result.is_ok() == (number % 3 == 0)));
    let kept = database.search(|db| listing::page(db, &RunFilter::default(), i64::MAX, 100)).await?.0;
    assert_eq!(kept.len(), 30);
    assert!(kept.iter().all(|row| row.run.id.parse::<u32>().unwrap() % 3 == 0));
    Ok(())
}

async fn each_of_many_lookups_gets_its_own_row_as_it_is_now([database, other]: Both<'_>) -> Result {
    let lookups = super::lookups::Lookups::default();
    let look = async |number: u32| {
        let id = (number % 90).to_string();
        let expected = (!number.is_multiple_of(3)).then_some(id.clone());
        match lookups.row(database, &id).await {
            Err(Error::NotFound) => assert_eq!(expected, None),
            row => assert_eq!(expected, Some(row.unwrap().run.id)),
        }
    };
    assert!(matches!(lookups.row(database, "1").await, Err(Error::NotFound)));
    other.write(|db| (0..90).filter(|it| it % 3 > 0).try_for_each(|it: u32| add(db, &it.to_string()))).await?;
    join_all((0..300).map(look)).await;
    Ok(())
}

#[cfg(unix)]
#[tokio::test]
#[ignore = "needs PostgreSQL's `initdb` and `pg_ctl` on PATH"]
async fn any_id_is_announced_unless_its_job_fails() {
    let server = postgres::Postgres::new(ports::reserve());
    let (sender, mut heard) = tokio::sync::mpsc::unbounded_channel();
    let hear = move |news: super::database::News<'_>| {
        if let super::database::News::Changed(id) = news {
            _ = sender.send(id.to_owned());
        }
    };
    let database = Database::postgres(super::Address::parse(&server.url()).unwrap(), Ok(()), hear).await.unwrap();
    database.heartbeat(|_| Ok(())).await.unwrap();
    let jobs = [("a1", "SELECT TRUE"), ("b2", "NONSENSE"), ("it's \\", "SELECT TRUE"), ("c3", "SELECT TRUE")];
    join_all(jobs.map(|(id, sql)| database.write(move |db| db.announce(id).and_then(|()| db.execute(sql, &[]))))).await;
    for id in ["a1", "it's \\", "c3"] {
        assert_eq!(heard.recv().await.unwrap(), id);
    }
}

async fn a_key_makes_one_run_however_many_ask_at_once(both: Both<'_>) -> Result {
    let submit = |number: usize, digest: &str| {
        let key = Some(Key::of_team("team", "key"));
        let new = NewRun { key, digest: digest.into(), ..new_run(&number.to_string(), "team") };
        both[number % 2].write(move |db| rows::insert(db, new, 100))
    };
    let answers =
        join_all((0..20).map(|number| submit(number, "same"))).await.into_iter().collect::<Result<Vec<_>>>()?;
    assert_eq!(answers.iter().filter(|(_, is_new)| *is_new).count(), 1);
    assert!(answers.iter().all(|(row, _)| row.run.id == answers[0].0.run.id));
    let (row, is_new) = submit(20, "other").await?;
    assert_eq!((&*row.digest, is_new), ("same", false));
    Ok(())
}

async fn no_run_is_claimed_twice_and_no_limit_is_passed(both: Both<'_>) -> Result {
    let fill = |db: &dyn Db| {
        let mut runs =
            ["capped", "x", "y"].iter().flat_map(|team| (0..20).map(move |n| new_run(&format!("{team}{n:02}"), team)));
        runs.try_for_each(|new| rows::insert(db, new, 60).map(drop))
    };
    both[0].write(fill).await?;
    assert!(matches!(both[1].write(|db| rows::insert(db, new_run("more", "x"), 60)).await, Err(Error::Busy(_))));
    let mut claimed = Vec::new();
    for places in 1..=12 {
        let claim =
            move |db: &dyn Db| shares::claim(db, "any", places, 100, |team| if team == "capped" { 2 } else { 100 });
        let (one, other) = tokio::try_join!(both[0].write(claim), both[1].write(claim))?;
        claimed.extend(one.into_iter().chain(other));
        assert_eq!(claimed.len(), places as usize);
    }
    assert_eq!(ids(&claimed).join(" "), "capped00 x00 y00 capped01 x01 y01 x02 y02 x03 y03 x04 y04");
    Ok(())
}

async fn places_that_are_given_at_once_are_shared_as_those_given_in_turn([database, _]: Both<'_>) -> Result {
    let share = |db: &dyn Db| {
        for (team, runs) in [("capped", 9), ("few", 1), ("x", 9), ("y", 9)] {
            (0..runs).try_for_each(|n| rows::insert(db, new_run(&format!("{team}{n}"), team), 60).map(drop))?;
        }
        let claim = |room| shares::claim(db, "any", 13, room, |team| if team == "capped" { 2 } else { 100 });
        assert_eq!(ids(&claim(10)?).join(" "), "few0 capped0 capped1 y0 y1 y2 x0 x1 x2 x3");
        assert_eq!(ids(&claim(10)?).join(" "), "x4 y3 y4");
        Ok(())
    };
    database.write(share).await
}

async fn the_counts_follow_every_change_and_are_mended_if_they_differ([database, _]: Both<'_>) -> Result {
    use super::counts;
    let follow = |db: &dyn Db| {
        let expect = |queued: u32, running: u32, of_a: u32, has_orphans: bool| {
            let totals = (counts::total(db, RunStatus::Queued)?, counts::total(db, RunStatus::Running)?);
            assert_eq!((totals, counts::in_care_of(db, "a")?), ((queued, running), of_a));
            assert_eq!((counts::has_orphans(db)?, counts::need_recount(db)?), (has_orphans, false));
            Result::Ok(())
        };
        replicas::heartbeat(db, "a", db.now()?, &mut Witness::default())?;
        let (ended, left) = (add_running(db, "a", "ended")?, add_running(db, "a", "left")?);
        add(db, "queued").and_then(|()| expect(1, 2, 2, false))?;
        rows::abandon(db, &left).and_then(|_| expect(1, 2, 1, true))?;
        rows::finish(db, &ended, Status::Failed, "", None).and_then(|_| expect(1, 1, 0, true))?;
        rows::resume(db, "ended", &[], 9).and_then(|_| expect(2, 1, 0, true))?;
        replicas::take_orphans(db, "a", 9).and_then(|_| expect(2, 1, 1, false))?;
        for table in ["belongings", "submissions", "runs"] {
            db.execute(&format!("DELETE FROM {table} WHERE id = 'queued'"), &[])?;
        }
        expect(1, 1, 1, false)?;
        for damage in ["UPDATE run_counts SET runs = runs * 2", "DELETE FROM run_counts"] {
            db.execute(damage, &[])?;
            assert!(counts::need_recount(db)?);
            counts::recount(db).and_then(|()| expect(1, 1, 1, false))?;
        }
        Ok(())
    };
    database.write(follow).await
}

async fn a_term_that_has_ended_changes_nothing([a, b]: Both<'_>) -> Result {
    let stale = a.write(|db| add_running(db, "a", "run")).await?;
    b.heartbeat(|db| replicas::heartbeat(db, "b", 1.0, &mut Witness::default())).await?;
    let take = |db: &dyn Db| replicas::take_orphans(db, "b", 10);
    let (one, other) = tokio::try_join!(a.write(take), b.write(take))?;
    let [taken] = <[Row; 1]>::try_from([one, other].concat()).unwrap();
    assert!(taken.term != stale.term && taken.first_term == stale.term);
    assert!(taken.tenure().is_recent(&stale.term));
    a.write(move |db| {
        assert!(rows::count_death(db, &stale, None)?.is_none() && rows::abandon(db, &stale)?.is_none());
        assert!(rows::finish(db, &stale, Status::Failed, "", None)?.is_none());
        assert_eq!(rows::cancel(db, "a", "run", false)?.1, Cancel::Noted);
        assert!(rows::in_care_of(db, "b")?[0].run.cancelling);
        rows::finish(db, &taken, Status::Cancelled, "", None)?.unwrap();
        rows::resume(db, "run", &["deploy".into()], 10)?;
        let resumed = claim_all(db, "b")?.remove(0);
        assert!(resumed.again == ["deploy"] && !resumed.tenure().is_recent(&taken.term));
        assert!(rows::finish(db, &taken, Status::Cancelled, "", None)?.is_none());
        Ok(())
    })
    .await
}

async fn an_operation_whose_answer_was_lost_can_be_repeated([database, _]: Both<'_>) -> Result {
    let test = |db: &dyn Db| {
        let row = add_running(db, "a", "run")?;
        assert_eq!(rows::in_care_of(db, "a")?[0].term, row.term);
        rows::count_death(db, &row, Some(1799170672.067539))?;
        rows::count_death(db, &row, None)?;
        let finish = || rows::finish(db, &row, Status::Succeeded, "", None);
        let (first, second) = (finish()?.unwrap(), finish()?);
        assert_eq!((first.run.deaths, first.known_ending, second.is_none()), (1, Some(1799170672.067539), true));
        Ok(())
    };
    database.write(test).await
}

async fn an_outage_expires_nobody_who_comes_back([database, _]: Both<'_>) -> Result {
    let test = |db: &dyn Db| {
        let mut witnesses = [Witness::default(); 4];
        let mut living_after = |seconds: std::ops::RangeInclusive<u32>, heard: &[usize]| {
            for (now, &replica) in seconds.flat_map(|now| heard.iter().map(move |replica| (now, replica))) {
                replicas::heartbeat(db, &replica.to_string(), now.into(), &mut witnesses[replica]).unwrap();
            }
            replicas::count(db).unwrap()
        };
        assert_eq!(living_after(1..=10, &[0, 1, 2, 3]), 4);
        assert_eq!(living_after(70..=75, &[0]), 4, "the others may still be connecting");
        assert_eq!(living_after(76..=76, &[0, 1, 2]), 4);
        assert_eq!(living_after(77..=79, &[0, 1]), 4);
        assert_eq!(living_after(80..=80, &[0, 1]), 3, "one that came back has no more excuse");
        assert_eq!(living_after(81..=85, &[0, 1]), 2, "one was lost in the outage");
        assert_eq!(living_after(3600..=3605, &[0]), 2, "the new primary's clock is ahead");
        Ok(())
    };
    database.heartbeat(test).await
}

async fn a_search_takes_any_text_as_text([database, _]: Both<'_>) -> Result {
    let test = |db: &dyn Db| {
        add_failed(db, "first", "100% of it's ?1 Broken\0 Étage")?;
        add_failed(db, "second", "plain")?;
        add(db, "third")?;
        let found = |status, failed, search: &str| {
            ids(&listing::page(
                db,
                &RunFilter { status, failed, search: search.into(), ..Default::default() },
                i64::MAX,
                10,
            )
            .unwrap()
            .0)
            .join(" ")
        };
        for search in ["%", "'s ?1", "BROKEN", "Étage"] {
            assert_eq!(found(None, false, search), "first", "{search}");
        }
        assert_eq!(found(None, false, ""), "third second first");
        assert_eq!(found(None, true, ""), "second first");
        assert_eq!(found(Some(RunStatus::Queued), false, "owner"), "third");
        assert_eq!(found(Some(RunStatus::Queued), true, "") + &found(None, false, "_"), "");
        assert!(matches!(rows::get(db, "first\0"), Err(Error::NotFound)));
        Ok(())
    };
    database.write(test).await
}

async fn the_pages_for_labels_hold_just_the_runs_that_have_them_all([database, _]: Both<'_>) -> Result {
    let test = |db: &dyn Db| {
        let labels = |pairs: &[(u32, u32)]| pairs.iter().map(|(by, rest)| (by.to_string(), rest.to_string())).collect();
        for index in 0..400 {
            let new = new_run(&index.to_string(), if index < 390 { "team" } else { "other" });
            rows::insert(db, NewRun { labels: labels(&[2, 3, 97].map(|by| (by, index % by))), ..new }, 1000)?;
        }
        for asked in [&[(2, 0)][..], &[(2, 1), (3, 0)], &[(2, 0), (97, 5)], &[(2, 0), (3, 3)]] {
            let filter = RunFilter { labels: labels(asked), only_team: Some("team".into()), ..Default::default() };
            let (mut found, mut next) = (Vec::new(), Some(i64::MAX));
            while let Some(before) = next {
                let page;
                (page, next) = listing::page(db, &filter, before, 30)?;
                found.extend(page.iter().map(|row| row.run.id.parse::<u32>().unwrap()));
            }
            let expected = (0..390).rev().filter(|index| asked.iter().all(|(by, rest)| index % by == *rest));
            assert_eq!(found, Vec::from_iter(expected));
        }
        expiry::forget(db, "a", &rows::cancel(db, "a", "7", false)?.0)?;
        assert_eq!(db.column::<u32>("SELECT count(*) FROM labels", &[])?, [399 * 3]);
        Ok(())
    };
    database.write(test).await
}

async fn a_notice_goes_to_one_replica_at_a_time([a, b]: Both<'_>) -> Result {
    a.write(|db| webhook::note(db, &add_failed(db, "run", "broken")?.run)).await?;
    let (one, other) = tokio::try_join!(a.write(webhook::take), b.write(webhook::take))?;
    let notice = one.xor(other).unwrap();
    assert!(notice.json.contains("broken"));
    let retry =
        move |pause| move |db: &dyn Db| webhook::settle(db, notice.number, pause).and_then(|()| webhook::take(db));
    assert!(b.write(retry(Some(-1.0))).await?.is_some() && b.write(retry(None)).await?.is_none());
    Ok(())
}

async fn a_run_expires_once_and_not_if_it_was_resumed_or_has_unfetched_outputs([database, _]: Both<'_>) -> Result {
    let test = |db: &dyn Db| {
        let [old, resumed, held, _] = ["old", "resumed", "held", "newest"].map(|id| add_failed(db, id, "").unwrap());
        let due = |unfetched_age| {
            let due = expiry::due(db, expiry::Limits { age: Duration::from_hours(1), runs: 1, unfetched_age }, 10, 0);
            ids(due.unwrap().iter()).join(" ")
        };
        assert_eq!(due(None), "old resumed held");
        rows::resume(db, "resumed", &[], 10)?;
        expiry::keep_until_fetched(db, &held)?;
        for replica in ["a", "b"] {
            replicas::heartbeat(db, replica, 1.0, &mut Witness::default())?;
            expiry::forget(db, replica, &old).and_then(|()| expiry::forget(db, replica, &resumed))?;
        }
        assert_eq!((expiry::expired(db, "a")?.len(), expiry::expired(db, "b")?.len()), (1, 0));
        assert_eq!(expiry::clear(db, &["old".into(), "old".into()])?, 1);
        assert_eq!(expiry::ids_between(db, "a", "z")?, ["held", "newest", "resumed"]);
        assert_eq!(rows::used_parts(db)?.len(), 3);
        assert_eq!((&*due(None), &*due(Some(Duration::ZERO))), ("", "held"));
        expiry::note_fetched(db, &held.run, "receipt")?;
        assert_eq!(due(None), "held");
        Ok(())
    };
    database.write(test).await
}

async fn the_pages_of_any_search_hold_just_the_runs_that_match([database, _]: Both<'_>) -> Result {
    const MESSAGES: [&str; 5] = ["100% of \"it\"", "a_b\\c Étage", "zero\0byte", "x.y", "DISK full"];
    let test = |db: &dyn Db| {
        let (mut random, mut all) = (fastrand::Rng::with_seed(1), Vec::new());
        // Only the index finds these.
        for (number, message) in MESSAGES.iter().cycle().take(15).enumerate() {
            all.insert(0, add_failed(db, &format!("old{number}"), message)?);
        }
        for id in (0..4 * listing::RUNS_READ_MAX).map(|number| format!("run{number}")) {
            let (row, message) = (add_running(db, "a", &id)?, MESSAGES.get(random.usize(..30)).unwrap_or(&"plain"));
            if let Some(&status) = [Status::Failed, Status::NoEngine, Status::Succeeded].get(random.usize(..4)) {
                rows::finish(db, &row, status, message, None)?;
            }
            if random.u8(..8) == 0 && rows::resume(db, &id, &[], 10).is_ok() {
                claim_all(db, "a")?
                    .iter()
                    .try_for_each(|it| rows::finish(db, it, Status::Failed, "anew", None).map(drop))?;
            }
            all.insert(0, rows::get(db, &id)?);
        }
        let searches = ["", "run1", "run17", "0% of \"it", "a_b\\c Éta", "byte", "x.", "disk FULL", "anew", "absent"];
        for (search, failed) in searches.into_iter().flat_map(|search| [(search, false), (search, true)]) {
            let filter = RunFilter { status: None, failed, search: search.into(), ..Default::default() };
            let (mut found, mut next) = (Vec::new(), Some(i64::MAX));
            while let Some(before) = next {
                let page = listing::page(db, &filter, before, 20)?;
                next = page.1;
                found.extend(page.0);
            }
            let matches = |Row { run, .. }: &&Row| {
                let text = format!("{} {}", run.id, run.message.as_deref().unwrap_or_default()).to_ascii_lowercase();
                filter.statuses().contains(&run.status) && text.contains(&search.to_ascii_lowercase())
            };
            assert_eq!(ids(&found), ids(all.iter().filter(matches)), "{search}");
            assert!(failed || search == "absent" || !found.is_empty(), "{search}");
        }
        Ok(())
    };
    database.write(test).await
}

async fn a_priority_counts_within_a_team_but_not_within_a_group([database, _]: Both<'_>) -> Result {
    let test = |db: &dyn Db| {
        let runs = [
            ("low", -1, None),
            ("first", 0, Some("g")),
            ("second", 9, Some("g")),
            ("plain", 0, None),
            ("high", 5, None),
        ];
        for (id, priority, group) in runs {
            rows::insert(db, NewRun { priority, group: group.map(Into::into), ..new_run(id, "x") }, 100)?;
        }
        rows::insert(db, NewRun { priority: -9, group: Some("g".into()), ..new_run("other", "y") }, 100)?;
        let mut order = Vec::new();
        while let Some(row) = shares::claim(db, "a", 1, 1, |_| 1)?.pop() {
            order.extend(rows::finish(db, &row, Status::Succeeded, "", None)?);
        }
        assert_eq!(ids(&order).join(" "), "high other first second plain low");
        Ok(())
    };
    database.write(test).await
}

async fn no_run_of_a_group_starts_beside_another_or_after_a_later_one([database, _]: Both<'_>) -> Result {
    let test = |db: &dyn Db| {
        let (mut random, mut count, mut refusals) = (fastrand::Rng::with_seed(1), 0u32, 0);
        // By group, the number below which no run may start.
        let mut floors = std::collections::HashMap::new();
        for _ in 0..600 {
            let recent = count.saturating_sub(random.u32(..8)).to_string();
            match random.u8(..7) {
                0 | 1 => {
                    count += 1;
                    let group = Some(random.u8(..2).to_string());
                    let (row, _) = rows::insert(db, NewRun { group, ..new_run(&count.to_string(), "team") }, 1000)?;
                    if random.u8(..4) == 0 {
                        groups::cancel_older(db, "a", &row)?;
                        floors.insert(row.run.group, row.number);
                    }
                }
                2 => _ = rows::cancel(db, "a", &recent, random.bool()),
                3 => {
                    refusals += rows::resume(db, &recent, &[], 1000)
                        .is_err_and(|it| it.to_string().contains("superseded")) as u32
                }
                _ => {
                    _ = random
                        .choice(rows::in_care_of(db, "a")?)
                        .map(|row| rows::finish(db, &row, Status::Failed, "", None))
                }
            }
            for row in claim_all(db, "a")? {
                assert!(floors.insert(row.run.group.clone(), row.number) <= Some(row.number));
                // A later one that was cancelled in the queue has nothing to stop.
                let is_rival =
                    |it: &&Row| it.run.group == row.run.group && (it.number <= row.number || !it.run.cancelling);
                assert_eq!(ids(rows::in_care_of(db, "a")?.iter().filter(is_rival)), [&row.run.id]);
            }
        }
        while let Some(row) = claim_all(db, "a").and_then(|_| rows::in_care_of(db, "a"))?.pop() {
            rows::finish(db, &row, Status::Succeeded, "", None)?;
        }
        assert!(refusals > 0 && rows::count(db, RunStatus::Queued)? == 0);
        let take_over = NewRun { state_url: Some("s3://test/1".into()), submission: None, ..new_run("new", "team") };
        assert!(matches!(rows::insert(db, take_over, 1000), Err(Error::Conflict(_))));
        Ok(())
    };
    database.write(test).await
}
