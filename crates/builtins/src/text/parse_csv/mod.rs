//! Reads CSV as spreadsheets save it.

mod cells;
mod numbers;
mod quotes;

use crate::Entry;
use crate::support::state::Added;
use crate::support::{Limit, Stage, batch_for, drive, emit, emit_and_fail, is_lenient, item_type, state};
use bytes::{Buf, Bytes};
use cells::Columns;
use csv_core::{ReadRecordResult, Reader, ReaderBuilder};
use numbers::Numbers;
use offshoot_treatment::{Cost, Fails, Fault, Memory, Output, Reads, Start, Takes};
use serde::{Deserialize, Serialize};

pub const PARSE_CSV: Entry = Entry {
    signature: "parse_csv<T>(data: Stream<Byte>, separator: String = \"\", ragged: Bool = false) -> Stream<T>",
    doc: "One item for each row, as in `parse_csv<{ name: String, \"unit price\": Option<Float> }>()`. If `T` is a record, the\n\
          first row names the columns, and those that `T` lacks are ignored. A field is a `String`, `Int`, `Byte`, `Float`,\n\
          `Bool` or `Duration` in seconds, or an `Option` of one, which is `none` if its cell is empty or its column absent.\n\
          An input without that first row fails the run. `parse_csv<List<String>>()` gives every row as it is.\n\
          \n\
          The separator is the one byte that is given, or that a first line such as `sep=;` names, or else the one of `,`, `;`\n\
          and tab that the first row has outside quotes. If it has several, the run fails unless one finds the most of `T`'s\n\
          fields. Quoted cells may hold separators, line ends and `\"\"`, and end at their closing quote. Any kind of line end\n\
          and a byte order mark are accepted, and lines that are empty or have only spaces, or only separators, are left out.\n\
          A row has as many cells as the first. With `ragged`, a short row ends in empty cells, unless it is the last and has no\n\
          line end, and either every row may end in a spare separator, or none.\n\
          \n\
          Text is kept as it is. Names, numbers and `Bool`s may have spaces around them, and `TRUE` may be in any\n\
          case. With `;` between cells, `1,5` is a `Float`. `3.0` and `1e+05` are `Int`s. Anything else fails the run, and the\n\
          message gives the row. So do a name that differs from a field's only in case, spacing, punctuation or encoding, and a number such as `1.000`\n\
          that may have a thousands mark, if it is an `Int` or other numbers have the other mark. With `;` between cells, a\n\
          `Float` such as `1.234` is read only after one such as `1.5` has shown that `.` marks decimals.",
    cost: Cost::Heavy,
    fails: Fails::OnInput,
    takes: Takes::Declared,
    reads: Reads::All,
    start: |start| {
        let separator = match start.args[0].as_bytes()[..] {
            [] => None,
            [byte] if !b"\"\r\n".contains(&byte) => Some(byte),
            _ => return Err(Fault::Failed("the separator must be one byte, and no quote or line end".into())),
        };
        let (columns, progress) =
            (Columns::of(item_type(start.output))?, Progress { separator, ..Progress::default() });
        drive(
            start,
            Parser {
                columns,
                limit: Limit::of(start),
                progress,
                raw: Vec::new(),
                row: None,
                is_quoted: false,
                is_ragged: is_lenient(start, 1),
                has_spare_cell: None,
                unnamed_columns: 0,
                has_ended: false,
            },
        )
    },
};

#[derive(Clone, Default, Serialize, Deserialize)]
struct Progress {
    separator: Option<u8>,
    /// Whether the first line has been looked at.
    has_begun: bool,
    rows: u64,
    numbers: Numbers,
    /// For each field its column, and how many there are, once the first row has named them.
    header: Option<(Vec<Option<usize>>, usize)>,
}

struct Parser {
    columns: Columns,
    limit: Limit,
    progress: Progress,
    /// The input since the last row, from which a saved state reads on.
    raw: Vec<u8>,
    /// `None` until `raw` has been given to it.
    row: Option<Row>,
    /// Whether the first line so far ends inside quotes.
    is_quoted: bool,
    is_ragged: bool,
    /// Whether rows have an empty cell after the last column, once one has shown it.
    has_spare_cell: Option<bool>,
    /// How many cells at the end of the heading are empty, as after a closing separator.
    unnamed_columns: usize,
    has_ended: bool,
}

struct Row {
    reader: Box<Reader>,
    /// Its cells end to end, and where each ends, with how much of each is filled.
    text: (Vec<u8>, usize),
    ends: (Vec<usize>, usize),
}

impl Row {
    fn new(separator: u8) -> Self {
        let mut reader = Box::new(ReaderBuilder::new().delimiter(separator).build());
        // The library drops a byte order mark from its first input, if that happens to hold all of one.
        reader.read_record(b"\n", &mut [0], &mut [0]);
        Self { reader, text: (vec![0; 256], 0), ends: (vec![0; 16], 0) }
    }

    /// Takes from `data`, which isn't empty, and says whether the row has ended.
    fn read(&mut self, data: &mut &[u8]) -> bool {
        let ((text, length), (ends, count)) = (&mut self.text, &mut self.ends);
        let (result, read, written, ended) = self.reader.read_record(data, &mut text[*length..], &mut ends[*count..]);
        (*data, *length, *count) = (&data[read..], *length + written, *count + ended);
        match result {
            ReadRecordResult::OutputFull => text.resize(2 * text.len(), 0),
            ReadRecordResult::OutputEndsFull => ends.resize(2 * ends.len(), 0),
            _ => {}
        }
        result == ReadRecordResult::Record
    }

    fn take_cells(&mut self) -> Vec<&[u8]> {
        let (ends, mut start) = (&self.ends.0[..std::mem::take(&mut self.ends.1)], 0);
        self.text.1 = 0;
        ends.iter().map(|&end| &self.text.0[std::mem::replace(&mut start, end)..end]).collect()
    }
}

/// A spare cell that only some rows have is a separator inside a cell, which has shifted those after it.
/// The last row may lack it along with its line end, once two have had it.
fn check_width(
    cells: usize,
    columns: usize,
    row: u64,
    has_spare: &mut Option<bool>,
    is_unended: bool,
) -> Result<(), String> {
    let had_spare = *has_spare.get_or_insert(cells > columns);
    if cells < columns && is_unended {
        Err(format!("it has {cells} of {columns} cells, and no line end. Is the file cut short?"))
    } else if cells > columns + usize::from(had_spare) {
        Err(format!("it has {cells} cells, but there are {columns} columns. Is a quote missing?"))
    } else if had_spare && cells <= columns && !(is_unended && cells == columns && row > 3) {
        Err(format!("it has {cells} cells, but the rows before it have {}. Is a quote missing there?", columns + 1))
    } else {
        Ok(())
    }
}

impl Parser {
    fn take(&mut self, data: &mut &[u8], batch: &mut Vec<u8>) -> Result<(), Fault> {
        if !self.progress.has_begun {
            return self.take_first_line(data, batch);
        }
        let Some(row) = &mut self.row else { return self.read_raw(batch) };
        let before = *data;
        let has_ended = row.read(data);
        let taken = &before[..before.len() - data.len()];
        let blank = taken.iter().take_while(|byte| self.raw.is_empty() && b"\r\n".contains(byte)).count();
        self.raw.extend_from_slice(&taken[blank..]);
        let bytes = self.raw.len() + row.ends.1 * size_of::<usize>();
        self.limit
            .check(bytes, format_args!("row {} of the CSV, where a quote may be left open,", self.progress.rows + 1))?;
        if !has_ended {
            return Ok(());
        }
        if self.raw.trim_ascii().is_empty() {
            row.take_cells();
            self.raw.clear();
            return Ok(());
        }
        self.progress.rows += 1;
        let (cells, Progress { rows, header, numbers, separator, .. }) = (row.take_cells(), &mut self.progress);
        let has_quote = memchr::memchr(b'"', &self.raw).is_some();
        let mut take_row = || {
            if cells.iter().all(|cell| cell.is_empty()) && !has_quote {
                return Ok(());
            }
            if has_quote {
                quotes::check_row(&self.raw, separator.unwrap_or_default())?;
            }
            if let Some((_, count)) = header.as_ref() {
                check_width(cells.len(), *count, *rows, &mut self.has_spare_cell, self.has_ended)?;
                let advice = "Is a quote or a cell missing? If the file is meant to be so, add `ragged: true`";
                if !self.is_ragged && cells.len() != *count {
                    return Err(format!("it has {} cells, but there are {count} columns. {advice}", cells.len()));
                }
                if !self.is_ragged && cells.iter().rev().take(self.unnamed_columns).any(|cell| !cell.is_empty()) {
                    return Err(format!("it has a cell after the last named column. {advice}"));
                }
            } else {
                self.unnamed_columns = cells.iter().rev().take_while(|cell| cell.is_empty()).count();
            }
            self.columns.take_row(&cells, header, numbers, batch)
        };
        let result = take_row();
        self.raw.clear();
        result.map_err(|reason| Fault::Failed(format!("bad CSV in row {rows}: {reason}")))
    }

    /// The only one that the first line has, or else the one with which it names the most fields.
    fn only_separator(&self) -> Result<u8, Fault> {
        let found = quotes::separators_in(&self.raw);
        let named = |separator: u8| {
            let (mut row, line) = (Row::new(separator), [&self.raw[..], b"\n"].concat());
            let mut rest = &line[..];
            while !rest.is_empty() && !row.read(&mut rest) {}
            self.columns.count_named(&row.take_cells())
        };
        let most = found.iter().copied().map(named).max();
        match Vec::from_iter(found.iter().copied().filter(|&it| Some(named(it)) == most))[..] {
            [] => Ok(b','),
            [only] => Ok(only),
            [one, other, ..] => Err(Fault::Failed(format!(
                "bad CSV in row 1: its cells could be parted by `{}` or by `{}`. Say which, with `separator:`",
                one.escape_ascii(),
                other.escape_ascii()
            ))),
        }
    }

    fn take_first_line(&mut self, data: &mut &[u8], batch: &mut Vec<u8>) -> Result<(), Fault> {
        const BYTE_ORDER_MARK: &[u8] = b"\xEF\xBB\xBF";
        let byte = data.get_u8();
        let counts = self.is_quoted || quotes::may_open_after(self.raw.last(), self.progress.separator);
        self.raw.push(byte);
        self.is_quoted ^= byte == b'"' && counts;
        match &self.raw[..] {
            b"\xFF\xFE" | b"\xFE\xFF" => return Err(Fault::Failed("the CSV is UTF-16: save it as UTF-8".into())),
            b"\x1F\x8B" => return Err(Fault::Failed("the CSV is gzipped: put `gunzip()` before `parse_csv`".into())),
            b"PK\x03\x04" => {
                return Err(Fault::Failed("this is a workbook or a zip file: save the sheet as CSV".into()));
            }
            BYTE_ORDER_MARK => self.raw.clear(),
            line @ [.., b'\r' | b'\n'] if line.trim_ascii().is_empty() => self.raw.clear(),
            &[b's', b'e', b'p', b'=', separator, b'\r' | b'\n'] if separator != b'"' => {
                self.progress.separator.get_or_insert(separator);
                (self.progress.has_begun, self.raw) = (true, Vec::new());
            }
            [.., b'\r' | b'\n'] if !self.is_quoted => return self.read_raw(batch),
            _ => {}
        }
        self.limit.check(self.raw.len(), "row 1 of the CSV, where a quote may be left open,")
    }

    fn read_raw(&mut self, batch: &mut Vec<u8>) -> Result<(), Fault> {
        let separator = match self.progress.separator {
            Some(known) => known,
            None => self.only_separator()?,
        };
        self.progress.separator = Some(separator);
        self.progress.numbers.allows_comma = separator == b';';
        (self.progress.has_begun, self.row) = (true, Some(Row::new(separator)));
        let raw = std::mem::take(&mut self.raw);
        self.take_all(&raw, batch)
    }

    fn take_all(&mut self, mut data: &[u8], batch: &mut Vec<u8>) -> Result<(), Fault> {
        while !data.is_empty() {
            self.take(&mut data, batch)?;
        }
        Ok(())
    }

    fn end(&mut self, batch: &mut Vec<u8>) -> Result<(), Fault> {
        if self.row.is_none() {
            self.read_raw(batch)?;
        }
        self.has_ended = true;
        self.take_all(b"\n", batch)?;
        if !self.raw.is_empty() {
            Err(Fault::Failed(format!("bad CSV in row {}: a quote is never closed", self.progress.rows + 1)))
        } else if matches!(self.columns, Columns::Named(_)) && self.progress.header.is_none() {
            Err(Fault::Failed("the CSV is empty: it has no row that names its columns".into()))
        } else {
            Ok(())
        }
    }
}

impl Stage for Parser {
    type State = (Progress, Bytes, bool, Added<Option<bool>>, Added<usize>);

    fn feed(&mut self, data: &mut Bytes, out: &mut Output) -> Result<(), Fault> {
        let ((mut batch, enough), mut rest) = (batch_for(data, out), &data[..]);
        while !rest.is_empty() && batch.len() < enough {
            if let Err(fault) = self.take(&mut rest, &mut batch) {
                return emit_and_fail(batch, out, fault);
            }
        }
        data.advance(data.len() - rest.len());
        emit(batch, out);
        Ok(())
    }

    fn finish(&mut self, out: &mut Output) -> Result<(), Fault> {
        let mut batch = Vec::new();
        let result = self.end(&mut batch);
        emit(batch, out);
        result
    }

    fn memory(&self, input_bytes: usize) -> Memory {
        let row = self.row.as_ref().map_or(0, |row| row.text.0.len() + size_of_val(&row.ends.0[..]));
        Memory { held: self.raw.capacity() + row, working: 2 * (row + input_bytes), ..Memory::default() }
    }

    fn save(&self) -> Option<Self::State> {
        Some((
            self.progress.clone(),
            state::small(&self.raw)?,
            self.is_quoted,
            Added(self.has_spare_cell),
            Added(self.unnamed_columns),
        ))
    }

    fn restore(&mut self, (progress, raw, is_quoted, Added(has_spare_cell), Added(unnamed_columns)): Self::State) {
        (self.has_spare_cell, self.unnamed_columns) = (has_spare_cell, unnamed_columns);
        (self.progress, self.raw, self.is_quoted) = (progress, raw.into(), is_quoted);
    }

    fn is_sound(&self, _: &Start<'_>) -> bool {
        self.progress.rows < 1 << 62 && self.progress.header.as_ref().is_none_or(|(places, _)| self.columns.fit(places))
    }
}
