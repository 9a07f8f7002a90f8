//! Names a program's files without the folders above them, for sending to another machine.

use std::path::{Component, Path};

type Parts = Vec<String>;

/// A path with its `..`s followed.
struct Walk {
    end: Parts,
    /// The deepest folder that it stays in once it has turned back or arrived.
    within: Parts,
}

impl Walk {
    fn along(path: &Path) -> Self {
        let (mut end, mut folders) = (Parts::new(), Vec::new());
        for part in path.components() {
            match part {
                Component::Normal(name) => end.push(name.to_string_lossy().into_owned()),
                Component::ParentDir => {
                    end.pop();
                    folders.push(end.clone());
                }
                _ => {}
            }
        }
        let own_folder = end[..end.len().saturating_sub(1)].to_vec();
        Self { end, within: folders.into_iter().fold(own_folder, shared_start) }
    }
}

fn shared_start(one: Parts, other: Parts) -> Parts {
    one.into_iter().zip(other).map_while(|(one, other)| (one == other).then_some(one)).collect()
}

/// Names files from the deepest folder that none of their paths leaves, so that each `use` still finds its file.
pub fn relative_names<'a>(here: &Path, names: impl Iterator<Item = &'a String>) -> impl Fn(&String) -> String {
    let walk = move |name: &String| Walk::along(&here.join(name));
    let depth = names.map(|name| walk(name).within).reduce(shared_start).map_or(0, |folder| folder.len());
    move |name| walk(name).end[depth..].join("/")
}
