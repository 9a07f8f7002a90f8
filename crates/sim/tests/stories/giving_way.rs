//! Pools hand engines to other runs between items.

use crate::story;

#[test]
fn the_engines_whose_items_end_first_go_and_nothing_starts_twice() {
    story(
        r#"
        range(24) | each(n => exec(["work{n}", "works_ms={if n < 3 { 60000 } else { 3000 }}"]) on pool(size: 6), width: 6)
            | write("data")
        "#,
    )
    .tell(|run| {
        run.until(|run| run.processes().len() == 6 && (0..3).all(|n| run.running(&format!("work{n}")) == 1));
        run.set_capacity(4);
        let is_long = |name: &str| ["work0", "work1", "work2"].contains(&name);
        let long = Vec::from_iter(run.processes().into_iter().filter(|(_, name)| is_long(name)));
        run.ask_to_give_way(3);
        run.until(|run| run.engines().len() == 4);
        assert_eq!(long.len(), 3);
        assert!(long.iter().all(|process| run.processes().contains(process)));
        run.finish();
        assert_eq!((run.most_starts(), run.engines_lost()), (1, 0));
    });
}

#[test]
fn an_ask_that_is_withdrawn_costs_no_engine() {
    story(r#"range(12) | each(n => exec(["work{n}", "works_ms=20000"]) on pool(size: 3), width: 3) | write("data")"#)
        .tell(|run| {
            run.until(|run| run.processes().len() == 3);
            let engines = run.count("engines started");
            run.ask_to_give_way(0);
            run.wait_ms(2000);
            run.ask_to_give_way(2);
            run.finish();
            assert_eq!((run.most_starts(), run.count("engines started")), (1, engines));
        });
}
