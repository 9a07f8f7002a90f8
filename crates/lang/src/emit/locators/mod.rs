//! Lets bodies go straight between their store and the engine that works on them.
//!
//! Between a source and the first step that needs its bytes, and between a hand-off and a sink on object storage, a
//! body is replaced by *locators*: short records that say where its bytes are. The steps in between pass them on
//! unread, as they would any bytes. `_fetch` turns locators into bytes, and `_stage` bytes into locators.
//!
//! It depends only on the program and its arguments, so a resumed run has the same steps.

mod detours;
mod joining;
mod known_text;
mod mounting;
mod reading;
mod seeking;
mod snapshots;
mod wiring;
mod writing;

use super::local_paths::LocalPaths;
pub use detours::bulk_on_root;
pub use known_text::KnownTexts;
use offshoot_graph::{GraphId, Program, Value};
use wiring::Wiring;

pub fn introduce(program: &mut Program, entries: &[(GraphId, Vec<Option<Value>>)]) {
    let mut wiring = Wiring::new(&program.graphs, entries.iter().map(|(id, _)| *id));
    let texts = KnownTexts::find(&wiring.graphs, entries);
    writing::clear_ways(&mut wiring, &texts);
    let is_staged = writing::stage_early(&mut wiring, &texts);
    // Staging gives graphs new variables.
    let texts = if is_staged { KnownTexts::find(&wiring.graphs, entries) } else { texts };
    let local = LocalPaths::find(&wiring.graphs, entries.iter().cloned());
    let tops = Vec::from_iter(entries.iter().map(|(id, _)| *id as usize));
    let snapshots = snapshots::allow(&mut wiring, &texts, &local, &tops);
    let seeks = seeking::seek(&mut wiring, &texts, &local);
    if reading::fetch_late(&mut wiring, &texts, &local, &snapshots) || is_staged || seeks || !snapshots.is_empty() {
        program.graphs = wiring.graphs;
    }
}
