//! Matches one name against one part of a glob: `*`, `?`, `[a-z]`, `[!a-z]` and `\` before a literal character.

const SPECIAL: &[u8] = b"*?[\\";

/// The name that `pattern` stands for, if it has no wildcard.
pub fn literal(mut pattern: &[u8]) -> Option<Vec<u8>> {
    let mut name = Vec::new();
    while let Some((token, rest)) = next_token(pattern) {
        let Token::Literal(character) = token else { return None };
        name.extend(character);
        pattern = rest;
    }
    Some(name)
}

/// What every name that matches starts with.
pub fn fixed_start(pattern: &[u8]) -> &[u8] {
    pattern.split(|byte| SPECIAL.contains(byte)).next().unwrap_or_default()
}

/// Whether it has characters that a pattern treats specially, but could well be a name that was put into one.
pub fn may_be_a_name(pattern: &[u8]) -> bool {
    pattern.iter().any(|byte| SPECIAL.contains(byte)) && pattern.iter().any(|&byte| byte != b'*')
}

/// Whether it has `{a,b}` or `{1..9}`, with no `\` or `[]` to make the brace literal.
pub fn has_alternatives(mut pattern: &[u8]) -> bool {
    let (mut depth, mut has_several) = (0usize, false);
    while let Some((_, rest)) = next_token(pattern) {
        match pattern {
            [b'{', ..] => depth += 1,
            [b',', ..] | [b'.', b'.', ..] => has_several |= depth > 0,
            [b'}', ..] if has_several => return true,
            [b'}', ..] => depth = depth.saturating_sub(1),
            _ => {}
        }
        pattern = rest;
    }
    false
}

/// A name also matches its own spelling, so `[id].js` finds the file of that name.
pub fn matches(mut pattern: &[u8], mut name: &[u8]) -> bool {
    if pattern == name {
        return true;
    }
    // By far the most usual pattern.
    if let [b'*', ending @ ..] = pattern
        && ending.iter().all(|byte| byte.is_ascii() && !SPECIAL.contains(byte))
    {
        return name.ends_with(ending);
    }
    // Only the latest star ever needs to take more, which keeps the work quadratic at worst.
    let mut latest_star: Option<(&[u8], &[u8])> = None;
    loop {
        match (next_token(pattern), next_character(name)) {
            (None, None) | (Some((Token::Star, [])), _) => return true,
            (Some((Token::Star, rest)), _) => (pattern, latest_star) = (rest, Some((rest, name))),
            (Some((token, rest)), Some((character, others))) if token.accepts(character) => {
                (pattern, name) = (rest, others);
            }
            _ => {
                let Some((after_star, taken_to)) = latest_star else { return false };
                let Some((_, others)) = next_character(taken_to) else { return false };
                (pattern, name, latest_star) = (after_star, others, Some((after_star, others)));
            }
        }
    }
}

enum Token<'a> {
    Star,
    Any,
    Literal(&'a [u8]),
    Class { negated: bool, members: &'a [u8] },
}

impl Token<'_> {
    fn accepts(&self, character: &[u8]) -> bool {
        match *self {
            Token::Star | Token::Any => true,
            Token::Literal(wanted) => wanted == character,
            Token::Class { negated, members } => class_contains(members, character) != negated,
        }
    }
}

/// UTF-8 sorts as its code points do, so ranges compare bytes.
fn class_contains(mut members: &[u8], character: &[u8]) -> bool {
    while let Some((low, rest)) = next_character(members) {
        let (high, rest) = rest.strip_prefix(b"-").and_then(next_character).unwrap_or((low, rest));
        if (low..=high).contains(&character) {
            return true;
        }
        members = rest;
    }
    false
}

fn next_token(pattern: &[u8]) -> Option<(Token<'_>, &[u8])> {
    let literal = |text| next_character(text).map(|(character, rest)| (Token::Literal(character), rest));
    match pattern {
        [b'*', rest @ ..] => Some((Token::Star, rest)),
        [b'?', rest @ ..] => Some((Token::Any, rest)),
        [b'[', rest @ ..] => class(rest).or_else(|| literal(pattern)),
        [b'\\', rest @ ..] if !rest.is_empty() => literal(rest),
        _ => literal(pattern),
    }
}

fn class(text: &[u8]) -> Option<(Token<'_>, &[u8])> {
    let negated = matches!(text.first(), Some(b'!' | b'^'));
    let text = &text[usize::from(negated)..];
    // A `]` in first place is a member.
    let end = 1 + text.get(1..)?.iter().position(|&byte| byte == b']')?;
    Some((Token::Class { negated, members: &text[..end] }, &text[end + 1..]))
}

/// Splits off one UTF-8 character, or one byte where the text isn't UTF-8.
fn next_character(text: &[u8]) -> Option<(&[u8], &[u8])> {
    let width = (text.first()?.leading_ones() as usize).max(1);
    let whole = width > 1 && text.get(..width).is_some_and(|bytes| str::from_utf8(bytes).is_ok());
    Some(text.split_at(if whole { width } else { 1 }))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn matches_by_trying_all(pattern: &[u8], name: &[u8]) -> bool {
        match (next_token(pattern), next_character(name)) {
            (Some((Token::Star, rest)), next) => {
                matches_by_trying_all(rest, name)
                    || next.is_some_and(|(_, others)| matches_by_trying_all(pattern, others))
            }
            (Some((token, rest)), Some((first, others))) => token.accepts(first) && matches_by_trying_all(rest, others),
            (token, character) => token.is_none() && character.is_none(),
        }
    }

    #[test]
    fn random_patterns_match_as_a_full_search_does() {
        let (mut random, mut matched) = (fastrand::Rng::with_seed(1), 0);
        let mut text =
            |letters: &[u8]| (0..random.usize(..8)).map(|_| letters[random.usize(..letters.len())]).collect();
        for _ in 0..200_000 {
            let (pattern, name): (Vec<u8>, Vec<u8>) = (text(b"aab***?[]!-\\\xc3\xa9"), text(b"aab[-\xc3\xa9"));
            let expected = pattern == name || matches_by_trying_all(&pattern, &name);
            assert_eq!(matches(&pattern, &name), expected, "{pattern:?} on {name:?}");
            matched += usize::from(expected);
        }
        assert!(matched > 5000, "only {matched} matched");
    }

    #[test]
    fn wildcards_match_whole_names() {
        for (pattern, name, expected) in [
            ("*.ts", "a.b.ts", true),
            ("*.ts", "a.tsx", false),
            ("*", ".hidden", true),
            ("a*b*c", "abcbcxc", true),
            ("caf?", "café", true),
            ("caf??", "café", false),
            ("[a-c]x", "bx", true),
            ("[!a-c]x", "bx", false),
            ("[]-]", "-", true),
            ("[à-ü]", "é", true),
            ("a[", "a[", true),
            ("[id].js", "[id].js", true),
            (r"\*", "*", true),
            (r"\*", "a", false),
        ] {
            assert_eq!(matches(pattern.as_bytes(), name.as_bytes()), expected, "{pattern} on {name}");
        }
        assert!(matches(b"a?c", b"a\xffc"));
        assert!(!matches(&b"*a".repeat(50), &[b"a".repeat(200), b"b".to_vec()].concat()));
    }
}
