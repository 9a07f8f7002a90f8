//! Streams the files that `keep` chooses, one requested batch at a time.

use super::{Attempt, KILLED, Reads, Step, failure};
use offshoot_filetree::{Walk, open_body};
use offshoot_graph::{CommandEvent, CommandOutput, Piece};
use std::io::{self, Read};

/// What a file costs in memory besides its header and body, so that a batch of empty files is bounded too.
const FILE_OVERHEAD_BYTES: usize = 3 * size_of::<Piece>();

struct Kept {
    walk: Walk,
    /// The file that is next, or under way. It is found ahead, so that the end is known without a request.
    current: Option<Current>,
}

struct Current {
    /// `None` once it is sent.
    header: Option<Piece>,
    body: io::Take<Box<dyn Read + Send>>,
}

pub async fn send(attempt: &Attempt, walk: Walk, mut reads: Reads) -> Step<()> {
    let failed = |error| failure("the files to keep could not be collected", error);
    let mut kept = Kept { walk, current: None };
    kept = attempt.resources.on_disk(move || kept.find_next().map(|()| kept)).await.map_err(failed)?;
    while kept.current.is_some() {
        let bytes_max = reads.recv().await.ok_or(KILLED)?;
        let read = move || kept.batch(bytes_max).map(|pieces| (kept, pieces));
        let pieces;
        (kept, pieces) = attempt.resources.on_disk(read).await.map_err(failed)?;
        attempt.emit(CommandEvent::Output { output: CommandOutput::Files, pieces });
    }
    Ok(())
}

impl Kept {
    fn find_next(&mut self) -> io::Result<()> {
        self.current = match self.walk.next().transpose()? {
            Some((header, on_disk)) => {
                Some(Current { body: open_body(&header, &on_disk)?, header: Some(header.to_piece()) })
            }
            None => None,
        };
        Ok(())
    }

    fn batch(&mut self, bytes_max: usize) -> io::Result<Vec<Piece>> {
        let (mut pieces, mut room) = (Vec::new(), bytes_max);
        while let Some(current) = &mut self.current {
            if let Some(Piece::FileStart(header)) = &current.header {
                let cost = header.len() + FILE_OVERHEAD_BYTES;
                if cost > room && !pieces.is_empty() {
                    break;
                }
                room = room.saturating_sub(cost);
                pieces.extend(current.header.take());
            }
            let length = current.body.limit().min(room as u64) as usize;
            if length > 0 {
                let mut data = vec![0; length];
                current.body.read_exact(&mut data)?;
                pieces.push(Piece::Data(data.into()));
                room -= length;
            }
            if current.body.limit() > 0 {
                break;
            }
            pieces.push(Piece::FileEnd);
            self.find_next()?;
        }
        Ok(pieces)
    }
}
