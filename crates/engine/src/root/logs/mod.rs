//! What commands print: saved in the state folder by attempt, and echoed as it arrives.

mod attachments;
mod echo;
mod file;
mod limit;
mod masks;
mod numbering;
mod reader;
mod repeats;
mod unnamed;
mod writer;

pub use attachments::Remains;
pub use file::Entry as LogEntry;
pub(super) use file::{MAGIC as LOG_MAGIC, leave_out_start, whole_records_bytes};
pub(super) use limit::is_log_of;
pub use numbering::Numbering;
pub use reader::LogReader;
pub use writer::{LogInput, LogWriter, Printed};

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use offshoot_run::folder::LOG;
    use std::path::Path;

    /// One incarnation's logging. Gives what it echoed.
    fn log(state: &Path, entries: &[(&str, u32, &'static str)]) -> String {
        let (sender, queue) = crate::intermittent::channel();
        for (id, &(name, attempt, text)) in (0..).zip(entries) {
            sender.send(LogInput::Printed(Printed { id, name: name.into(), attempt, text: text.into() })).unwrap();
        }
        drop(sender);
        let (mut echo, saved) = (Vec::new(), std::cell::RefCell::new(Vec::new()));
        LogWriter::open(state, u64::MAX, false)
            .unwrap()
            .run(queue, &mut echo, |ids, _| saved.borrow_mut().extend(ids), |_| ())
            .now_or_never()
            .unwrap()
            .unwrap();
        assert_eq!(saved.into_inner(), (0..entries.len() as u64).collect::<Vec<_>>());
        String::from_utf8(echo).unwrap()
    }

    fn read(reader: &mut LogReader) -> Vec<String> {
        let mut seen = Vec::new();
        let show = |entry: LogEntry| format!("{} {} {}", entry.name, entry.attempt, entry.text.escape_ascii());
        let visit = |entry: LogEntry| {
            seen.push(show(entry));
            Ok(())
        };
        reader.read_new(visit).unwrap();
        seen
    }

    /// The engine's side is played as its tape does it.
    #[test]
    fn a_thawed_log_has_each_piece_once_whatever_its_roots_had_saved_or_confirmed() {
        use offshoot_core::{LogTail, LoggedPiece};
        const PIECES: [&str; 6] = ["a\n", "a\n", "b\n", "b\n", "b\nb\n", "c\n"];
        for seed in 0..200 {
            let (state, mut random) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(seed));
            let mut tail = LogTail::default();
            // Each root takes one piece, and dies before or after it confirms that.
            while let Some(&text) = PIECES.get(tail.pieces.len()) {
                let (sender, queue) = crate::intermittent::channel();
                let writer = LogWriter::open(state.path(), u64::MAX, false).unwrap();
                let is_thawed = writer.numbering.lock().start("sh", 1) > 1;
                let thawed =
                    LogInput::Thawed { id: 0, names: vec!["sh".into()], attempt: 1, tail: tail.clone().into() };
                let printed = |name: &str| Printed { id: 1, name: name.into(), attempt: 1, text: text.into() };
                let inputs = [LogInput::Printed(printed("other")), LogInput::Printed(printed("sh"))];
                is_thawed.then_some(thawed).into_iter().chain(inputs).for_each(|it| sender.send(it).unwrap());
                drop(sender);
                let place = std::cell::Cell::new(None);
                writer.run(queue, Vec::new(), |_, last| place.set(last), |_| ()).now_or_never().unwrap().unwrap();
                if random.bool() {
                    tail.pieces.push_back(LoggedPiece { step: 0, text: text.into(), place: place.get() });
                }
            }
            let mut logged = Vec::new();
            let visit = |entry: LogEntry| std::io::Write::write_all(&mut logged, entry.text);
            LogReader::open(state.path(), "sh").unwrap().read_new(visit).unwrap();
            assert_eq!(String::from_utf8(logged).unwrap(), PIECES.concat(), "{seed}");
        }
    }

    #[test]
    fn the_echo_keeps_interleaved_lines_whole() {
        let state = tempfile::tempdir().unwrap();
        let echo = log(state.path(), &[("a", 1, "one\ntw"), ("b", 2, "x\n"), ("a", 1, "o\nend")]);
        assert_eq!(echo, "[a] one\n[b, attempt 2] x\n[a] two\n[a] end\n");
    }

    #[test]
    fn a_log_without_times_gets_them_from_where_it_is_resumed() {
        let (state, (sender, queue)) = (tempfile::tempdir().unwrap(), crate::intermittent::channel());
        let now = || std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() as u32;
        log(state.path(), &[("a", 1, "x")]);
        sender.send(LogInput::Printed(Printed { id: 0, name: "a".into(), attempt: 1, text: "y".into() })).unwrap();
        drop(sender);
        let (writer, before) = (LogWriter::open(state.path(), u64::MAX, false).unwrap().timed(), now());
        writer.run(queue, Vec::new(), |_, _| (), |_| ()).now_or_never().unwrap().unwrap();
        let mut seen = Vec::new();
        let visit = |entry: LogEntry, time: Option<u32>, _| {
            seen.push((entry.attempt, time.map(|time| (before..=now()).contains(&time))));
            Ok(())
        };
        LogReader::open(state.path(), "").unwrap().read_new_timed(visit).unwrap();
        assert_eq!(seen, [(1, None), (2, Some(true))]);
    }

    #[test]
    fn a_prefix_selects_at_name_boundaries_and_commands_are_grouped() {
        let state = tempfile::tempdir().unwrap();
        let entries = [("test[1]/sh", 1, "a"), ("tests", 1, "b"), ("test/sh", 1, "c"), ("test[1]/sh", 1, "d")];
        log(state.path(), &entries);
        let select = |prefix| read(&mut LogReader::open(state.path(), prefix).unwrap());
        assert_eq!(select("test"), ["test[1]/sh 1 a", "test[1]/sh 1 d", "test/sh 1 c"]);
        assert_eq!(select("tests"), ["tests 1 b"]);
        assert_eq!(select("").len(), 4);
    }

    #[test]
    fn zeros_from_a_power_loss_cost_only_the_records_from_there_on() {
        for (zeroed, kept) in [(0..15, &["a 1 x", "b 1 y"][..]), (0..51, &[]), (40..51, &["a 1 x"])] {
            let state = tempfile::tempdir().unwrap();
            log(state.path(), &[("a", 1, "x"), ("b", 1, "y")]);
            let mut bytes = std::fs::read(state.path().join(LOG)).unwrap();
            bytes[zeroed].fill(0);
            std::fs::write(state.path().join(LOG), bytes).unwrap();
            log(state.path(), &[("c", 1, "z")]);
            assert_eq!(read(&mut LogReader::open(state.path(), "").unwrap()), [kept, &["c 1 z"]].concat());
        }
    }

    #[test]
    fn a_resumed_run_counts_on_after_a_torn_record_while_a_reader_follows() {
        let state = tempfile::tempdir().unwrap();
        log(state.path(), &[("a", 1, "x"), ("a", 2, "y"), ("b", 1, "torn")]);
        let file = std::fs::File::options().write(true).open(state.path().join(LOG)).unwrap();
        file.set_len(file.metadata().unwrap().len() - 2).unwrap();
        let mut reader = LogReader::open(state.path(), "").unwrap();
        assert_eq!(read(&mut reader), ["a 1 x", "a 2 y"]);
        log(state.path(), &[("a", 1, "z"), ("b", 1, "w")]);
        assert_eq!(read(&mut reader), ["a 3 z", "b 1 w"]);
    }
}
