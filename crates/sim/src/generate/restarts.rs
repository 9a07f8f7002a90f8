//! Gives `restart` to some of a finished program's `live` commands.

use crate::dice::Dice;

pub fn add(text: &str, percent: u64, dice: &mut Dice) -> String {
    let rewrite = |line: &str| {
        if !line.contains("live: true") || !dice.percent(percent) {
            return line.into();
        }
        let line = line.replace("live: true", "live: true, restart: true").replace("once=1", "same_length=1");
        // Its other outputs are made from `stdout`, and each is cut off at a place of its own.
        let name = line.split_whitespace().nth(1).unwrap_or_default();
        let has_other_outputs = line.contains("kept*") || text.contains(&format!("{name}.stderr"));
        if has_other_outputs { line.replace("differs_from=", "alike_from=") } else { line }
    };
    text.split_inclusive('\n').map(rewrite).collect()
}
