//! Gives `output_pipes` to some of a finished program's commands, and has most of their readers take those instead.

use crate::dice::Dice;

const CONFLICTS: [&str; 4] = ["live:", "cache:", "checkpoint_files:", "worker:"];
const OPTION: &str = r#", output_pipes: ["a", "b", "c", "d"]"#;
/// Each output, and the pipes that have the same bytes.
const ALIKE: [(&str, [&str; 2]); 2] = [("stdout", ["pipes.a", "pipes.c"]), ("stderr", ["pipes.b", "pipes.d"])];

pub fn add(text: &str, percent: u64, dice: &mut Dice) -> String {
    let mut names = Vec::new();
    let mut rewrite = |line: &str| {
        let name = line.trim_start().strip_prefix("let ")?.split(' ').next()?;
        let start = line.find("exec([").filter(|_| line.matches("exec([").count() == 1)?;
        let end = start + line[start..].find("\"]")? + 2;
        let is_read = ALIKE.iter().any(|(output, _)| text.contains(&format!("{name}.{output}")));
        (is_read && !CONFLICTS.iter().any(|option| line.contains(option)) && dice.percent(percent)).then(|| {
            names.push(name.to_string());
            format!("{}{OPTION}{}", &line[..end], &line[end..])
        })
    };
    let mut text: String =
        text.split_inclusive('\n').map(|line| rewrite(line).unwrap_or_else(|| line.into())).collect();
    for (name, (output, pipes)) in names.iter().flat_map(|name| ALIKE.map(|alike| (name, alike))) {
        let read = format!("{name}.{output}");
        let parts = text.split_inclusive(&read).map(|part| match part.strip_suffix(&read) {
            Some(before) if !before.ends_with(char::is_alphanumeric) && dice.percent(85) => {
                format!("{before}{name}.{}", dice.one_of(pipes))
            }
            _ => part.into(),
        });
        text = parts.collect();
    }
    text
}
