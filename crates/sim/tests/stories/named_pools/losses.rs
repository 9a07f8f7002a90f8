//! A small named pool loses its engine, with the files that its waiting users were to read.

use crate::story;
use offshoot_sim::{Scene, Story};

/// Each item of the middle stage has two commands, and the second reads the first one's files.
fn three_stages(size: u32) -> Story {
    story(&format!(
        r#"let workers = pool(size: {size})
        let first = range(3) | each(n => {{
            exec(["first{{n}}", "prelude=100", "differs_from=0"]) on workers | file("{{n}}/{{n}}")
        }})
        let second = range(4) | each(n => {{
            let mine = first | filter(it => parent(it.path) == "{{n}}")
            let made = exec(["make{{n}}", "prelude=100", "differs_from=0"], keep: ["kept*"], files: mine) on workers
            let passed = exec(["pass{{n}}", "prelude=100", "differs_from=0"], files: made.files) on workers
            (log: made.stdout, files: passed.stdout | file("{{n % 3}}/{{n}}"))
        }}, width: 12, weight: n => to_float(n + 1))
        let third = range(3) | each(n => {{
            let mine = second.files | filter(it => parent(it.path) == "{{n}}")
            second.log | exec(["pack{{n}}", "works_ms=50"], files: mine) on workers
        }})
        concat(second.log, third) | write("data")"#
    ))
    .with(|it| {
        let limits = &mut it.settings.limits;
        (limits.copy_bytes_a_worked_second, limits.lend_bytes_min, limits.buffer_bytes) = (1, 4, 1 << 20);
    })
}

fn kill_first_engine(run: &mut Scene<'_>) {
    run.engines().into_iter().take(1).for_each(|engine| run.kill(engine));
}

#[test]
fn no_reader_of_lost_files_keeps_their_maker_from_the_slot_after_a_second_loss() {
    for (size, n) in (1..=2).flat_map(|size| (0..100).map(move |n| (size, n))) {
        three_stages(size).tell_once(|run| {
            run.until(|run| run.starts("pack0") == 1);
            for wait_ms in [n % 10 * 23, n / 10 * 17] {
                run.wait_ms(wait_ms);
                kill_first_engine(run);
            }
            run.until(|run| !run.outcomes().is_empty());
            assert!(run.now().as_secs() < 10, "{size}, {n}: {:?}", run.now());
        });
    }
}
