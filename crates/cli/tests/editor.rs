//! A client's sessions with `offshoot lsp`.

use lsp_server::{Message, Notification, Request};
use serde_json::{Value, json};
use std::io::BufReader;
use std::process::{Child, ChildStdout, Command, Stdio};

const LIBRARY: &str = "type Row = { os: String }\nlet rows: List<Row> = []\ntreatment twice(n: Int) -> Int { n * 2 }\n";

struct Editor {
    folder: tempfile::TempDir,
    server: Child,
    output: BufReader<ChildStdout>,
    version: i32,
}

impl Editor {
    fn start() -> Self {
        let folder = tempfile::Builder::new().prefix("my é#").tempdir().unwrap();
        std::fs::write(folder.path().join("lib.flow"), LIBRARY).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_offshoot"));
        let mut server = command.arg("lsp").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut editor = Self { folder, output: BufReader::new(server.stdout.take().unwrap()), server, version: 0 };
        assert_eq!(editor.request("initialize", json!({ "capabilities": {} }))["capabilities"]["hoverProvider"], true);
        editor.notify("initialized", json!({}));
        editor
    }

    fn uri(&self, name: &str) -> String {
        url::Url::from_file_path(self.folder.path().join(name)).unwrap().into()
    }

    fn notify(&mut self, method: &str, params: Value) {
        Message::from(Notification::new(method.into(), params)).write(self.server.stdin.as_mut().unwrap()).unwrap();
    }

    fn until<T>(&mut self, wanted: impl FnMut(Message) -> Option<T>) -> T {
        std::iter::from_fn(|| Message::read(&mut self.output).unwrap()).find_map(wanted).expect("the server has ended")
    }

    /// Gives the result, or the code of the error.
    fn request(&mut self, method: &str, params: Value) -> Value {
        Message::from(Request::new(1.into(), method.into(), params))
            .write(self.server.stdin.as_mut().unwrap())
            .unwrap();
        let response = self.until(|message| if let Message::Response(it) = message { Some(it) } else { None });
        response.response_result.unwrap_or_else(|error| error.code.into())
    }

    fn set(&mut self, name: &str, text: &str) {
        self.version += 1;
        let document = json!({ "uri": self.uri(name), "version": 0, "languageId": "flow", "text": "" });
        self.notify("textDocument/didOpen", json!({ "textDocument": document }));
        let document = json!({ "uri": self.uri(name), "version": self.version });
        self.notify(
            "textDocument/didChange",
            json!({ "textDocument": document, "contentChanges": [{ "text": text }] }),
        );
    }

    /// The first of the main file's that are `wanted`.
    fn diagnostics(&mut self, wanted: impl Fn(&Value) -> bool) -> Value {
        let uri = self.uri("main.flow");
        self.until(|message| match message {
            Message::Notification(it) if it.params["uri"] == uri && wanted(&it.params) => {
                Some(it.params["diagnostics"].clone())
            }
            _ => None,
        })
    }

    /// Asks about the place of the `@` in a main file with CRLF.
    fn ask(&mut self, what: &str, text: &str) -> Value {
        let before = text.split('@').next().unwrap();
        let column = before.rsplit('\n').next().unwrap().encode_utf16().count();
        let position = json!({ "line": before.matches('\n').count(), "character": column });
        self.set("main.flow", &text.replacen('@', "", 1).replace('\n', "\r\n"));
        let params = json!({ "textDocument": { "uri": self.uri("main.flow") }, "position": position });
        self.request(&format!("textDocument/{what}"), params)
    }

    fn quit(mut self) {
        self.request("shutdown", Value::Null);
        self.notify("exit", Value::Null);
        assert!(self.server.wait().unwrap().success());
    }
}

fn range(line: u32, start: u32, end: u32) -> Value {
    json!({ "start": { "line": line, "character": start }, "end": { "line": line, "character": end } })
}

#[test]
fn errors_follow_the_open_files() {
    let mut editor = Editor::start();
    editor.set("main.flow", "\u{feff}use \"lib.flow\"\r\ntreatment main() {\r\n    \"😀{twise(1)}\"\r\n}\r\n");
    let found = editor.diagnostics(|it| it["version"] == 1);
    assert_eq!(found[0]["range"], range(2, 8, 13));
    assert_eq!(found[0]["message"], "unknown treatment or function `twise`\nhelp: did you mean `twice`?");

    editor.set("lib.flow", "treatment twise(n: Int) -> Int {\n    m\n}");
    let found = editor.diagnostics(|it| it.to_string().contains("line 2: unknown name `m`"));
    assert_eq!((found.as_array().unwrap().len(), &found[0]["range"]), (1, &range(0, 5, 15)));
    assert_eq!(
        found[0]["relatedInformation"][0]["location"],
        json!({ "uri": editor.uri("lib.flow"), "range": range(1, 4, 5) })
    );

    editor.set("main.flow", LIBRARY);
    assert_eq!(editor.diagnostics(|it| it["version"] == 3), json!([]));
    assert_eq!(editor.request("textDocument/rename", json!({})), -32601);
    assert_eq!(editor.request("textDocument/hover", json!([])), -32602);
    editor.quit();
}

#[test]
fn names_have_types_and_definitions_beside_a_broken_line() {
    let mut editor = Editor::start();
    for (line, shown, definition) in [
        ("\"😀😀😀😀😀{@size}\"", "size: Block<Int>", Some(("main.flow", range(2, 4, 8)))),
        ("twice@(1)", "treatment twice(n: Int) -> Int", Some(("lib.flow", range(2, 10, 15)))),
        ("twice(@n: 1)", "n: Int", Some(("lib.flow", range(2, 16, 17)))),
        ("ro@ws", "rows: List<{ os: String }>", Some(("lib.flow", range(1, 4, 8)))),
        ("let row: R@ow = rows[0]", "type Row = { os: String }", Some(("lib.flow", range(0, 5, 8)))),
        ("items(rows) | map(size => si@ze.os)", "size: { os: String }", Some(("main.flow", range(4, 18, 22)))),
        ("rows[0].o@s", "os: String", None),
        ("stdin() | li@nes()", "-> Stream<String>", None),
        ("exec([\"a\"], time@out: 1s)", "How long it may run", None),
    ] {
        let text =
            format!("use \"lib.flow\"\ntreatment main() {{\nlet size = stdin() | count()\nlet half = ]\n{line}\n}}");
        let hover = editor.ask("hover", &text);
        assert!(hover["contents"]["value"].as_str().is_some_and(|it| it.contains(shown)), "{line}: {hover}");
        let definition = definition.map(|(name, range)| json!({ "uri": editor.uri(name), "range": range }));
        assert_eq!(editor.ask("definition", &text), json!(definition), "{line}");
    }
    assert_eq!(editor.ask("definition", "use \"li@b.flow\"")["uri"], editor.uri("lib.flow"));
    editor.quit();
}

#[test]
fn half_typed_programs_are_completed() {
    let mut editor = Editor::start();
    for (typed, offered, absent) in [
        ("run.@\n}", "stdout", "run"),
        ("run.@\nrun | stdout()\n}", "stderr", "run"),
        ("if len([run.st@", "status", "run"),
        ("\"😀 {rows[0].@\n}", "os", "run"),
        ("read_files(\"*\") | each(f => f.@", "path", "run"),
        ("run | @\n}", "lines", "run"),
        ("let x = r@\nlet later = 1\n}", "rows", "later"),
        ("sh('''x''', keep: [], @", "timeout:", "keep:"),
        ("sh('''x''') on engine(cpus: 1, @)\n}", "arch:", "cpus:"),
        ("steps((a: (run: [\"a\"], @", "when:", "keep:"),
        ("let x: List<R@", "Row", "run"),
        ("}\ntreatment other(a: Stream<@", "Byte", "run"),
        ("la@\n\ntreatment last() {}", "last", "n"),
    ] {
        let items = editor
            .ask("completion", &format!("use \"lib.flow\"\ntreatment main() {{\n let run = exec([\"a\"])\n {typed}"));
        let has = |label| items.as_array().unwrap().iter().any(|item| item["label"] == label);
        assert_eq!((has(offered), has(absent)), (true, false), "{typed}");
    }
    for text in ["treatment main() { # r@\n}", "treatment main() { sh('''ls *.@''') }", "treatment main() { \"a.@\" }"]
    {
        assert_eq!(editor.ask("completion", text), json!([]), "{text}");
    }
    editor.quit();
}

#[test]
fn every_stage_of_typing_a_program_gets_an_answer() {
    let program = "let é = { a: [1] } + {}\ntreatment main<T>(x: List<T>= []) {\n steps((a: (run: '''😀''', if: \"{é.a[0]}\" < \"\"))) on pool(size: 1)\n}";
    let mut editor = Editor::start();
    for (typed, rest) in program.char_indices().map(|(end, _)| program.split_at(end)) {
        for text in [format!("{typed}@"), format!("{typed}@{rest}")] {
            assert!(editor.ask("completion", &text).is_array());
            assert!(!editor.ask("hover", &text).is_number());
        }
    }
    editor.quit();
}

#[test]
fn formatting_keeps_the_line_ends_and_spares_what_does_not_parse() {
    let mut editor = Editor::start();
    let whole = json!({ "start": { "line": 0, "character": 0 }, "end": { "line": 1, "character": 10 } });
    let edit = json!({ "range": whole, "newText": "let a = 1\r\nlet b = \"😀\"\r\n" });
    assert_eq!(editor.ask("formatting", "let a=1\nlet b=\"😀\""), json!([edit]));
    assert_eq!(editor.ask("formatting", "let a = 1\n"), json!([]));
    assert_eq!(editor.ask("formatting", "let a=("), Value::Null);
    editor.quit();
}
