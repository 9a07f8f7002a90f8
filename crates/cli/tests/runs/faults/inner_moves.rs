//! `hand-off` of a step that is inside a hand-off already.

use crate::support::*;

fn step_on(place: &str, options: &str) -> String {
    format!("{{ let step = sh('''hold work; echo done'''{options}); step.stdout }} on {place}")
}

#[test]
fn a_command_that_may_be_duplicated_moves_and_finishes() {
    let folder = Folder::new();
    let mut run = folder.start_body(&format!("{} | stdout()", step_on("engine()", ", duplicate: true")), "");
    run.until_held("work", 1);
    folder.ask(&format!("hand-off {} step", run.state));
    run.until_held("work", 2);
    folder.release("work");
    assert_eq!(run.succeeds().text(), "done\n");
}

#[test]
fn the_step_of_a_queued_item_stays_where_it_is() {
    let folder = Folder::new();
    let body = format!("range(3) | each(n => {}, width: 1) | stdout()", step_on("pool(size: 1)", ""));
    let mut run = folder.start_body(&body, "");
    run.until_held("work", 1);
    run.part_waiting_for("turn");
    folder.ask(&format!("hand-off {} step", run.state));
    run.until_held("work", 2);
    folder.release("work");
    let events = run.succeeds().events;
    let moves = events.of("subgraph_moved").into_iter().filter(|event| event["reason"] == "hand_off");
    assert_eq!(moves.count(), 1);
}
