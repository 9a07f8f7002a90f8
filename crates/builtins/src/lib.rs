//! The built-in treatments that are pure functions of their inputs.
//!
//! Each is an `Entry` next to its code. Most have one input and are a `support::Stage`, which leaves unread input and
//! saved state to one shared driver.

mod binary;
mod failures;
mod files;
mod keyed;
pub mod own_run;
mod reference;
mod streams;
mod support;
mod text;
pub mod typed;

use offshoot_treatment::{Builtin, Cost, Fails, Reads, Registry, Role, Start, Takes};
pub use reference::reference_page;
use std::sync::Arc;
use support::Started;

/// Adds every pure built-in.
pub fn register(registry: &mut Registry) {
    own_run::register(registry);
    for &Entry { signature, doc, cost, fails, takes, reads, start } in entries() {
        let start = Arc::new(move |given: Start<'_>| start(&given));
        registry.add(Builtin { signature, doc, role: Role::Pure, cost, fails, takes, reads, start });
    }
}

fn entries() -> impl Iterator<Item = &'static Entry> {
    [streams::ALL, keyed::ALL, text::ALL, binary::ALL, files::ALL, failures::ALL].into_iter().flatten()
}

/// A pure [`Builtin`], as a constant.
struct Entry {
    signature: &'static str,
    doc: &'static str,
    cost: Cost,
    fails: Fails,
    takes: Takes,
    reads: Reads,
    start: fn(&Start<'_>) -> Started,
}
