//! What long names and pax attributes say about the next entry.

use super::damaged;
use bytes::Bytes;
use offshoot_filetree::take_attribute;
use offshoot_graph::FileTime;
use offshoot_os::{bits_denied_by_acl, bits_denied_by_acl_text, bits_denied_by_nfs4_acl, bits_denied_by_nfs4_acl_text};
use offshoot_treatment::Fault;
use serde::{Deserialize, Serialize};

const NANOS_A_SECOND: i64 = 1_000_000_000;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Names {
    pub path: Option<Bytes>,
    pub target: Option<Bytes>,
    pub size: Option<u64>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Details {
    pub time: Option<FileTime>,
    /// A sparse file's name and length, where the entry's own are stand-ins.
    pub real_path: Option<Bytes>,
    pub real_size: Option<u64>,
    /// Its offsets and lengths, in turn.
    pub map: Vec<u64>,
    /// Whether the map starts the body instead.
    pub map_is_in_body: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Extras {
    /// The bits of the mode that would let in someone whom the entry's ACL shuts out.
    pub denied_bits: u32,
    /// Whether it is a folder of an incremental archive.
    pub is_incremental: bool,
}

pub fn read(mut content: &[u8], names: &mut Names, details: &mut Details, extras: &mut Extras) -> Result<(), Fault> {
    while content.first().is_some_and(|&byte| byte != 0) {
        let (key, value) = take_attribute(&mut content).ok_or_else(|| damaged("a pax attribute is malformed"))?;
        // An empty value takes an earlier one back.
        let given = Some(value).filter(|value| !value.is_empty());
        match key {
            b"path" => names.path = given.map(Bytes::copy_from_slice),
            b"linkpath" => names.target = given.map(Bytes::copy_from_slice),
            b"size" => names.size = given.map(number).transpose()?,
            b"mtime" => details.time = given.and_then(time),
            b"SCHILY.acl.access" => extras.denied_bits |= bits_denied_by_acl_text(&String::from_utf8_lossy(value)),
            b"SCHILY.xattr.system.posix_acl_access" => extras.denied_bits |= bits_denied_by_acl(value),
            b"SCHILY.acl.ace" if given.is_some() => {
                extras.denied_bits |= bits_denied_by_nfs4_acl_text(&String::from_utf8_lossy(value));
            }
            b"SCHILY.xattr.system.nfs4_acl" if given.is_some() => extras.denied_bits |= bits_denied_by_nfs4_acl(value),
            b"GNU.dumpdir" => extras.is_incremental = true,
            b"GNU.sparse.name" => details.real_path = given.map(Bytes::copy_from_slice),
            b"GNU.sparse.size" | b"GNU.sparse.realsize" => details.real_size = Some(number(value)?),
            b"GNU.sparse.offset" | b"GNU.sparse.numbytes" | b"GNU.sparse.map" => {
                let parts = value.split(|&byte| byte == b',').filter(|part| !part.is_empty());
                details.map.extend(parts.map(number).collect::<Result<Vec<_>, _>>()?);
            }
            b"GNU.sparse.major" if value == b"1" => details.map_is_in_body = true,
            b"GNU.sparse.major" if value != b"0" => return Err(damaged("a sparse file is in an unknown form")),
            _ => {}
        }
    }
    Ok(())
}

pub fn number(text: &[u8]) -> Result<u64, Fault> {
    str::from_utf8(text).map_err(damaged)?.parse().map_err(damaged)
}

pub fn time_of_seconds(seconds: i64) -> FileTime {
    seconds.saturating_mul(NANOS_A_SECOND)
}

/// From seconds, with any sign and fraction.
fn time(text: &[u8]) -> Option<FileTime> {
    let text = str::from_utf8(text).ok()?;
    let (seconds, fraction) = text.split_once('.').unwrap_or((text, ""));
    let nanos: i64 = format!("{fraction:0<9.9}").parse().ok()?;
    Some(time_of_seconds(seconds.parse().ok()?).saturating_add(if text.starts_with('-') { -nanos } else { nanos }))
}
