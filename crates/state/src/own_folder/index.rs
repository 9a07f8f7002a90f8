//! What the backup holds. It is on the disk, so that a folder may have any number of files. It needn't outlive the process:
//! the journal has it all.

use super::changes::{Change, Content, Item};
use super::packs::Extent;
use crate::encoding::{decode, encode};
use crate::error::{Context, Result};
use crate::journal::{self, Entry};
use offshoot_os::{path_bytes, path_from_bytes};
use rusqlite::{Connection, ErrorCode, Params};
use serde::de::DeserializeOwned;
use std::io;
use std::path::{Path, PathBuf};
use tempfile::TempDir;

/// A `pass` is the number of the last backup that found the row's file. What is `loose` has lost a use, and may have none.
const SCHEMA: &str = "
    PRAGMA synchronous = OFF; PRAGMA journal_mode = TRUNCATE; PRAGMA locking_mode = EXCLUSIVE;
    PRAGMA cache_size = -2048; PRAGMA recursive_triggers = ON;
    CREATE TABLE items (path BLOB PRIMARY KEY, item BLOB, file INTEGER, pass INTEGER) WITHOUT ROWID;
    CREATE INDEX names ON items (file);
    CREATE TABLE extents (file INTEGER, place INTEGER, extent BLOB, pack INTEGER, PRIMARY KEY (file, place)) WITHOUT ROWID;
    CREATE INDEX uses ON extents (pack);
    CREATE TABLE inodes (inode INTEGER PRIMARY KEY, seen BLOB, pass INTEGER);
    CREATE TABLE loose_files (file INTEGER PRIMARY KEY);
    CREATE TABLE loose_packs (pack INTEGER PRIMARY KEY);
    CREATE TRIGGER unnamed AFTER DELETE ON items WHEN old.file NOT NULL
        BEGIN INSERT OR IGNORE INTO loose_files VALUES (old.file); END;
    CREATE TRIGGER unused AFTER DELETE ON extents WHEN old.pack NOT NULL
        BEGIN INSERT OR IGNORE INTO loose_packs VALUES (old.pack); END;";
const COMMIT: &str = "
    DELETE FROM extents WHERE file IN
        (SELECT file FROM loose_files WHERE NOT EXISTS (SELECT 1 FROM items WHERE items.file = loose_files.file));
    DELETE FROM loose_files;
    DELETE FROM loose_packs WHERE EXISTS (SELECT 1 FROM extents WHERE extents.pack = loose_packs.pack);
    COMMIT;";

/// Items go by their paths in the folder, whose own is empty.
pub struct Index {
    database: Connection,
    folder: TempDir,
    pass: i64,
}

impl Index {
    /// It is kept in `state`.
    pub fn new(state: &Path) -> Result<Self> {
        let folder = TempDir::with_prefix_in("backup-", state).cant("write in", state)?;
        let database = explain(Connection::open(folder.path().join("index")), folder.path())?;
        explain(database.execute_batch(SCHEMA), folder.path())?;
        Ok(Self { database, folder, pass: 0 })
    }

    /// `None` if the run in this state folder makes no backups.
    pub fn read(state: &Path) -> Result<Option<Self>> {
        let (mut index, mut outcome) = (None::<Self>, Ok(()));
        let mut take = |changes: &super::Changes| {
            let known = index.take().map_or_else(|| Self::new(state), Ok)?;
            let index = index.insert(known);
            if changes.is_first {
                index.begin()?;
            }
            changes.list.iter().try_for_each(|change| index.apply(change))?;
            if changes.is_last { index.commit() } else { Ok(()) }
        };
        journal::read(state, |entry| {
            if let (Entry::BackedUp(changes), Ok(())) = (entry, &outcome) {
                outcome = take(changes);
            }
        })?;
        outcome?;
        index.iter().try_for_each(Self::roll_back).map(|()| index)
    }

    /// Starts the changes of one backup, which count only after `commit`.
    pub fn begin(&mut self) -> Result<()> {
        self.pass += 1;
        self.roll_back().and_then(|()| self.run("BEGIN", []))
    }

    /// A file that has no name left is dropped.
    pub fn commit(&self) -> Result<()> {
        explain(self.database.execute_batch(COMMIT), self.folder.path())
    }

    pub fn roll_back(&self) -> Result<()> {
        if self.database.is_autocommit() { Ok(()) } else { self.run("ROLLBACK", []) }
    }

    pub fn apply(&self, change: &Change) -> Result<()> {
        match change {
            Change::Write { file, kept, added } => {
                let (file, kept) = (file.cast_signed(), *kept as i64);
                self.run("DELETE FROM extents WHERE file = ? AND place >= ?", (file, kept))?;
                (kept..).zip(added).try_for_each(|(place, extent)| {
                    let pack = extent.pack().map(u64::cast_signed);
                    self.run("INSERT INTO extents VALUES (?, ?, ?, ?)", (file, place, encode(extent), pack))
                })
            }
            Change::Put(path, item) => {
                let file = if let Content::File(file) = item.content { Some(file.cast_signed()) } else { None };
                self.run("INSERT OR REPLACE INTO items VALUES (?, ?, ?, ?)", (path, encode(item), file, self.pass))
            }
            Change::Remove(path) => self.run("DELETE FROM items WHERE path = ?", [path]),
            Change::Clear => self.run("DELETE FROM items", []).and_then(|()| self.run("DELETE FROM extents", [])),
        }
    }

    /// Changes that give all of it, unless it has more than this many items and extents.
    pub fn snapshot(&self, rows_max: u32) -> Result<Option<Vec<Change>>> {
        let sql = "SELECT 1 FROM items UNION ALL SELECT 1 FROM extents LIMIT 1 OFFSET ?";
        if !self.column::<i64>(sql, [rows_max])?.is_empty() {
            return Ok(None);
        }
        let mut changes = vec![Change::Clear];
        self.visit(Order::OutermostFirst, |name, item| {
            if let Content::File(file) = item.content {
                changes.push(Change::Write { file, kept: 0, added: self.extents(file)? });
            }
            changes.push(Change::Put(path_bytes(&name).into(), item));
            Ok(())
        })?;
        Ok(Some(changes))
    }

    pub fn item(&self, name: &Path) -> Result<Option<Item>> {
        Ok(self.decoded("SELECT item FROM items WHERE path = ?", [path_bytes(name)])?.pop())
    }

    pub fn visit(&self, order: Order, mut visit: impl FnMut(PathBuf, Item) -> Result<()>) -> Result<()> {
        let (folder, sql) = match order {
            Order::OutermostFirst => (self.folder.path(), "SELECT path, item FROM items ORDER BY path"),
            Order::InnermostFirst => (self.folder.path(), "SELECT path, item FROM items ORDER BY path DESC"),
        };
        let mut statement = explain(self.database.prepare(sql), folder)?;
        let mut rows = explain(statement.query_map([], |row| <(Vec<u8>, Vec<u8>)>::try_from(row)), folder)?;
        rows.try_for_each(|row| explain(row, folder).and_then(|row| visit(path_from_bytes(&row.0), decode(&row.1)?)))
    }

    /// The one that is visited first.
    pub fn first_name(&self, file: u64) -> Result<PathBuf> {
        let mut first = self.column::<Vec<u8>>("SELECT min(path) FROM items WHERE file = ?", [file.cast_signed()])?;
        Ok(path_from_bytes(&first.pop().unwrap_or_default()))
    }

    pub fn extents(&self, file: u64) -> Result<Vec<Extent>> {
        self.decoded("SELECT extent FROM extents WHERE file = ? ORDER BY place", [file.cast_signed()])
    }

    pub fn len_of(&self, file: u64) -> Result<u64> {
        Ok(self.extents(file)?.iter().map(|extent| u64::from(extent.len)).sum())
    }

    /// Says that this backup has found an item as it was.
    pub fn confirm(&self, name: &Path) -> Result<()> {
        self.run("UPDATE items SET pass = ? WHERE path = ?", (self.pass, path_bytes(name)))
    }

    /// The paths of some items that this backup hasn't found, from `first` on.
    pub fn unconfirmed(&self, first: &[u8], count: u32) -> Result<Vec<Vec<u8>>> {
        self.column(
            "SELECT path FROM items WHERE path >= ? AND pass < ? ORDER BY path LIMIT ?",
            (first, self.pass, count),
        )
    }

    /// What has been noted of an inode, and whether this backup did so.
    pub fn seen<T: DeserializeOwned>(&self, inode: u64) -> Result<Option<(T, bool)>> {
        let seen = self.decoded::<(T, i64)>("SELECT seen FROM inodes WHERE inode = ?", [inode.cast_signed()])?.pop();
        Ok(seen.map(|(seen, pass)| (seen, pass == self.pass)))
    }

    pub fn note_seen(&self, inode: u64, seen: &impl serde::Serialize) -> Result<()> {
        self.run(
            "INSERT OR REPLACE INTO inodes VALUES (?, ?, ?)",
            (inode.cast_signed(), encode(&(seen, self.pass)), self.pass),
        )
    }

    /// Forgets the inodes that this backup hasn't noted.
    pub fn forget_unseen(&self) -> Result<()> {
        self.run("DELETE FROM inodes WHERE pass < ?", [self.pass])
    }

    /// Gives some packs that no extent uses, each of them once.
    pub fn take_unused_packs(&self, count: u32) -> Result<Vec<u64>> {
        let sql = "DELETE FROM loose_packs WHERE pack IN (SELECT pack FROM loose_packs LIMIT ?) RETURNING pack";
        Ok(self.column(sql, [count])?.into_iter().map(i64::cast_unsigned).collect())
    }

    fn run(&self, sql: &str, values: impl Params) -> Result<()> {
        explain(self.database.prepare_cached(sql).and_then(|mut it| it.execute(values)).map(drop), self.folder.path())
    }

    fn column<T: rusqlite::types::FromSql>(&self, sql: &str, values: impl Params) -> Result<Vec<T>> {
        let statement = self.database.prepare_cached(sql);
        explain(statement.and_then(|mut it| it.query_map(values, |row| row.get(0))?.collect()), self.folder.path())
    }

    fn decoded<T: DeserializeOwned>(&self, sql: &str, values: impl Params) -> Result<Vec<T>> {
        self.column::<Vec<u8>>(sql, values)?.iter().map(|encoded| decode(encoded)).collect()
    }
}

#[derive(Clone, Copy)]
pub enum Order {
    OutermostFirst,
    InnermostFirst,
}

fn explain<T>(outcome: rusqlite::Result<T>, folder: &Path) -> Result<T> {
    let as_io = |error: rusqlite::Error| match error.sqlite_error_code() {
        Some(ErrorCode::DiskFull) => io::ErrorKind::StorageFull.into(),
        _ => io::Error::other(error),
    };
    outcome.map_err(as_io).cant("keep an index in", folder)
}
