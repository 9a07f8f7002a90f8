//! The default of `--cache-project`, which keeps apart the `cache_folders` of programs that have the same names.

use offshoot_graph::{CommandOption, Op, Program};
use std::path::Path;
use std::process::{Command, Stdio};

/// For the program in `file`, run from `working_directory`. `None` if nothing of it goes by a project.
pub fn name(program: &Program, file: &str, working_directory: &Path) -> Option<String> {
    let options = [CommandOption::CacheFolders, CommandOption::DependencyFolders, CommandOption::SamePath];
    let mut ops = program.graphs.iter().flat_map(|graph| &graph.nodes).map(|node| &node.op);
    ops.find(|op| matches!(op, Op::Command(command) if options.iter().any(|&option| command.has(option))))?;
    let file = working_directory.join(file);
    let (here, there) = (place(working_directory), place(file.parent()?));
    Some(if there == here || there.starts_with(&format!("{here}/")) { there } else { format!("{here} {there}") })
}

/// It is the same in every clone of a repository.
fn place(folder: &Path) -> String {
    let git = |words: &[&str]| {
        let output = Command::new("git").args(words).current_dir(folder).stdin(Stdio::null()).output().ok()?;
        output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim_end().to_owned())
    };
    let in_repository = || {
        let origin = repository(&git(&["config", "--local", "--get", "remote.origin.url"])?)?;
        Some(format!("{origin}/{}", git(&["rev-parse", "--show-prefix"])?).trim_end_matches('/').to_owned())
    };
    in_repository().unwrap_or_else(|| folder.canonicalize().as_deref().unwrap_or(folder).to_string_lossy().into())
}

/// Without what differs between ways to reach it, such as a token. `None` if it isn't clear which part may be secret, as
/// in a remote helper's command, or with an `@` that may end a password or lie in a query.
fn repository(url: &str) -> Option<String> {
    let (address, query) = url.split_once(['?', '#']).unwrap_or((url, ""));
    let rest = address.rsplit('@').next()?;
    let rest = rest.split_once("://").map_or(rest, |(_, rest)| rest);
    let is_clear = !url.starts_with("ext::") && !query.contains('@');
    is_clear.then(|| rest.trim_end_matches('/').trim_end_matches(".git").replacen(':', "/", 1))
}

#[cfg(test)]
mod tests {
    #[test]
    fn every_way_to_a_repository_gives_one_name_and_no_token() {
        for url in ["git@git.example:a/b.git", "https://ci:se/cret@git.example/a/b/", "ssh://git@git.example/a/b.git"] {
            assert_eq!(super::repository(url).unwrap(), "git.example/a/b");
        }
        for url in ["https://git.example/a?key=secret", "https://git.example/a#secret", "https://c:s@t@git.example/a"] {
            assert_eq!(super::repository(url).unwrap(), "git.example/a");
        }
        for url in ["https://ci:sec?ret@git.example/a", "https://git.example/a?k=sec@ret", "ext::pass secret %S a"] {
            assert_eq!(super::repository(url), None);
        }
    }
}
