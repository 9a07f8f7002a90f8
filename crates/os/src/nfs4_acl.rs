//! The bits of a mode that would let in someone whom an NFSv4 ACL shuts out.

/// What an ACL that can't be understood denies.
const GROUP_AND_OTHERS: u32 = 0o077;

struct Entry<'a> {
    allows: bool,
    who: &'a [u8],
    /// As in a mode's last three bits.
    rights: u32,
}

/// For one in the form of RFC 7530, section 6.2.1.
pub fn bits_denied_by_nfs4_acl(acl: &[u8]) -> u32 {
    decode(acl).map_or(GROUP_AND_OTHERS, bits_denied)
}

/// For one in text, with entries like `user:eve:rx::deny:1234` and `everyone@:r::allow` between commas or on lines.
pub fn bits_denied_by_nfs4_acl_text(acl: &str) -> u32 {
    parse(acl).map_or(GROUP_AND_OTHERS, bits_denied)
}

/// Gives the entries that decide on access to the file itself.
fn decode(mut acl: &[u8]) -> Option<Vec<Entry<'_>>> {
    const ALLOW: u32 = 0;
    const DENY: u32 = 1;
    const INHERIT_ONLY: u32 = 0x8;
    const READ_WRITE_EXECUTE: [u32; 3] = [0x1, 0x2, 0x20];
    let number = |rest: &mut &[u8]| Some(u32::from_be_bytes(rest.split_off(..4)?.try_into().ok()?));
    let mut entries = Vec::new();
    for _ in 0..number(&mut acl)? {
        let [kind, flags, mask, length] = [number(&mut acl)?, number(&mut acl)?, number(&mut acl)?, number(&mut acl)?];
        let who = &acl.split_off(..(length as usize).next_multiple_of(4))?[..length as usize];
        let rights = READ_WRITE_EXECUTE.iter().fold(0, |rights, bit| rights << 1 | u32::from(mask & bit != 0));
        if matches!(kind, ALLOW | DENY) && flags & INHERIT_ONLY == 0 {
            entries.push(Entry { allows: kind == ALLOW, who, rights });
        }
    }
    Some(entries)
}

/// The same from text.
fn parse(acl: &str) -> Option<Vec<Entry<'_>>> {
    const INHERIT_ONLY: char = 'i';
    const RIGHTS: &str = "rwxpdDaARWcCos-";
    let mut entries = Vec::new();
    for entry in acl.split([',', '\n']).map(str::trim).filter(|entry| !entry.is_empty()) {
        let mut fields = entry.split(':');
        let who = fields.next()?;
        let letters =
            fields.nth(usize::from(!who.ends_with('@'))).filter(|it| it.chars().all(|it| RIGHTS.contains(it)))?;
        let rights = "rwx".chars().fold(0, |rights, letter| rights << 1 | u32::from(letters.contains(letter)));
        match (fields.next()?.contains(INHERIT_ONLY), fields.next()?) {
            (false, kind @ ("allow" | "deny")) => {
                entries.push(Entry { allows: kind == "allow", who: who.as_bytes(), rights })
            }
            (_, "allow" | "deny" | "audit" | "alarm") => {}
            _ => return None,
        }
    }
    Some(entries)
}

/// For each right, the first entry that speaks of it decides.
fn bits_denied(entries: Vec<Entry<'_>>) -> u32 {
    let (mut allowed, mut denied) = (0, 0);
    for Entry { allows, who, rights } in entries {
        let (for_group, for_all) = (rights << 3, rights << 3 | rights);
        match (allows, who) {
            (_, b"OWNER@" | b"owner@") => {}
            (true, b"GROUP@" | b"group@") => allowed |= for_group,
            (true, b"EVERYONE@" | b"everyone@") => allowed |= for_all,
            (true, _) => {}
            (false, b"GROUP@" | b"group@") => denied |= for_group & !allowed,
            (false, _) => denied |= for_all & !allowed,
        }
    }
    denied | GROUP_AND_OTHERS & !allowed
}

#[test]
fn an_nfs4_acl_narrows_a_mode_by_whom_it_shuts_out() {
    let denied = |entries: &[(u32, &str)]| {
        let mut acl = (entries.len() as u32).to_be_bytes().to_vec();
        for &(kind, who) in entries {
            acl.extend([kind, 0, 0x23, who.len() as u32].into_iter().flat_map(u32::to_be_bytes).chain(who.bytes()));
            acl.resize(acl.len().next_multiple_of(4), 0);
        }
        bits_denied_by_nfs4_acl(&acl)
    };
    assert_eq!(denied(&[(0, "OWNER@"), (0, "EVERYONE@")]), 0);
    assert_eq!(denied(&[(1, "eve@site"), (0, "EVERYONE@")]), 0o077);
    assert_eq!(denied(&[(0, "GROUP@"), (1, "guests@site"), (0, "EVERYONE@")]), 0o007);
    assert_eq!(denied(&[(0, "OWNER@"), (0, "ana@site")]), 0o077);
    assert_eq!(bits_denied_by_nfs4_acl(&[0, 0, 0, 1]), 0o077);
}
