//! Gives a finished program's hand-offs several sizes of `memory`, and has some of its commands need the larger ones.

use crate::dice::Dice;

pub fn add(text: &str, percent: u64, dice: &mut Dice) -> String {
    if percent == 0 || text.contains("once=1") {
        return text.into();
    }
    let text = text.replace(" engine(", " engine(memory: [1, 2, 3], ").replace(" pool(", " pool(memory: [1, 2, 3], ");
    let mut rewrite = |part: &str| match part.ends_with("\"prelude=") && dice.percent(percent) {
        true => part.replace("\"prelude=", &format!("\"memory={}\", \"prelude=", dice.range(2..=3))),
        false => part.into(),
    };
    text.replace(", )", ")").split_inclusive("\"prelude=").map(&mut rewrite).collect()
}
