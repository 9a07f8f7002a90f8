//! The programs that a command takes from its machine.

use super::CommandSpec;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HostProgram {
    pub name: Bytes,
    /// The `PATH` of its `env`, if that has one.
    pub path: Option<Bytes>,
}

impl CommandSpec {
    /// One for each step, unless that is a script or runs in an image.
    pub fn host_programs(&self) -> Vec<HostProgram> {
        let steps = [&self.argv].into_iter().chain(&self.later_steps).enumerate();
        let program = |(step, argv): (usize, &Vec<Bytes>)| HostProgram {
            name: argv.first().cloned().unwrap_or_default(),
            path: self.search_path(Some(step)),
        };
        steps.filter(|(step, _)| self.image.is_none() && !self.scripts.contains(step)).map(program).collect()
    }

    /// Every word of its scripts, arguments and services that could name one. Grammar can't tell which do, since programs such
    /// as `xargs` start others.
    pub fn named_programs(&self) -> BTreeSet<HostProgram> {
        let steps = [&self.argv].into_iter().chain(&self.later_steps).zip((0..).map(Some));
        let services = self.services.iter().filter(|service| service.image.is_none());
        let services = services.flat_map(|service| [(&service.run.argv, None), (&service.ready.argv, None)]);
        let mut named = BTreeSet::new();
        for (argv, step) in steps.chain(services).filter(|_| self.image.is_none()) {
            let path = self.search_path(step);
            named.extend(argv.iter().flat_map(words).map(|name| HostProgram { name, path: path.clone() }));
        }
        named
    }

    fn search_path(&self, step: Option<usize>) -> Option<Bytes> {
        let own = step.and_then(|step| self.step_settings.get(step)).into_iter().flat_map(|it| &it.env);
        self.env.iter().chain(own).rfind(|(name, _)| name == "PATH").map(|(_, path)| path.clone())
    }

    /// Whether it or a service runs in an image that is known only by a name, which may stand for another tomorrow.
    pub fn has_unpinned_image(&self) -> bool {
        self.images().any(|image| !image.is_pinned())
    }

    /// Its own, and then those of its services.
    pub fn images(&self) -> impl Iterator<Item = &crate::Image> {
        self.image.iter().chain(self.services.iter().filter_map(|service| service.image.as_ref()))
    }
}

/// Without options and relative paths, but with the default in `${CC:-gcc}`, and with whole paths in quotes.
fn words(text: &Bytes) -> impl Iterator<Item = Bytes> {
    let is_in_word = |byte: &u8| byte.is_ascii_alphanumeric() || !byte.is_ascii() || b"_./+-:".contains(byte);
    let words = text.split(move |byte| !is_in_word(byte)).flat_map(|word| {
        let parts = word.split(|&byte| byte == b':').enumerate();
        parts.map(|(at, part)| part.strip_prefix(b"-").filter(|_| at > 0).unwrap_or(part))
    });
    let may_be_program = |word: &&[u8]| match word {
        [] | [b'-', ..] => false,
        [first, rest @ ..] => *first == b'/' || !rest.contains(&b'/'),
    };
    let quoted =
        text.split(|byte| b"'\"".contains(byte)).filter(move |it| it.starts_with(b"/") && !it.iter().all(is_in_word));
    words.filter(may_be_program).chain(quoted).map(|word| text.slice_ref(word))
}

#[test]
fn any_word_may_name_a_program() {
    let script = Bytes::from(r#"a=$(g++ -w x/y.c|"/opt/b c") && ${CC:-cc-9} `é`; xargs<in py3.1"#);
    let expected = ["a", "g++", "/opt/b", "c", "CC", "cc-9", "é", "xargs", "in", "py3.1", "/opt/b c"];
    assert_eq!(Vec::from_iter(words(&script)), expected);
}
