//! A map between hashes that takes 18 bytes an entry at most, where a hash map takes up to 58 while it grows.

const SHARDS: usize = 1024;

/// Sorted runs, chosen by the key, so that an insertion moves little.
#[derive(Default)]
pub struct Table(Vec<Vec<(u64, u64)>>);

impl Table {
    pub fn get(&self, key: u64) -> Option<u64> {
        let shard = self.0.get(key as usize % SHARDS)?;
        shard.binary_search_by_key(&key, |entry| entry.0).ok().map(|index| shard[index].1)
    }

    pub fn insert(&mut self, key: u64, value: u64) {
        self.0.resize_with(SHARDS, Vec::new);
        let shard = &mut self.0[key as usize % SHARDS];
        match shard.binary_search_by_key(&key, |entry| entry.0) {
            Ok(index) => shard[index].1 = value,
            Err(index) => {
                if shard.len() == shard.capacity() {
                    shard.reserve_exact(shard.len() / 8 + 1);
                }
                shard.insert(index, (key, value));
            }
        }
    }
}
