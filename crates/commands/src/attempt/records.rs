//! Lists that are kept in a file, since they may be as long as a tree. Each record follows its length.

use serde::Serialize;
use serde::de::DeserializeOwned;
use std::io::{self, Read, Write};

pub fn write<T: Serialize>(list: &mut impl Write, record: &T) -> io::Result<()> {
    let encoded = postcard::to_stdvec(record).expect("plain data");
    list.write_all(&[&(encoded.len() as u32).to_le_bytes()[..], &encoded].concat())
}

pub fn read<T: DeserializeOwned>(list: &mut impl Read) -> io::Result<T> {
    let mut length = [0; 4];
    list.read_exact(&mut length)?;
    let mut encoded = vec![0; u32::from_le_bytes(length) as usize];
    list.read_exact(&mut encoded)?;
    postcard::from_bytes(&encoded).map_err(io::Error::other)
}
