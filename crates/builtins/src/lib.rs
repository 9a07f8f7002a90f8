//! The built-in treatments that are pure functions of their inputs.
//!
//! Each is an `Entry` next to its code. Most have one input and are a `support::Stage`, which leaves unread input and
//! saved state to one shared driver.

mod binary;
mod failures;
mod files;
mod keyed;
mod reference;
mod streams;
mod support;
mod text;
pub mod typed;

use offshoot_treatment::{Builtin, Cost, Registry, Role, Start};
pub use reference::reference_page;
use std::sync::Arc;
use support::Started;

/// Those that fail only on their input, after emitting all that came before the fault.
const CATCHABLE: &[&str] = &["filter", "first", "fold", "gunzip", "map", "parse_json", "to_json", "untar", "unzstd"];

/// Adds every pure built-in.
pub fn register(registry: &mut Registry) {
    for &Entry { signature, doc, cost, start } in
        [streams::ALL, keyed::ALL, text::ALL, binary::ALL, files::ALL, failures::ALL].into_iter().flatten()
    {
        let start = Arc::new(move |given: Start<'_>| start(&given));
        let builtin = Builtin { signature, doc, role: Role::Pure, cost, catchable: false, start };
        registry.add(Builtin { catchable: CATCHABLE.contains(&builtin.name()), ..builtin });
    }
}

/// A pure [`Builtin`], as a constant.
struct Entry {
    signature: &'static str,
    doc: &'static str,
    cost: Cost,
    start: fn(&Start<'_>) -> Started,
}
