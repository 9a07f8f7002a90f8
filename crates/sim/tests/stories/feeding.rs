//! Large items take turns on their parent's link.

use crate::story;
use offshoot_sim::{Hazard, Scene, Story};

const ITEMS: usize = 8;

fn crowd() -> Story {
    story(&format!(
        r#"random_bytes({ITEMS} * 3000) | chunks(3000)
            | each(it => it.data | exec(["work-{{it.path}}"]) on engine(), width: {ITEMS}) | write("data")"#
    ))
}

fn started(run: &Scene<'_>) -> usize {
    run.events().iter().filter(|event| matches!(event, offshoot_core::Event::EngineStarted { .. })).count()
}

#[test]
fn the_first_items_have_the_link_to_themselves() {
    crowd().tell(|run| {
        run.until(|run| !run.processes().is_empty());
        assert!(started(run) <= 2, "{}", started(run));
    });
}

#[test]
fn items_that_take_nothing_hold_no_other_up() {
    crowd().tell(|run| {
        run.until(|run| run.processes().len() == 2);
        run.processes().into_iter().for_each(|(engine, _)| run.hold_messages(run.root(), engine));
        run.wait_ms(4000);
        assert_eq!((started(run), run.engines_lost()), (ITEMS, 0));
    });
}

#[test]
fn items_that_wait_their_turn_outlast_any_fault() {
    crowd().weathers(&[Hazard::Kill, Hazard::Freeze, Hazard::Drain, Hazard::HandOff, Hazard::RootCrash], 20);
}
