//! Reads just enough of bash's grammar to find where the stages of pipelines lie, and where here-documents end.

use crate::calls::{DIRECT_SIGNS, is_printer, is_sender, may_print_several, reports_on_shell};
use crate::has;
use crate::outline::{Inclusion, Outline, Output, Pipeline, Writer};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// The scanner recurses. No script that a person wrote comes near this.
const DEPTH_MAX: usize = 100;

pub enum Stop {
    /// A here-document, with the line that should have ended it.
    Unended(Vec<u8>),
    /// A mistake, which is bash's to report, or syntax that isn't known here.
    Unknown,
}

type Scanned = Result<(), Stop>;

struct HereDocument {
    last_line: Vec<u8>,
    strips_tabs: bool,
    expands: bool,
}

struct Scanner<'t> {
    /// Cut short while a part of the script is scanned alone.
    text: &'t [u8],
    at: usize,
    depth: usize,
    /// Those whose bodies follow the current line.
    awaited: Vec<HereDocument>,
    /// Where the last `=(` outside quotes was, or 0.
    last_array: usize,
    /// Where each `<(...)` starts that is sourced or is the target of a redirection, and whether it is the former.
    redirected: Vec<(usize, bool)>,
    /// The last simple command that was one call of a printer, and where its words start.
    last_printer: Option<(Range<usize>, usize)>,
    /// The last pipeline that was followed by `|| true`.
    last_ignored: Range<usize>,
    /// Where the substitutions start whose command isn't over yet.
    unclaimed: Vec<usize>,
    /// Every `trap` counts as an inclusion.
    names_statuses: bool,
    /// Where the substitutions before a `|| true` start.
    ignored: BTreeSet<usize>,
    /// The inside of each `$(...)` that is in no other which has ended.
    captures: Vec<Range<usize>>,
    /// Where those start that are in arithmetic or an assigned subscript, and what closes that.
    computed: BTreeMap<usize, u8>,
    outline: Outline,
}

pub fn outline(text: &[u8]) -> Result<Outline, Stop> {
    outline_with(text, false)
}

/// For text whose traps may read `PIPESTATUS`.
pub fn outline_with(text: &[u8], names_statuses: bool) -> Result<Outline, Stop> {
    let mut scanner = Scanner { names_statuses, ..Scanner::new(text) };
    scanner.list("")?;
    scanner.here_bodies()?;
    scanner.outline.awaited.retain(|start, _| !scanner.ignored.contains(start));
    Ok(scanner.outline)
}

/// Whether this is only `< file`, which bash takes for `cat file` in a substitution.
pub fn is_lone_input(text: &[u8]) -> bool {
    let mut scanner = Scanner::new(text.trim_ascii());
    matches!(scanner.text, [b'<', next, ..] if !b"(<&>".contains(next))
        && scanner.redirection().is_ok()
        && scanner.rest().is_empty()
}

/// Whether the first word of a value is `eval`, `source` or `.`.
pub fn starts_with_inclusion(value: &[u8]) -> bool {
    let start = value.iter().take_while(|byte| b"(\"'\\".contains(byte)).count();
    matches!(
        value[start..].split(|byte| ends_word(byte) || b"\"'}".contains(byte)).next(),
        Some(b"eval" | b"source" | b".")
    )
}

pub(crate) fn unquoted(word: &[u8]) -> Vec<u8> {
    let (mut plain, mut quote, mut bytes) = (Vec::new(), None, word.iter().copied().peekable());
    while let Some(byte) = bytes.next() {
        match (quote, byte) {
            (None, b'\'' | b'"') => quote = Some(byte),
            (None, b'\\') => plain.extend(bytes.next()),
            (Some(b'"'), b'\\') => plain.push(bytes.next_if(|next| b"$`\"\\".contains(next)).unwrap_or(byte)),
            _ if quote == Some(byte) => quote = None,
            _ => plain.push(byte),
        }
    }
    plain
}

fn ends_word(byte: &u8) -> bool {
    b" \t\n;&|()<>".contains(byte)
}

fn is_in_name(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_'
}

/// The length of the `2` or `{name}` that a redirection may start with.
fn descriptor_length(text: &[u8]) -> usize {
    let name = text.iter().skip(1).take_while(|&&byte| is_in_name(byte)).count();
    match text {
        [b'{', ..] if name > 0 && text.get(name + 1) == Some(&b'}') => name + 2,
        _ => text.iter().take_while(|byte| byte.is_ascii_digit()).count(),
    }
}

impl<'t> Scanner<'t> {
    fn new(text: &'t [u8]) -> Self {
        Self {
            text,
            at: 0,
            depth: 0,
            awaited: Vec::new(),
            last_array: 0,
            redirected: Vec::new(),
            last_printer: None,
            last_ignored: 0..0,
            unclaimed: Vec::new(),
            names_statuses: false,
            computed: BTreeMap::new(),
            ignored: BTreeSet::new(),
            captures: Vec::new(),
            outline: Outline::default(),
        }
    }

    fn rest(&self) -> &'t [u8] {
        self.text.get(self.at..).unwrap_or_default()
    }

    fn sees(&self, start: &str) -> bool {
        self.rest().starts_with(start.as_bytes())
    }

    fn eat(&mut self, start: &str) -> bool {
        let seen = self.sees(start);
        self.at += if seen { start.len() } else { 0 };
        seen
    }

    /// The next word, if it could be a keyword.
    fn keyword(&self) -> &'t str {
        str::from_utf8(self.rest().split(ends_word).next().unwrap_or_default()).unwrap_or_default()
    }

    fn eat_keyword(&mut self, word: &str) -> bool {
        self.keyword() == word && self.eat(word)
    }

    fn nested(&mut self, scan: impl FnOnce(&mut Self) -> Scanned) -> Scanned {
        self.depth += 1;
        let scanned = if self.depth > DEPTH_MAX { Err(Stop::Unknown) } else { scan(self) };
        self.depth -= 1;
        scanned
    }

    /// Scans up to `end` as if the script stopped there. Bash reads such a part only if it runs it.
    fn part(&mut self, end: usize, scan: impl FnOnce(&mut Self) -> Scanned) {
        let (whole, awaited, start) = (self.text, std::mem::take(&mut self.awaited), self.at);
        self.text = &whole[..end];
        if self.nested(scan).is_err() {
            self.outline.pipelines.retain(|pipeline| pipeline.text.start < start);
            self.outline.unchecked_captures.retain(|inside| inside.start < start);
            self.outline.inclusions.retain(|inclusion| inclusion.prefix.start < start);
            self.outline.substitutions.retain(|inside| inside.start < start);
            self.outline.job_ends.retain(|&end| end <= start);
            self.outline.substituting.retain(|(command, _)| command.start < start);
            self.unclaimed.retain(|&at| at < start);
            self.outline.is_partial = true;
        }
        (self.text, self.awaited, self.at) = (whole, awaited, end);
    }

    fn blanks(&mut self) {
        while self.eat(" ") || self.eat("\t") || self.eat("\\\n") {}
    }

    /// Passes blanks, comments, line ends, and the bodies that follow those.
    fn gaps(&mut self) -> Scanned {
        loop {
            self.blanks();
            if self.sees("#") {
                let start = self.at;
                self.at += self.rest().iter().take_while(|&&byte| byte != b'\n').count();
                self.outline.inert.push(start..self.at);
            }
            if !self.eat("\n") {
                return Ok(());
            }
            self.here_bodies()?;
        }
    }

    /// Commands, up to and with `closer`. A branch of a `case` leaves what ends it.
    fn list(&mut self, closer: &str) -> Scanned {
        let (mut is_condition, mut is_negated) = (matches!(closer, "fi" | "done"), false);
        loop {
            self.gaps()?;
            let is_over = match closer {
                "" => self.rest().is_empty(),
                ")" => self.eat(")"),
                "esac" => self.sees(";;") || self.sees(";&") || self.keyword() == "esac",
                _ => self.eat_keyword(closer),
            };
            if is_over {
                return Ok(());
            } else if self.eat_keyword("time") {
                self.blanks();
                self.eat_keyword("-p");
            } else if ["then", "else", "do"].iter().any(|word| self.eat_keyword(word)) {
                is_condition = false;
            } else if self.eat_keyword("elif") {
                is_condition = true;
            } else if self.eat_keyword("!") {
                is_negated = true;
            } else if !self.sees("&&") && !self.sees("&>") && self.eat("&") {
                self.outline.job_ends.push(self.at);
            } else if !(self.eat("||") || self.eat("&&") || self.eat(";")) {
                let start = self.at;
                self.nested(Self::pipeline)?;
                let is_tested = std::mem::take(&mut is_negated) || is_condition || self.sees("||") || self.sees("&&");
                let is_function = self.text[..start].trim_ascii_end().ends_with(b"()");
                if is_tested && !is_function {
                    self.note_test(start);
                }
            }
        }
    }

    /// A test never sees a substitution's failure, so that fails the script unless it says `|| true`. Bash then turns `-e` off
    /// for the command's words, but not for its redirections. Only a `source` can be made to see it.
    fn note_test(&mut self, from: usize) {
        let next = self.rest().strip_prefix(b"||").and_then(|rest| rest.trim_ascii_start().split(ends_word).next());
        let is_ignored = matches!(next, Some(b"true" | b":"));
        if is_ignored {
            self.last_ignored = from..self.at;
        }
        for pipeline in self.outline.pipelines.iter_mut().rev().take_while(|it| it.text.start >= from) {
            pipeline.is_ignored |= is_ignored && !pipeline.is_tested;
            pipeline.is_tested = true;
        }
        let own = self.outline.substitutions.iter().rev().map(|it| it.start).take_while(|&start| start >= from);
        for start in own {
            _ = match is_ignored {
                true => self.outline.tested.remove(&start) | self.ignored.insert(start),
                false => !self.ignored.contains(&start) && self.outline.tested.insert(start),
            };
        }
        let inside = self.redirected.partition_point(|&(start, _)| start < from);
        let spared = self.redirected.extract_if(inside.., |&mut (_, is_sourced)| is_sourced || is_ignored);
        let (sourced, spared): (Vec<_>, Vec<_>) = spared.partition(|&(_, is_sourced)| is_sourced);
        self.outline.tested_sources.extend(sourced.into_iter().map(|(start, _)| start));
        if !spared.is_empty() {
            self.outline.substitutions.retain(|inside| !spared.contains(&(inside.start, false)));
        }
    }

    /// One that uses `$!` is left alone, since a relay would change that.
    fn note_awaited(&mut self, inside: Range<usize>) {
        let body = self.text[inside.clone()].trim_ascii();
        let is_exempt = body.ends_with(b"|| true") || body.ends_with(b"|| :") || has(body, "$!") > 0;
        if self.text[inside.start - 2] == b'<' && !is_exempt {
            let printer = self.printer_in(inside.clone());
            self.outline.awaited.insert(inside.start, printer.is_some() || is_lone_input(body));
            let of_several = printer.filter(|&at| may_print_several(&self.text[at..inside.end]));
            self.outline.substituted_printers.extend(of_several.map(|at| (inside.start, at)));
        }
    }

    /// Where the words start, if the part which was just scanned is one call of a printer.
    fn printer_in(&self, part: Range<usize>) -> Option<usize> {
        let (call, words) = self.last_printer.as_ref()?;
        let around = [self.text.get(part.start..call.start)?, self.text.get(call.end..part.end)?];
        around.iter().all(|text| text.trim_ascii().is_empty()).then_some(*words)
    }

    /// Whether the stage that was just scanned is `{ ... || true; }`.
    fn is_dispensable(&self, stage: Range<usize>) -> bool {
        let words = |part: Range<usize>| {
            Vec::from_iter(
                self.text.get(part).unwrap_or(&b"?"[..]).iter().filter(|it| !b" \t\n;".contains(it)).copied(),
            )
        };
        words(stage.start..self.last_ignored.start) == b"{"
            && [&b"||true}"[..], b"||:}"].iter().any(|end| words(self.last_ignored.end..stage.end).starts_with(end))
    }

    fn pipeline(&mut self) -> Scanned {
        let (mut writers, first_start, is_list) = (Vec::new(), self.at, self.keyword() == "in");
        let last_start = loop {
            let (start, is_time) = (self.at, self.keyword() == "time");
            if self.compound()? {
                self.words(true).map(drop)?
            } else {
                self.simple_command()?
            }
            let (text, joins_stderr) = (start..self.at, self.sees("|&"));
            if text.is_empty() {
                return Err(Stop::Unknown);
            } else if self.sees("||") || !(self.eat("|&") || self.eat("|")) {
                break start;
            }
            let output = match self.printer_in(text.clone()) {
                Some(words) => Output::OnlyWork { words },
                None if self.is_dispensable(text.clone()) => Output::Dispensable,
                None => Output::PartOfWork,
            };
            // A later stage's commands mustn't take its substitutions.
            let own = self.claim_from(start);
            writers.push((Writer { text, is_time, joins_stderr, output }, own));
            self.gaps()?;
        };
        let (text, is_job) = (first_start..self.at, self.sees_job_end());
        // The list of a `for` is no command, so its substitutions are the loop's.
        let of_last = if is_list { Vec::new() } else { self.claim_from(last_start) };
        let (writers, of_writers): (Vec<Writer>, Vec<_>) = writers.into_iter().unzip();
        // In a job, `$!` must stay the last program's.
        let substituting = match is_job {
            true => Vec::from_iter(writers.iter().map(|it| it.text.clone()).zip(of_writers)),
            false => vec![(text.clone(), [of_writers.concat(), of_last].concat())],
        };
        self.outline.substituting.extend(substituting.into_iter().filter(|(_, own)| !own.is_empty()));
        if !writers.is_empty() {
            self.outline.pipelines.push(Pipeline { text, writers, is_job, is_ignored: false, is_tested: false });
        }
        Ok(())
    }

    fn claim_from(&mut self, start: usize) -> Vec<usize> {
        self.unclaimed.split_off(self.unclaimed.partition_point(|&at| at < start))
    }

    fn sees_job_end(&self) -> bool {
        self.sees("&") && !self.sees("&&")
    }

    fn simple_command(&mut self) -> Scanned {
        let start = self.at;
        let first_keyword = self.prefix()?;
        let mut captures = self.captures.split_off(self.captures.partition_point(|it| it.start < start));
        self.outline
            .hidden_captures
            .extend(captures.iter().map(|it| it.start).filter(|at| self.computed.contains_key(at)));
        let own = self.outline.unchecked_captures.partition_point(|inside| inside.end < start);
        self.outline.unchecked_captures.extract_if(own.., |inside| captures.contains(inside)).for_each(drop);
        // The last one gives an assignment its status, unless bash works a subscript out after it.
        let has_subscript = captures.iter().any(|it| self.computed.get(&it.start) == Some(&b']'));
        if !has_subscript && (self.sees("#") || self.rest().first().is_none_or(ends_word)) {
            captures.pop();
        }
        captures.retain(|inside| !reports_on_shell(&self.text[inside.clone()]));
        self.unclaimed.extend(captures.iter().map(|it| it.start));
        self.outline.substitutions.extend(captures);
        // It is to be moved behind the words, and so behind the search for a file.
        let (prefix, is_movable) =
            (start..self.at, !self.outline.has_any_from(start) && has(&self.text[start..self.at], "PATH") == 0);
        let name = self.keyword().replace(['\\', '\'', '"'], "");
        let arguments = self.text.len() - self.rest()[self.keyword().len()..].trim_ascii_start().len();
        if self.text[arguments..].starts_with(b"(") {
            self.outline.functions.push(self.at..self.at + self.keyword().len());
        }
        let words_end = self.words(false)?;
        let words = &self.text[prefix.end..words_end.unwrap_or(self.at)];
        if is_printer(words) && !self.outline.functions.iter().any(|it| self.text[it.clone()] == *name.as_bytes()) {
            self.last_printer = Some((start..self.at, first_keyword.unwrap_or(prefix.end)));
        }
        if is_sender(words) && !self.text[arguments..].starts_with(b"(") {
            let is_program = name.contains('/') || !is_sender(name.as_bytes());
            // No function would be found behind a keyword.
            self.outline.direct_senders.extend(first_keyword.or(is_program.then_some(prefix.end)));
        }
        let is_by_variable = name.starts_with('$') && name != "$";
        let passed = self.text.get(arguments..words_end.unwrap_or(self.at)).unwrap_or_default();
        self.outline.passes_inclusion |= starts_with_inclusion(passed) && passed != b"." && !passed.starts_with(b". -");
        let may_hold_code = match &name[..] {
            "eval" | "source" | "." => true,
            "trap" if self.names_statuses => true,
            "trap" if has(words, "kill") > 0 && DIRECT_SIGNS.iter().any(|sign| has(words, sign) > 0) => true,
            "trap" => words.iter().any(|byte| b"|$`(.".contains(byte)) || has(words, "eval") + has(words, "source") > 0,
            _ => is_by_variable,
        };
        if !may_hold_code {
            return Ok(());
        }
        let is_sole_argument =
            |inside: &Range<usize>| inside.start == arguments + 2 && words_end == Some(inside.end + 1);
        let pipes = self.outline.substitutions.iter().rev().take_while(|inside| inside.start > prefix.end);
        let pipes = pipes.filter(|inside| words_end.is_none_or(|end| inside.start < end));
        let is_piped = matches!(&name[..], "source" | ".") && pipes.clone().any(is_sole_argument);
        // The words will be put in an array, where these would mean something else.
        let fits = is_piped || (pipes.count() == 0 && self.last_array < prefix.end.max(1));
        let first = &self.text[arguments..];
        let file = first.strip_prefix(b"--").map_or(first, <[u8]>::trim_ascii_start);
        if matches!(&name[..], "source" | ".") && file.starts_with(b"<(") {
            self.redirected.push((self.text.len() - file.len() + 2, true));
        }
        match words_end.filter(|_| is_movable && fits) {
            // `$!` must stay the program's.
            end if is_by_variable && (end.is_none() || self.sees_job_end()) => {
                self.outline.has_unreachable_variable = true;
            }
            Some(end) => {
                // The prefix is moved as it is written.
                self.outline.inclusions.retain(|inner| !prefix.contains(&inner.prefix.start));
                self.outline.unchecked_captures.retain(|inside| !prefix.contains(&inside.start));
                self.outline.inclusions.push(Inclusion {
                    prefix,
                    end: if is_piped { arguments } else { end },
                    is_piped,
                    is_by_variable,
                });
            }
            None => self.outline.is_partial = true,
        }
        Ok(())
    }

    /// Passes what may come before a command's name, and gives the place of the first `command` or `builtin`.
    fn prefix(&mut self) -> Result<Option<usize>, Stop> {
        let mut first_keyword = None;
        loop {
            self.blanks();
            let start = self.at;
            let (rest, descriptor) = (self.rest(), descriptor_length(self.rest()));
            let name = rest.iter().take_while(|&&byte| is_in_name(byte)).count();
            if matches!(rest[descriptor..], [b'<' | b'>', next, ..] if next != b'(') {
                self.at += descriptor;
                self.redirection()?;
            } else if name > 0 && is_assignment(&rest[name..]) {
                self.word()?;
            } else if self.eat_keyword("command") || self.eat_keyword("builtin") {
                first_keyword.get_or_insert(start);
            } else {
                return Ok(first_keyword);
            }
        }
    }

    /// Scans a compound command, if one is next.
    fn compound(&mut self) -> Result<bool, Stop> {
        if self.sees("(") {
            return self.parentheses().map(|()| true);
        }
        let word = self.keyword();
        let scan: fn(&mut Self) -> Scanned = match word {
            "{" => |it| it.list("}"),
            "if" => |it| it.list("fi"),
            "while" | "until" => |it| it.list("done"),
            "for" | "select" => |it| it.name().and_then(|()| it.list("done")),
            "function" => |it| {
                it.blanks();
                it.outline.functions.push(it.at..it.at + it.keyword().len());
                it.word()
            },
            "case" => Self::case,
            "[[" => Self::test,
            "}" | "fi" | "done" | "esac" | "coproc" => return Err(Stop::Unknown),
            _ => return Ok(false),
        };
        self.at += word.len();
        scan(self).map(|()| true)
    }

    fn name(&mut self) -> Scanned {
        self.blanks();
        self.word()
    }

    fn sees_arithmetic(&self) -> bool {
        let mut open = 0;
        let inner_end = self.sees("((").then(|| {
            self.rest()[1..].iter().position(|&byte| {
                open += i32::from(byte == b'(') - i32::from(byte == b')');
                open == 0
            })
        });
        inner_end.flatten().is_some_and(|end| self.rest().get(end + 2) == Some(&b')'))
    }

    /// Arithmetic or an assigned subscript, up to and with `closer`.
    fn computation(&mut self, closer: u8) -> Scanned {
        let known = self.captures.len();
        self.enclosed(closer)?;
        self.computed.extend(self.captures.iter().skip(known).map(|it| (it.start, closer)));
        Ok(())
    }

    /// A subshell, a substitution, or arithmetic.
    fn parentheses(&mut self) -> Scanned {
        let is_arithmetic = self.sees_arithmetic();
        self.at += 1;
        if is_arithmetic { self.enclosed(b')') } else { self.list(")") }
    }

    fn case(&mut self) -> Scanned {
        self.name()?;
        self.gaps()?;
        self.eat_keyword("in").then_some(()).ok_or(Stop::Unknown)?;
        loop {
            self.gaps()?;
            if self.eat_keyword("esac") {
                return Ok(());
            }
            self.eat("(");
            self.enclosed(b')')?;
            self.list("esac")?;
            _ = self.eat(";;&") || self.eat(";;") || self.eat(";&");
        }
    }

    /// The inside of `[[ ]]`, where `|` and `<` aren't the shell's.
    fn test(&mut self) -> Scanned {
        while !self.eat_keyword("]]") {
            if ends_word(self.rest().first().ok_or(Stop::Unknown)?) { self.at += 1 } else { self.word()? }
        }
        Ok(())
    }

    /// The rest of a command. After a compound one, only redirections belong to it. Gives where its words end, if they
    /// all come before those.
    fn words(&mut self, only_redirections: bool) -> Result<Option<usize>, Stop> {
        let (mut words_end, mut is_redirected) = (None, false);
        loop {
            self.blanks();
            let descriptor = descriptor_length(self.rest());
            match self.rest()[descriptor..] {
                [b'<' | b'>', b'(', ..] => {}
                [b'<' | b'>', ..] | [b'&', b'>', ..] => {
                    (self.at, is_redirected) = (self.at + descriptor, true);
                    self.redirection()?;
                    continue;
                }
                [b'(', ..] if self.rest()[1..].trim_ascii_start().starts_with(b")") => {
                    // A function's name is over, and its body is scanned as the next command.
                    self.at += 1;
                    return self.enclosed(b')').map(|()| None);
                }
                _ if only_redirections || self.sees("#") || self.rest().first().is_none_or(ends_word) => {
                    return Ok(words_end);
                }
                _ => {}
            }
            self.word()?;
            words_end = (!is_redirected).then_some(self.at);
        }
    }

    fn redirection(&mut self) -> Scanned {
        const OPERATORS: [&str; 12] = ["<<<", "<<-", "<<", "&>>", "&>", ">>", ">|", ">&", "<&", "<>", "<", ">"];
        let operator = OPERATORS.into_iter().find(|operator| self.eat(operator));
        self.blanks();
        let start = self.at;
        self.word()?;
        let word = &self.text[start..self.at];
        self.redirected.extend(word.starts_with(b"<(").then_some((start + 2, false)));
        if word.is_empty() {
            return Err(Stop::Unknown);
        } else if let Some("<<" | "<<-") = operator {
            let last_line = unquoted(word);
            let (strips_tabs, expands) = (operator == Some("<<-"), last_line == word);
            self.awaited.push(HereDocument { last_line, strips_tabs, expands });
        }
        Ok(())
    }

    fn here_bodies(&mut self) -> Scanned {
        for HereDocument { last_line, strips_tabs, expands } in std::mem::take(&mut self.awaited) {
            let (mut line_start, mut is_continued) = (self.at, false);
            let after = self.rest().split_inclusive(|&byte| byte == b'\n').find_map(|line| {
                let tabs = line.iter().take_while(|&&byte| strips_tabs && byte == b'\t').count();
                let backslashes = line.iter().rev().skip(1).take_while(|&&byte| byte == b'\\').count();
                let is_own_line = !std::mem::replace(&mut is_continued, expands && backslashes % 2 == 1);
                match line[tabs..].strip_prefix(&last_line[..]).filter(|_| is_own_line) {
                    Some([] | [b'\n']) => return Some(line_start + line.len()),
                    // As in `$(cat <<END ... END)`.
                    Some([b')', ..]) if self.depth > 0 => return Some(line_start + tabs + last_line.len()),
                    _ => line_start += line.len(),
                }
                None
            });
            let after = after.ok_or(Stop::Unended(last_line))?;
            if expands {
                self.part(line_start, |body| body.expanded(None));
            } else {
                self.outline.inert.push(self.at..line_start);
            }
            self.at = after;
        }
        Ok(())
    }

    fn word(&mut self) -> Scanned {
        let start = self.at;
        loop {
            match (&self.text[start..self.at], self.rest()) {
                (_, [b'<' | b'>', b'(', ..]) => {
                    self.at += 1;
                    let inside = self.at + 1;
                    self.substitution()?;
                    if reports_on_shell(&self.text[inside..self.at - 1]) {
                        continue;
                    }
                    self.outline.substitutions.push(inside..self.at - 1);
                    self.unclaimed.push(inside);
                    self.note_awaited(inside..self.at - 1);
                }
                ([.., b'='], [b'(', ..]) => self.array()?,
                ([.., b'?' | b'*' | b'+' | b'@' | b'!'], [b'(', ..]) => {
                    self.at += 1;
                    self.enclosed(b')')?;
                }
                ([_, ..], [b'[', index @ ..]) if is_assigned_index(index) => {
                    self.at += 1;
                    self.computation(b']')?;
                }
                (_, rest) if rest.first().is_none_or(ends_word) => return Ok(()),
                _ => self.unit(false)?,
            }
        }
    }

    fn array(&mut self) -> Scanned {
        self.last_array = self.at;
        self.at += 1;
        loop {
            self.gaps()?;
            let start = self.at;
            if self.eat(")") {
                return Ok(());
            }
            self.nested(Self::word)?;
            (self.at > start).then_some(()).ok_or(Stop::Unknown)?;
        }
    }

    /// Up to and with `closer`, where only quotes and expansions mean anything.
    fn enclosed(&mut self, closer: u8) -> Scanned {
        let mut open = 1;
        while open > 0 {
            let byte = *self.rest().first().ok_or(Stop::Unknown)?;
            open += i32::from(matches!((byte, closer), (b'(', b')') | (b'[', b']'))) - i32::from(byte == closer);
            self.nested(|it| it.unit(false))?;
        }
        Ok(())
    }

    /// Text in which single quotes mean nothing, up to and with `closer`.
    fn expanded(&mut self, closer: Option<u8>) -> Scanned {
        while self.rest().first().copied() != closer {
            self.unit(true)?;
        }
        self.at += 1;
        Ok(())
    }

    /// One byte, escape, quotation or expansion.
    fn unit(&mut self, quoted: bool) -> Scanned {
        let (length, scan): (usize, fn(&mut Self) -> Scanned) = match self.rest() {
            [] => return Err(Stop::Unknown),
            [b'\\', _, ..] | [b'$', b'$', ..] => (2, |_| Ok(())),
            [b'$', b'(', ..] => (1, Self::capture),
            [b'$', b'{', ..] => (2, |it| it.enclosed(b'}')),
            [b'$', b'[', ..] => (2, |it| it.computation(b']')),
            [b'`', ..] => (1, Self::backquoted),
            [b'$', b'\'', ..] if !quoted => (2, |it| it.find(b'\'', true).map(|end| it.at = end + 1)),
            [b'\'', ..] if !quoted => (1, |it| it.find(b'\'', false).map(|end| it.at = end + 1)),
            [b'"', ..] if !quoted => (1, |it| it.expanded(Some(b'"'))),
            _ => (1, |_| Ok(())),
        };
        self.at += length;
        self.nested(scan)
    }

    fn substitution(&mut self) -> Scanned {
        let outer = std::mem::take(&mut self.awaited);
        let known = self.captures.len();
        self.nested(Self::parentheses)?;
        self.captures.truncate(known);
        self.awaited.splice(..0, outer);
        Ok(())
    }

    /// What follows a `$` and starts with `(`.
    fn capture(&mut self) -> Scanned {
        let (inside, may_be_arithmetic) = (self.at + 1, self.sees("(("));
        if self.sees_arithmetic() {
            self.at += 1;
            return self.computation(b')');
        }
        self.substitution()?;
        self.captures.extend((!may_be_arithmetic).then_some(inside..self.at - 1));
        self.outline.unchecked_captures.push(inside..self.at - 1);
        Ok(())
    }

    fn backquoted(&mut self) -> Scanned {
        let end = self.find(b'`', true)?;
        let inside = &self.text[self.at..end];
        // Bash removes these escapes first, which changes what the text means.
        if inside.windows(2).any(|pair| matches!(pair, [b'\\', b'`' | b'$' | b'\\' | b'"'])) {
            self.outline.is_partial |= inside.contains(&b'|');
        } else {
            let (known, inside) = (self.captures.len(), self.at..end);
            self.part(end, |it| it.list(""));
            self.captures.truncate(known);
            self.captures.push(inside);
        }
        self.outline.unchecked_captures.push(end - inside.len()..end);
        self.at = end + 1;
        Ok(())
    }

    fn find(&self, closer: u8, has_escapes: bool) -> Result<usize, Stop> {
        let mut at = self.at;
        loop {
            match *self.text.get(at).ok_or(Stop::Unknown)? {
                byte if byte == closer => return Ok(at),
                b'\\' if has_escapes => at += 2,
                _ => at += 1,
            }
        }
    }
}

/// Whether this follows the name in an assignment.
fn is_assignment(text: &[u8]) -> bool {
    text.starts_with(b"=") || text.starts_with(b"+=") || text.strip_prefix(b"[").is_some_and(is_assigned_index)
}

/// Whether this follows the `[` of an assignment such as `bits[1<<4]=on`.
fn is_assigned_index(text: &[u8]) -> bool {
    let mut open = 1;
    let end = text.iter().position(|&byte| {
        open += i32::from(byte == b'[') - i32::from(byte == b']');
        open == 0 || byte == b'\n'
    });
    end.is_some_and(|end| text[end..].starts_with(b"]=") || text[end..].starts_with(b"]+="))
}
