//! Refuses an exclusion that leaves out some files if it starts below the glob's fixed folders, and others if above.

use super::{Glob, Step};
use crate::shown;
use offshoot_os::path_bytes;
use std::collections::BTreeMap;
use std::path::Path;

#[derive(Clone, Debug)]
pub(super) struct TwoReadings {
    pub text: Vec<u8>,
    /// The first steps of its reading from below the fixed folders, and of those from above.
    pub starts: [Vec<usize>; 2],
}

/// By an exclusion and a reading: a path that only this leaves out.
type LeftOut = BTreeMap<[usize; 2], Vec<u8>>;

impl Glob {
    /// For each path of a listing, whether or not it matches. `left_out` starts empty.
    pub fn check_readings(&self, path: &[u8], left_out: &mut LeftOut) -> Result<(), String> {
        let mut readings = (0..self.two_readings.len()).flat_map(|exclusion| [[exclusion, 0], [exclusion, 1]]);
        let is_excluded = !self.two_readings.is_empty() && !self.matches(path);
        if is_excluded { readings.try_for_each(|reading| self.check_reading(reading, path, left_out)) } else { Ok(()) }
    }

    /// The same for a tree on disk. It looks only where those exclusions lead.
    pub fn check_readings_in(&self, root: &Path) -> Result<(), String> {
        let mut left_out = LeftOut::new();
        for (exclusion, TwoReadings { starts, .. }) in self.two_readings.iter().enumerate() {
            for (side, starts) in starts.iter().enumerate() {
                let mut excluded = self.taking(starts).walk(root, None).map_while(Result::ok);
                while !left_out.contains_key(&[exclusion, side])
                    && let Some(found) = excluded.next()
                {
                    self.check_readings(&found.path, &mut left_out)?;
                }
                if !left_out.contains_key(&[exclusion, side]) {
                    break;
                }
            }
        }
        Ok(())
    }

    fn check_reading(&self, [exclusion, side]: [usize; 2], path: &[u8], left_out: &mut LeftOut) -> Result<(), String> {
        let TwoReadings { text, starts } = &self.two_readings[exclusion];
        let others = || self.starts.iter().copied().filter(|start| !starts[side].contains(start)).collect();
        if !left_out.contains_key(&[exclusion, side]) && (Self { starts: others(), ..self.clone() }).matches(path) {
            left_out.insert([exclusion, side], path.into());
        }
        let [Some(inner), Some(outer)] = [0, 1].map(|side| left_out.get(&[exclusion, side])) else { return Ok(()) };
        let in_base = |path: &[u8]| shown(&[path_bytes(&self.base), b"/", path].concat());
        Err(format!(
            "the exclusion {} could mean {} or {}. For the first, write it from inside {}. For the second, write {}",
            shown(text),
            in_base(outer),
            in_base(inner),
            shown(path_bytes(&self.base)),
            in_base(text)
        ))
    }

    /// A glob that takes what the exclusions with these first steps leave out.
    fn taking(&self, starts: &[usize]) -> Self {
        let turned = self.steps.iter().cloned().map(|step| match step {
            Step::Name { pattern, is_literal, .. } => Step::Name { pattern, is_literal, excluding: false },
            Step::AnyDepth { .. } => Step::AnyDepth { excluding: false },
            Step::Include { .. } | Step::Exclude => Step::Include { tree: true },
        });
        Self { steps: turned.collect(), starts: starts.into(), ..self.clone() }
    }
}
