//! The built-ins of this crate, as the compiler and the reference page see them.

use crate::error::Result;
use crate::sinks::{self, Kind};
use crate::sources;
use crate::store::Store;
use offshoot_treatment::{Builtin, Cost, Registry, Role, Start, Treatment};
use std::sync::Arc;

type Starter = fn(&Arc<Store>, Start) -> Result<Box<dyn Treatment>>;

const SOURCES: &[(&str, Starter, &str)] = &[
    (
        "read(path: String) -> Stream<Byte>",
        sources::file::start,
        "A file's bytes. The run fails if the file changes before the run ends.",
    ),
    (
        "read_files(glob: String, exclude: List<String> = []) -> Stream<File>",
        sources::tree::start,
        "The files that match `glob` and none of `exclude`, sorted by path. Paths are relative to the glob's fixed \
         leading folders.",
    ),
    (
        "stdin() -> Stream<Byte>",
        sources::stdin::start,
        "The run's standard input. It is saved in the state folder before it is used, within the spool's quota.",
    ),
    ("_stored<T>(key: String) -> Stream<T>", sources::stored::start, "Replays what `_store` has kept under `key`."),
];

const SINKS: &[(&str, Kind, &str)] = &[
    (
        "write(data: Stream<Byte>, path: String) -> Block<Int>",
        Kind::File,
        "Saves a file, which appears whole or not at all. Makes missing folders. Gives the number of bytes.",
    ),
    (
        "write_files(files: Stream<File>, dir: String) -> Block<Int>",
        Kind::Tree,
        "Saves files under `dir`. Each appears whole. Gives the number of bytes in their bodies.",
    ),
    (
        "append(data: Stream<Byte>, path: String) -> Block<Int>",
        Kind::Append,
        "Starts an empty file, and lets it grow as bytes are acknowledged. Gives the number of bytes.",
    ),
    (
        "stdout(data: Stream<Byte>) -> Block<Int>",
        Kind::Stdout,
        "Prints bytes as they are acknowledged. A run can have one. Gives the number of bytes.",
    ),
    ("_store<T>(data: Stream<T>, key: String) -> Block<Int>", Kind::Stored, "Keeps a stream in the state folder."),
];

/// Adds every source and sink.
pub fn register(registry: &mut Registry, store: Arc<Store>) {
    for &(signature, starter, doc) in SOURCES {
        let store = store.clone();
        let start = Arc::new(move |start: Start| starter(&store, start));
        registry.add(Builtin { signature, doc, role: Role::Source, cost: Cost::Blocking, start });
    }
    for &(signature, kind, doc) in SINKS {
        let store = store.clone();
        let role = Role::Sink { live: matches!(kind, Kind::Append | Kind::Stdout) };
        let start = Arc::new(move |start: Start| sinks::start(&store, kind, start));
        registry.add(Builtin { signature, doc, role, cost: Cost::Blocking, start });
    }
}
