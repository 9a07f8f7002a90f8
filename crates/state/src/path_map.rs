//! A sorted map from paths, for lists of any length. All but a small cache is in a nameless temporary file.

use crate::encoding::{decode, encode};
use crate::error::{Result, fail};
use offshoot_os::{path_bytes, path_from_bytes};
use rusqlite::{Connection, OptionalExtension};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::marker::PhantomData;
use std::path::{MAIN_SEPARATOR, Path, PathBuf};

/// The one transaction never ends, so a short list never reaches the disk.
const SCHEMA: &str = "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA cache_size = -2048; BEGIN;
    CREATE TABLE entries (path BLOB PRIMARY KEY, value BLOB) WITHOUT ROWID;";
const PAGE_ENTRIES: u32 = 256;

pub struct PathMap<T> {
    database: Connection,
    values: PhantomData<T>,
}

pub type PathSet = PathMap<()>;

impl<T: Serialize + DeserializeOwned> PathMap<T> {
    pub fn new() -> Result<Self> {
        let database = explain(Connection::open("").and_then(|it| it.execute_batch(SCHEMA).map(|()| it)))?;
        Ok(Self { database, values: PhantomData })
    }

    pub fn insert(&self, path: &Path, value: &T) -> Result<()> {
        self.write("INSERT OR REPLACE INTO entries VALUES (?, ?)", path, value).map(drop)
    }

    /// Says whether the path was new.
    pub fn insert_if_new(&self, path: &Path, value: &T) -> Result<bool> {
        self.write("INSERT OR IGNORE INTO entries VALUES (?, ?)", path, value)
    }

    fn write(&self, sql: &str, path: &Path, value: &T) -> Result<bool> {
        explain(self.database.prepare_cached(sql).and_then(|mut it| it.execute((key(path), encode(value)))))
            .map(|rows| rows > 0)
    }

    pub fn get(&self, path: &Path) -> Result<Option<T>> {
        let statement = self.database.prepare_cached("SELECT value FROM entries WHERE path = ?");
        let value = statement.and_then(|mut it| it.query_row([key(path)], |row| row.get::<_, Vec<u8>>(0)).optional());
        explain(value)?.map(|value| decode(&value)).transpose()
    }

    pub fn contains(&self, path: &Path) -> Result<bool> {
        Ok(self.get(path)?.is_some())
    }

    /// In the order of [`Path`], where a folder's content follows it at once.
    pub fn iter(&self) -> impl Iterator<Item = Result<(PathBuf, T)>> {
        let (mut page, mut from) = (Vec::new().into_iter(), Some(Vec::new()));
        std::iter::from_fn(move || {
            if page.len() == 0 {
                match self.page(&from.take()?) {
                    Ok(rows) => page = rows.into_iter(),
                    Err(fault) => return Some(Err(fault)),
                }
                from = page.as_slice().last().map(|(last, _)| [last, &[0][..]].concat());
            }
            let (key, value) = page.next()?;
            Some(decode(&value).map(|value| (path_from_bytes(&swapped(&key, 0, MAIN_SEPARATOR as u8)), value)))
        })
    }

    fn page(&self, from: &[u8]) -> Result<Vec<(Vec<u8>, Vec<u8>)>> {
        let statement = self.database.prepare_cached("SELECT * FROM entries WHERE path >= ? ORDER BY path LIMIT ?");
        explain(statement.and_then(|mut it| it.query_map((from, PAGE_ENTRIES), |row| row.try_into())?.collect()))
    }
}

impl PathSet {
    /// Adds the folders above it too. Those of every earlier path must be there.
    pub fn insert_with_way(&self, path: &Path) -> Result<()> {
        for above in path.ancestors() {
            if !self.insert_if_new(above, &())? {
                break;
            }
        }
        Ok(())
    }

    pub fn paths(&self) -> impl Iterator<Item = Result<PathBuf>> {
        self.iter().map(|entry| Ok(entry?.0))
    }
}

fn key(path: &Path) -> Vec<u8> {
    swapped(path_bytes(&PathBuf::from_iter(path.components())), MAIN_SEPARATOR as u8, 0)
}

fn swapped(bytes: &[u8], old: u8, new: u8) -> Vec<u8> {
    bytes.iter().map(|&byte| if byte == old { new } else { byte }).collect()
}

fn explain<T>(outcome: rusqlite::Result<T>) -> Result<T> {
    outcome.or_else(|error| fail(format!("can't keep a list of files in the temporary folder: {error}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_a_map() {
        let (map, mut model) = (PathMap::new().unwrap(), std::collections::BTreeMap::new());
        let mut random = fastrand::Rng::with_seed(1);
        for value in 0..5000 {
            let parts = (0..random.usize(..6)).map(|_| ["a", "a-", "a.b", "a0", "é"][random.usize(..5)]);
            let path = PathBuf::from_iter(parts);
            assert_eq!(map.get(&path).unwrap(), model.insert(path.clone(), value));
            map.insert(&path, &value).unwrap();
        }
        assert_eq!(map.iter().collect::<Result<Vec<_>>>().unwrap(), Vec::from_iter(model));
    }
}
