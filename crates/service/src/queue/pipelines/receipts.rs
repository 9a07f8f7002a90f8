//! A pipeline's [receipts](offshoot_pipelines::World::receipts), in the bucket of replicas. Every call blocks.

use crate::ServeOptions;
use offshoot_pipelines::{Head, Heads, Pipeline};
use offshoot_s3::{Result, notes};
use std::collections::HashMap;

pub struct Receipts(String);

fn hash(name: &str) -> String {
    blake3::hash(name.as_bytes()).to_hex()[..32].into()
}

impl Receipts {
    /// `None` without replicas, whose queue can tell that it is a copy.
    pub fn of(options: &ServeOptions, pipeline: &Pipeline) -> Option<Self> {
        Some(Self(format!("{}/.offshoot/receipts/{}", options.shared_state()?, pipeline.key())))
    }

    fn url(&self, name: &str, head: &Head) -> String {
        let (hash, run) = (hash(name), head.run.as_deref().unwrap_or_default());
        format!("{}/{hash}/{hash}-{}-{run}", self.0, head.count)
    }

    pub fn read(&self, name: &str) -> Result<Vec<Head>> {
        let (folder, mut heads) = (format!("{}/{}", self.0, hash(name)), Vec::new());
        for entry in notes::list(&folder)? {
            let json = notes::read(&format!("{folder}/{entry}"))?;
            heads.extend(json.and_then(|json| serde_json::from_slice::<Head>(&json).ok()));
        }
        Ok(heads)
    }

    pub fn add(&self, name: &str, head: &Head) -> Result<()> {
        notes::write(&self.url(name, head), serde_json::to_vec(head).expect("a head is plain data"))
    }

    pub fn remove(&self, name: &str, head: &Head) -> Result<()> {
        notes::remove(&self.url(name, head))
    }

    pub fn ahead_of(&self, heads: Heads) -> Result<Vec<String>> {
        let mut heads = HashMap::<_, _>::from_iter(heads.into_iter().map(|(name, it)| (hash(&name), (name, it.count))));
        let behind = |entry: &String| {
            let (hash, rest) = entry.split_once('-')?;
            let is_ahead = rest.split_once('-')?.0.parse::<i64>().ok()? > heads.get(hash)?.1;
            is_ahead.then(|| heads.remove(hash))?.map(|(name, _)| name)
        };
        Ok(notes::list(&self.0)?.iter().filter_map(behind).collect())
    }
}
