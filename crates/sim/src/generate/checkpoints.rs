//! Gives `checkpoint_files` to some of a finished program's commands, so that it meets every other feature.

use crate::dice::Dice;

const CONFLICTS: [&str; 5] = ["once:", "live:", "emit:", "duplicate:", "worker:"];

pub fn add(text: &str, percent: u64, dice: &mut Dice) -> String {
    let rewrite = |line: &str| {
        let argv_end = line.find("exec([").and_then(|start| Some(start + line[start..].find("\"]")? + 2));
        match argv_end.filter(|_| !CONFLICTS.iter().any(|option| line.contains(option)) && dice.percent(percent)) {
            Some(end) => format!("{}, checkpoint_files: [\"saved\"]{}", &line[..end], &line[end..]),
            None => line.into(),
        }
    };
    text.split_inclusive('\n').map(rewrite).collect()
}
