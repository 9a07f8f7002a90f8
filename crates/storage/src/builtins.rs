//! The built-ins of this crate, as the compiler and the reference page see them.

use crate::error::{Result, fail};
use crate::remote::{self, is_object, is_web};
use crate::sinks::{self, Kind};
use crate::sources;
use crate::store::Store;
use offshoot_treatment::{Builtin, Cost, Registry, Role, Start, Treatment};
use std::sync::Arc;

type Starter = fn(&Arc<Store>, Start) -> Result<Box<dyn Treatment>>;

const SOURCES: &[(&str, Starter, &str)] = &[
    (
        "read(path: String) -> Stream<Byte>",
        read,
        "The bytes of a file, an `s3://` object or an `https://` URL. The run fails if it changes while it is needed.",
    ),
    (
        "read_files(glob: String, exclude: List<String> = []) -> Stream<File>",
        read_files,
        "The files that match `glob` and none of `exclude`, sorted by path. Paths are relative to the glob's fixed \
         leading folders. `glob` may start with `s3://`.",
    ),
    (
        "stdin() -> Stream<Byte>",
        sources::stdin::start,
        "The run's standard input. It is saved in the state folder before it is used, within the spool's quota.",
    ),
    ("_stored<T>(key: String) -> Stream<T>", sources::stored::start, "Replays what `_store` has kept under `key`."),
    ("_missing_read<T>(path: String) -> Stream<T>", sources::missing::file, "A failure, if `read` would find nothing."),
    ("_missing_read_files<T>(glob: String) -> Stream<T>", sources::missing::files, "The same for `read_files`."),
];

const SINKS: &[(&str, Kind, &str)] = &[
    (
        "write(data: Stream<Byte>, path: String) -> Block<Int>",
        Kind::File,
        "Saves a file or an `s3://` object, which appears whole or not at all. Makes missing folders. Gives the number of bytes.",
    ),
    (
        "write_files(files: Stream<File>, dir: String) -> Block<Int>",
        Kind::Tree,
        "Saves files under `dir`, which may start with `s3://`. Each appears whole. Gives the number of bytes in their bodies.",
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
        registry.add(Builtin { signature, doc, role: Role::Source, cost: Cost::Blocking, catchable: false, start });
    }
    for &(signature, kind, doc) in SINKS {
        let store = store.clone();
        let role = Role::Sink { live: matches!(kind, Kind::Append | Kind::Stdout) };
        let start = Arc::new(move |start: Start| write(&store, kind, start));
        registry.add(Builtin { signature, doc, role, cost: Cost::Blocking, catchable: false, start });
    }
}

fn read(store: &Arc<Store>, start: Start) -> Result<Box<dyn Treatment>> {
    match start.args[0].as_bytes() {
        path if is_object(path) => remote::objects::read(store, start),
        path if is_web(path) => remote::web::read(store, start),
        _ => sources::file::start(store, start),
    }
}

fn read_files(store: &Arc<Store>, start: Start) -> Result<Box<dyn Treatment>> {
    match start.args[0].as_bytes() {
        glob if is_object(glob) => remote::listing::read_files(store, start),
        glob if is_web(glob) => fail("a web address can't be listed. Use `read` for each file"),
        _ => sources::tree::start(store, start),
    }
}

fn write(store: &Arc<Store>, kind: Kind, start: Start) -> Result<Box<dyn Treatment>> {
    match start.args.first().filter(|_| kind != Kind::Stored).map(|path| path.as_bytes()) {
        Some(path) if is_object(path) => remote::upload::start(store, kind, start),
        Some(path) if is_web(path) => fail("a web address can't be written to. Use a path or `s3://`"),
        _ => sinks::start(store, kind, start),
    }
}
