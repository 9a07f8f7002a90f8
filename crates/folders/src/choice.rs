//! Which version a command starts from.
//!
//! A version is *sound* if every input that it was made with is still there, and its command left no strays.
//! Tools don't notice that a source has gone, and go by the time of what a link leads to. Only a sound version is started
//! from, so a version's inputs also cover all that it has inherited.

use crate::blobs::Chunk;
use crate::protocol::Digest;
use crate::scan::shown;
use crate::tree::{Content, Entry, Tree};
use crate::version::{Maker, Version, pages, timeless};
use bytes::Bytes;
use std::collections::HashMap;
use std::io;

#[derive(Debug, PartialEq)]
pub struct Choice {
    /// Its place among the versions.
    pub index: usize,
    /// Why it isn't sound.
    pub objection: Option<String>,
    /// How many inputs would be dated now.
    pub changes: usize,
    /// Whether there is an input that it didn't have, which may hide another from the tool.
    pub has_new_input: bool,
}

/// A sound version if there is one, with the fewest changes, and of those the first. Only the pages of inputs that differ
/// are read. A version that is damaged is passed over.
pub fn nearest(
    versions: &[Version],
    inputs: &Tree,
    maker: &Maker,
    read: impl Fn(Chunk) -> io::Result<Vec<(Bytes, Entry)>>,
) -> io::Result<Option<Choice>> {
    let own: HashMap<Digest, usize> = pages(inputs).map(|page| (timeless(page), page.len())).collect();
    let compare = |index: usize| {
        let (version, mut same, mut known) = (&versions[index], 0, 0);
        let mut objection = (version.maker.patterns != maker.patterns).then(|| "`keep` or `reports` changed".into());
        if let Some(strays) = &version.maker.strays {
            objection.get_or_insert(format!("they were made with {strays}, which can't come back"));
        }
        for (page, timeless) in &version.inputs {
            if let Some(len) = own.get(timeless) {
                (same, known) = (same + len, known + len);
                continue;
            }
            for (path, then) in read(*page)? {
                let now = inputs.get(&path);
                known += usize::from(now.is_some());
                same += usize::from(now.is_some_and(|now| (&now.content, now.mode) == (&then.content, then.mode)));
                objection = objection.or_else(|| object(&path, &then, now));
            }
        }
        let has_new_input = known < inputs.len();
        let changes =
            inputs.len().saturating_sub(if version.maker.is_same_as(maker) && !has_new_input { same } else { 0 });
        io::Result::Ok(Choice { index, objection, changes, has_new_input })
    };
    let mut best: Option<Choice> = None;
    let rank = |it: &Choice| (it.objection.is_some(), it.changes, it.index);
    for (index, version) in versions.iter().enumerate() {
        // In a sound version, a page differs only by a change in it or just before it.
        let fewest_changes = match version.maker.is_same_as(maker) {
            true => version.inputs.iter().filter(|(_, timeless)| !own.contains_key(timeless)).count(),
            false => inputs.len(),
        };
        if best.as_ref().is_none_or(|best| (false, fewest_changes, index) < rank(best)) {
            match compare(index) {
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {}
                compared => best = best.into_iter().chain([compared?]).min_by_key(rank),
            }
        }
    }
    Ok(best)
}

fn object(path: &Bytes, then: &Entry, now: Option<&Entry>) -> Option<String> {
    match (&then.content, now.map(|it| &it.content)) {
        (_, None) => Some(format!("the input {} has gone", shown(path))),
        (Content::File { .. }, Some(Content::File { .. })) => None,
        (then, Some(now)) => (then != now).then(|| format!("the input {} is another link or kind", shown(path))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    fn file(byte: u8) -> Content {
        Content::File { hashes: [[byte; 32]].into(), len: 1 }
    }

    /// Many files that never change, and these.
    fn tree(own: &[(&'static str, Content)]) -> Tree {
        let fixed = (0..10_000).map(|number| (Bytes::from(format!("work/{number}")), file(0)));
        let all = fixed.chain(own.iter().map(|(path, content)| (Bytes::from(*path), content.clone())));
        all.map(|(path, content)| (path, Entry { content, mode: 0, time: own.len() as i64 })).collect()
    }

    /// With how many pages were read.
    fn choose(earlier: &[Tree], inputs: &Tree) -> (Choice, usize) {
        let versions = Vec::from_iter(
            earlier.iter().map(|it| Version::new(Maker::default(), [it, &Tree::default(), &Tree::default()])),
        );
        let chunks = versions.iter().flat_map(|it| &it.inputs).map(|(chunk, _)| chunk.hash);
        let stored: HashMap<_, _> = chunks.zip(earlier.iter().flat_map(pages)).collect();
        let reads = Cell::new(0);
        let read = |chunk: Chunk| {
            reads.set(reads.get() + 1);
            Ok(stored[&chunk.hash].to_vec())
        };
        (nearest(&versions, inputs, &Maker::default(), read).unwrap().unwrap(), reads.get())
    }

    #[test]
    fn the_sound_version_with_the_fewest_changes_is_found_from_the_pages_that_differ() {
        let earlier = [
            tree(&[("work/a", file(1)), ("work/b", file(1)), ("work/c", file(1))]),
            tree(&[("work/a", file(2)), ("work/b", file(2))]),
            tree(&[("work/a", file(1))]),
            tree(&[("work/a", file(1)), ("work/b", file(3))]),
        ];
        let chosen = choose(&earlier, &tree(&[("work/a", file(1)), ("work/b", file(1))]));
        assert_eq!(chosen, (Choice { index: 3, objection: None, changes: 1, has_new_input: false }, 4));
    }

    #[test]
    fn an_input_that_has_gone_or_leads_elsewhere_is_an_objection() {
        let link = |target: &'static str| tree(&[("work/a", Content::Link { target: target.into() })]);
        let objection = |then, now| choose(&[then], &now).0.objection;
        assert_eq!(objection(link("x"), link("x")), None);
        assert_eq!(objection(link("x"), tree(&[])).unwrap(), "the input `a` has gone");
        assert!(objection(link("x"), link("y")).is_some());
        assert!(objection(tree(&[("work/a", file(1))]), link("y")).is_some());
    }
}
