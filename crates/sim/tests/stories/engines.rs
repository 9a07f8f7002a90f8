//! Getting engines when they are few, or go missing.

mod overload;
mod scale;

use crate::story;
use offshoot_core::Event;
use offshoot_sim::Hazard;
use std::time::Duration;

const RELAY: &str = r#"random_bytes(200) | xor(1) on engine() | write("data")"#;

/// Makes the next engine vanish before it has reached the root.
fn lose_one_on_its_way(run: &mut offshoot_sim::Scene<'_>) {
    run.until(|run| !run.engines().is_empty());
    let newcomer = run.engines()[0];
    run.hold_messages(newcomer, run.root());
    run.strike(Hazard::Vanish, newcomer);
}

#[test]
fn the_first_two_engines_may_vanish_on_their_way() {
    story(RELAY).tell(|run| (0..2).for_each(|_| lose_one_on_its_way(run)));
}

#[test]
fn so_may_the_first_two_after_a_resume() {
    story(RELAY).tell(|run| {
        run.kill(run.root());
        (0..2).for_each(|_| lose_one_on_its_way(run));
    });
}

#[test]
fn one_may_vanish_before_any_has_arrived_and_another_after() {
    story(RELAY).tell(|run| {
        lose_one_on_its_way(run);
        let worker = run.host("xor");
        run.kill(worker);
        lose_one_on_its_way(run);
    });
}

#[test]
fn an_engine_that_is_frozen_past_its_lease_starts_no_command_when_it_wakes() {
    story(r#"random_bytes(100) | exec(["deploy", "differs_from=0"], once: true) on engine() | write("receipt")"#)
        .at_every_step(|run| {
            run.engines().into_iter().for_each(|engine| run.freeze(engine));
            run.wait_ms(15_000);
        });
}

#[test]
fn an_idle_engine_of_a_pool_gives_up_the_place_that_a_moved_step_needs() {
    story(
        r#"
        let pieces = random_bytes(900) | chunks(300) | each(piece => {
            let inner = { piece.data | xor(1) on pool(size: 1, tags: ["a"]) } on engine()
            inner
        } on pool(size: 1)) on engine()
        pieces | append("data")
        "#,
    )
    .with(|it| (it.weather.capacity, it.weather.deadline) = (Some(4), Some(Duration::from_secs(60))))
    .weathers(&[Hazard::HandOff, Hazard::Drain], 150);
}

#[test]
fn a_pools_engine_that_goes_on_to_a_later_item_does_not_block_the_one_that_lacks_a_place() {
    story(
        r#"
        let data = random_bytes(21) on engine()
        range(2) | each(n => {
            let lines = data | xor(0) on engine() | lines() on pool(size: 3)
            lines | take(2) | each(line => lines | take(2) | unlines()) on pool(size: 2, slots: 2, cpus: 1)
        }, width: 3) on engine(tags: ["a"]) | write("data")
        "#,
    )
    .with(|it| (it.weather.capacity, it.weather.deadline) = (Some(3), Some(Duration::from_secs(50))))
    .weathers(&[Hazard::Kill, Hazard::RootCrash, Hazard::Partition], 150);
}

#[test]
fn the_deepest_hand_off_has_its_events_although_its_parents_words_are_slow() {
    story(r#"let outer = { let middle = { random_bytes(8) on engine() } on engine(); middle } on engine(); outer | write("data")"#)
        .tell(|run| {
            let middle = run.host("outer/middle");
            run.until(|run| run.engines().len() == 3);
            run.hold_messages(middle, run.root());
            run.wait_ms(100);
            run.finish();

            let deepest = run.host("outer/middle/random_bytes");
            assert!(run.events().contains(&Event::EngineFinished { engine: deepest }));
        });
}

#[test]
fn an_item_that_starts_again_is_a_second_attempt_although_word_of_its_loss_is_slow() {
    story(
        r#"let outer = { let owner = {
            range(3) | each(n => exec(["item{n}"]) on pool(size: 2, slots: 2), width: 3)
        } on engine(); owner } on engine(); outer | write("data")"#,
    )
    .tell(|run| {
        let items = ["item0", "item1", "item2"];
        items.iter().for_each(|item| run.keep_running(item));
        let (owner, first) = (run.host("outer/owner"), run.host("outer/owner/each[0]/exec"));
        run.until(|run| items.iter().all(|item| run.starts(item) == 1));
        run.wait_ms(50);
        run.hold_messages(owner, run.root());
        run.kill(first);
        run.wait_ms(500);
        run.finish();

        let is_second =
            |it: &Event| matches!(it, Event::EngineStarted { subgraph, attempt: 2, .. } if subgraph.contains("[0]"));
        assert!(run.events().iter().any(is_second));
    });
}

#[test]
fn work_that_has_been_lost_twice_no_longer_asks_for_what_it_prefers() {
    let places = [r#"engine(prefer: ["spot"])"#, r#"pool(size: 1, prefer: ["spot"])"#, "named"];
    for place in places {
        let body = format!(r#"range(1) | each(n => exec(["work", "works_ms=60000"]) on {place}) | write("data")"#);
        let named = if place == "named" { r#"let named = pool(size: 1, prefer: ["spot"])"# } else { "" };
        story(&format!("{named}\n{body}")).with(|it| it.settings.policy.ask_ahead = false).tell(|run| {
            for (attempt, asked) in [(1, 1), (2, 2), (3, 2)] {
                run.until(|run| run.starts("work") == attempt);
                assert_eq!(run.count("spot engines asked for"), asked, "on {place}");
                let engine = run.place_of("work").filter(|_| attempt < 3);
                engine.into_iter().for_each(|engine| run.kill(engine));
            }
        });
    }
}
