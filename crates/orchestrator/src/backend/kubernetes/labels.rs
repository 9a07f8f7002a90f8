//! The labels that a node needs for an engine, and which of them Kubernetes allows.

use offshoot_graph::Needs;
use std::collections::HashMap;

const NAME_BYTES_MAX: usize = 63;
const DOMAIN_BYTES_MAX: usize = 253;

/// A tag `KEY=VALUE` is that label. Any other is the label `offshoot/TAG=true`.
pub(super) fn wanted(needs: &Needs) -> impl Iterator<Item = (String, &str)> {
    let tags = needs.tags.iter().map(|tag| match tag.split_once('=') {
        Some((key, value)) => (key.to_owned(), value),
        None => (format!("offshoot/{tag}"), "true"),
    });
    let platform = [("kubernetes.io/os", &needs.os), ("kubernetes.io/arch", &needs.arch)];
    tags.chain(platform.into_iter().filter_map(|(key, value)| Some((key.to_owned(), value.as_deref()?))))
}

/// Why no node can have them all.
pub(super) fn fault(needs: &Needs) -> Option<String> {
    let mut values = HashMap::new();
    wanted(needs).find_map(|(key, value)| {
        if !is_key(&key) || !(value.is_empty() || is_name(value)) {
            return Some(format!(
                "`{key}={value}` can't be a label in Kubernetes: use up to {NAME_BYTES_MAX} letters and digits, with \
                 `-`, `_` or `.` between them"
            ));
        }
        let other = values.insert(key.clone(), value).filter(|other| *other != value)?;
        Some(format!("no node can have both `{key}={other}` and `{key}={value}`"))
    })
}

fn is_key(key: &str) -> bool {
    let Some((domain, name)) = key.split_once('/') else { return is_name(key) };
    let is_part = |part: &str| is_word(part, "-") && part == part.to_lowercase();
    domain.len() <= DOMAIN_BYTES_MAX && domain.split('.').all(is_part) && is_name(name)
}

fn is_name(name: &str) -> bool {
    name.len() <= NAME_BYTES_MAX && is_word(name, "-_.")
}

fn is_word(word: &str, joiners: &str) -> bool {
    let is_plain = |letter: char| letter.is_ascii_alphanumeric();
    word.starts_with(is_plain)
        && word.ends_with(is_plain)
        && word.chars().all(|letter| is_plain(letter) || joiners.contains(letter))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_tags_that_a_node_could_have_are_accepted() {
        let is_allowed = |tags: &str| {
            fault(&Needs { tags: tags.split(',').map(String::from).collect(), ..Needs::default() }).is_none()
        };
        for tags in ["gpu", "a_b.C-d", "zone=", "example.com/zone=a,zone=b", "a=1,a=1", &"a".repeat(63)] {
            assert!(is_allowed(tags), "{tags}");
        }
        for tags in ["", "a b", "é", "-a", "a/b", "=a", "A.com/b=c", "a..b/c=d", "a=b=c", "a=1,a=2", &"a".repeat(64)] {
            assert!(!is_allowed(tags), "{tags}");
        }
    }
}
