//! Messages on a byte stream: the payload's length, the count of handles, each handle, and the payload. Numbers are
//! 32 bits, little-endian. Both ends are the same program on the same machine.

pub struct Frame {
    pub handles: Vec<u32>,
    pub payload: Vec<u8>,
}

pub fn encode(payload: &[u8], handles: &[u32]) -> Vec<u8> {
    let counts = [payload.len() as u32, handles.len() as u32];
    let mut bytes: Vec<u8> = counts.iter().chain(handles).flat_map(|number| number.to_le_bytes()).collect();
    bytes.extend(payload);
    bytes
}

/// Removes the first frame from `buffer`, if all of it is there.
pub fn take(buffer: &mut Vec<u8>) -> Option<Frame> {
    let number = |index: usize| Some(u32::from_le_bytes(*buffer.get(4 * index..)?.first_chunk()?));
    let (length, count) = (number(0)? as usize, number(1)? as usize);
    let handles = (2..2 + count).map(number).collect::<Option<_>>()?;
    let start = 4 * (2 + count);
    let payload = buffer.get(start..start + length)?.to_vec();
    buffer.drain(..start + length);
    Some(Frame { handles, payload })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_is_taken_only_when_whole_whatever_its_header_claims() {
        let sound = encode(b"payload", &[7, 8]);
        assert!((0..sound.len()).all(|length| take(&mut sound[..length].to_vec()).is_none()));
        for (place, byte) in (0..8).flat_map(|place| (0..=u8::MAX).map(move |byte| (place, byte))) {
            let mut bytes = sound.clone();
            bytes[place] = byte;
            let mut rest = bytes.clone();
            let taken = take(&mut rest).map(|frame| encode(&frame.payload, &frame.handles));
            assert!(taken.is_some() || bytes != sound);
            assert_eq!([taken.unwrap_or_default(), rest].concat(), bytes);
        }
    }
}
