//! The records of finished items fill their share of the memory while the oldest build is a hole.

use super::{host_of, lend};
use crate::story;

/// The first packs want none of the first builds' files, and the third gives so many chunks that their traces fill the share.
#[test]
fn the_hole_is_made_again_and_the_run_goes_on() {
    story(
        r#"let workers = pool(size: 4)
        let built = range(36) | each(n => {
            exec(["build{n}", "prelude=100", "differs_from=0", "works_ms=10"]) on workers | file("{11 - n % 12}/{n}")
        }, width: 4)
        range(12) | each(n => {
            let mine = built | filter(f => parent(f.path) == "{n}")
            let bytes = if n == 2 { 20000 } else { 50 }
            exec(["pack{n}", "prelude={bytes}", "differs_from=0", "works_ms=30"], files: mine) on workers
        }, width: 4) | exec(["last"]) on workers | write("packs")"#,
    )
    .with(|mut it| {
        lend(&mut it);
        it.settings.limits.work_bytes = 256 << 10;
    })
    .tell_once(|run| {
        let maker = host_of(run, "build0");
        run.until(|run| run.starts("pack1") > 0);
        run.kill(maker);
        run.finish();

        assert_eq!((run.outcomes().len(), run.most_starts()), (1, 2));
    });
}
