//! The built-ins of this crate, as the compiler and the reference page see them.

use crate::store::Store;
use offshoot_graph::{Location, Value};
use offshoot_sinks::{remote::upload, writer};
use offshoot_sources as sources;
use offshoot_state::error::{Result, fail};
use offshoot_state::remote::reach;
use offshoot_state::sink_state::{Kind, Roll};

use offshoot_treatment::{Builtin, Cost, Fails, Fault, Hidden, Reads, Registry, Role, Start, Takes, Treatment};
use std::sync::Arc;

type Starter = fn(&Arc<Store>, Start) -> Result<Box<dyn Treatment>>;

const SOURCES: &[(&str, Starter, Fails, &str)] = &[
    (
        "read(path: String) -> Stream<Byte>",
        read,
        Fails::IfMissing(Hidden::MissingRead),
        "The bytes of a file, an `s3://` object or an `https://` URL. The run fails if it changes while it is needed.",
    ),
    (
        "read_files(glob: String, exclude: List<String> = [], optional: Bool = false, links_to: List<String> = []) -> Stream<File>",
        read_files,
        Fails::IfMissing(Hidden::MissingReadFiles),
        "The files that match `glob` and none of `exclude`, sorted by path. Paths are relative to the glob's fixed \
         leading folders. It fails if nothing matches, unless `optional`. A link gives content only from those \
         folders and the ones that `links_to` names. `glob` may start with `s3://`.",
    ),
    (
        "read_git(url: String, revision: String = \"HEAD\", token: Option<Secret> = none) -> Stream<File>",
        |store, start| sources::git::start(&store.for_sources(), start),
        Fails::Never,
        "The files of a branch, a tag or a commit, sorted by path, with submodules and LFS files. The revision is resolved \
         once for the run. See [Git repositories](git.md).",
    ),
    (
        "read_secret_url(url: Secret) -> Stream<Byte>",
        |store, start| sources::remote::web::read_secret(&store.for_any(), start),
        Fails::IfMissing(Hidden::MissingSecretUrl),
        "Like `read`, for an `https://` URL with a password or a signature in it, which the run then stores nowhere. It \
         runs on the root. On `resume` the URL may differ, as long as its content doesn't.",
    ),
    (
        "stdin() -> Stream<Byte>",
        |store, start| sources::stdin::start(&store.for_sources(), start),
        Fails::Never,
        "The run's standard input. It is saved in the state folder before it is used, within the spool's quota.",
    ),
    (
        "_stored<T>(key: String) -> Stream<T>",
        |store, start| sources::stored::start(&store.for_sources(), start),
        Fails::Never,
        "Replays what `_store` has kept under `key`.",
    ),
    (
        "_follow<T>(key: String) -> Stream<T>",
        |store, start| sources::stored::follow(&store.for_sources(), start),
        Fails::Never,
        "Gives what `_store` keeps under `key`, as it is acknowledged.",
    ),
    (
        "_fetch<T>(locators: Stream<T>, place: String, looks_ahead: Bool) -> Stream<T>",
        |store, start| sources::fetch::start(&store.for_any(), start),
        Fails::Never,
        "Puts bodies in the place of their locators. It runs where a source that reads `place` would.",
    ),
    (
        "_stage<T>(bodies: Stream<T>, place: String, route: List<String>, has_files: Bool, is_away: Bool) -> Stream<T>",
        |store, start| upload::stage::start(&store.for_any(), start),
        Fails::Never,
        "Puts locators in the place of bodies. In a hand-off, it uploads them to where `route` leads.",
    ),
    (
        "_stage_piece(body: Stream<Byte>, place: String, is_away: Bool) -> Stream<Byte>",
        |store, start| upload::piece::start(&store.for_any(), start),
        Fails::Never,
        "The same for one of the results that are joined in the object `place`.",
    ),
    (
        "_missing_read<T>(path: String) -> Stream<T>",
        |store, start| sources::missing::file(&store.for_sources(), start),
        Fails::Never,
        "A failure, if `read` would find nothing.",
    ),
    (
        "_missing_read_files<T>(glob: String) -> Stream<T>",
        |store, start| sources::missing::files(&store.for_sources(), start),
        Fails::Never,
        "The same for `read_files`.",
    ),
    (
        "_missing_secret_url<T>(url: Secret) -> Stream<T>",
        |store, start| sources::missing::secret_url(&store.for_sources(), start),
        Fails::Never,
        "The same for `read_secret_url`.",
    ),
];

const SINKS: &[(&str, Kind, &str)] = &[
    (
        "write(data: Stream<Byte>, path: String) -> Block<Int>",
        Kind::File,
        "Saves a file or an `s3://` object, which appears whole or not at all. Makes missing folders. Gives the number of bytes.",
    ),
    (
        "write_files(files: Stream<File>, dir: String, retain: Option<Int> = none) -> Block<Int>",
        Kind::Tree,
        "Saves files under `dir`, which may start with `s3://`. Each appears whole. Gives the number of bytes in their \
         bodies. Holes don't count, and nor do the links that it makes. With `retain`, it [removes its own older \
         files](storage.md#keeping-only-the-newest-files), and keeps that many.",
    ),
    (
        "publish(versions: Stream<String>, path: String) -> Block<Int>",
        Kind::Rolling(Roll::new(None)),
        "Replaces a file or an `s3://` object with each acknowledged version, whole, and never goes back to an earlier one. \
         Gives the number of bytes in all versions. See [A file that is replaced](storage.md#a-file-that-is-replaced).",
    ),
    (
        "append(data: Stream<Byte>, path: String, replace: Bool = false) -> Block<Int>",
        Kind::Append,
        "Starts an empty file, and lets it grow as bytes are acknowledged. It fails if a file that holds anything is there, \
         unless `replace`. Gives the number of bytes.",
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
    for &(signature, starter, fails, doc) in SOURCES {
        let store = store.clone();
        let start = Arc::new(move |start: Start| starter(&store, start));
        registry.add(Builtin {
            signature,
            doc,
            role: Role::Source,
            cost: Cost::Blocking,
            fails,
            takes: Takes::Declared,
            reads: Reads::All,
            start,
        });
    }
    registry.add(Builtin {
        signature: "_ranges(locators: Stream<Byte>, size: Int) -> Stream<File>",
        doc: "Stands in for `chunks` where its input and its output are locators.",
        role: Role::Pure,
        cost: Cost::Light,
        fails: Fails::OnArguments,
        takes: Takes::Declared,
        reads: Reads::All,
        start: Arc::new(sources::ranges::start),
    });
    for &(signature, kind, doc) in SINKS {
        let store = store.clone();
        let role = Role::Sink { live: matches!(kind, Kind::Append | Kind::Stdout | Kind::Rolling(_)) };
        let start = Arc::new(move |start: Start| write(&store, kind, start));
        registry.add(Builtin {
            signature,
            doc,
            role,
            cost: Cost::Blocking,
            fails: Fails::Never,
            takes: Takes::Declared,
            reads: Reads::All,
            start,
        });
    }
}

fn read(store: &Arc<Store>, start: Start) -> Result<Box<dyn Treatment>> {
    match location(store, &start)? {
        Location::Object(url) => sources::remote::object::read(&store.for_any(), &url, start),
        Location::Web(url) => sources::remote::web::read(&store.for_any(), url, start),
        Location::Path(_) => sources::file::start(&store.for_any(), start),
    }
}

fn read_files(store: &Arc<Store>, start: Start) -> Result<Box<dyn Treatment>> {
    match location(store, &start)? {
        Location::Object(glob) => sources::remote::listing::read_files(&store.for_sources(), &glob, start),
        Location::Web(_) => fail("a web address can't be listed. Use `read` for each file"),
        Location::Path(_) => sources::tree::start(&store.for_sources(), start),
    }
}

fn write(store: &Arc<Store>, kind: Kind, start: Start) -> Result<Box<dyn Treatment>> {
    if matches!(kind, Kind::Stdout | Kind::Stored) {
        return writer::start(&store.for_sinks(), kind, start);
    }
    let kind = match start.args.last() {
        Some(Value::List(retain)) if kind == Kind::Tree && !retain.is_empty() => {
            Kind::Rolling(Roll::new(Some(retain[0].at_least(1, "`retain`")?)))
        }
        _ => kind,
    };
    let rolls = matches!(kind, Kind::Rolling(_));
    match location(store, &start)? {
        Location::Object(_) if rolls && store.root().is_err() => Err(Fault::OnlyOnRoot),
        Location::Object(_) if rolls => writer::start(&store.for_sinks(), kind, start),
        Location::Object(url) => upload::start(&store.for_any(), &url, kind, start),
        Location::Web(_) => fail("a web address can't be written to. Use a path or `s3://`"),
        Location::Path(_) => writer::start(&store.for_sinks(), kind, start),
    }
}

fn location<'a>(store: &Arc<Store>, start: &Start<'a>) -> Result<Location<'a>> {
    let location = Location::parse(start.args[0].as_bytes()).map_err(Fault::Failed)?;
    if let Location::Object(url) = &location {
        offshoot_state::confinement::check_object(url)?;
        reach::check_same_store(&store.for_any(), url)?;
    }
    Ok(location)
}
