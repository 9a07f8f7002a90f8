//! Output that can't be made again never has its only copy in a spool.

use crate::support::*;

#[test]
fn damage_to_the_spool_of_a_live_commands_engine_costs_nothing() {
    let folder = Folder::new();
    // The camera's own output reaches the spool only if the root is slow to save it. The other stream always does.
    let body = r#"let host = pool(size: 1, slots: 2)
        { let other = random_bytes(8MB); other | sh("hold damaged", after: [other | count()]) } on host
        let camera = sh("seq -f '%01000g' 24000", live: true) on host
        camera | chunks_at(400KB) | each(piece => piece.data | sh("cat; sleep 0.05")) | append("all")"#;
    let mut run = folder.start_body(body, "--memory 64MiB --spool 12MiB --scratch scratch");
    let mut damaged = 0;
    wait_until("the run has ended", || {
        for name in folder.files("scratch").iter().filter(|name| name.contains("spool/") && !name.contains("root-")) {
            let page = std::fs::File::options().write(true).open(folder.path("scratch").join(name));
            damaged += usize::from(page.and_then(|page| page.set_len(0)).is_ok());
            folder.release("damaged");
        }
        run.has_ended()
    });
    run.succeeds();
    assert!(damaged > 0);
    assert_eq!(folder.read("all").len(), 24_000 * 1001);
}
