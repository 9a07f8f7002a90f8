use std::process::{Command, Output, Stdio};

fn argv(script: &[u8]) -> Result<Vec<bytes::Bytes>, String> {
    super::argv(super::Author::Command, script, &[])
}

fn bash(arguments: impl IntoIterator<Item = String>) -> Output {
    let folder = tempfile::tempdir().unwrap();
    let work = folder.path().join("work");
    std::fs::create_dir(&work).unwrap();
    Command::new("bash").args(arguments).current_dir(work).stdin(Stdio::null()).output().unwrap()
}

/// This program can't wrap included text, so that is out of sight here.
fn run(script: &str) -> Output {
    let words = argv(script.as_bytes()).unwrap();
    bash(words[1..].iter().map(|word| String::from_utf8_lossy(word).replace("/proc/$PPID/exe", "false")))
}

/// Its status, and the words that it printed.
fn result(script: &str) -> (Option<i32>, String) {
    let Output { status, stdout, .. } = run(script);
    (status.code(), String::from_utf8(stdout).unwrap().split_whitespace().collect::<Vec<_>>().join(" "))
}

#[test]
fn a_pipeline_fails_if_any_stage_does() {
    for (script, status, printed) in [
        ("(exit 3) | cat; echo on", 3, ""),
        ("yes | (exit 4) | cat; echo on", 4, ""),
        ("{ false; echo on; } | cat", 1, ""),
        ("f() { false; echo on; }; f | cat", 1, ""),
        ("x=$(false | cat); echo on", 1, ""),
        ("x=$(false; echo a); echo on", 1, ""),
        ("true | sh -c 'kill -PIPE $$'; echo on", 141, ""),
        ("sh -c 'kill -PIPE $$'; echo on", 141, ""),
        ("sh -c 'kill -KILL $$' | cat; echo on", 137, ""),
        ("false | cat || echo caught", 0, "caught"),
        ("if false | cat; then echo yes; else echo no; fi", 0, "no"),
        ("set +o pipefail; false | cat; echo on", 0, "on"),
        ("eval 'false | cat'; echo on", 1, ""),
        ("{ echo a; exit 141; } | cat; echo on", 141, "a"),
        ("bash -c 'yes > >(true)' | cat; echo on", 141, ""),
    ] {
        assert_eq!(result(script), (Some(status), printed.into()), "{script}");
    }
}

#[test]
fn a_stage_that_only_lost_its_reader_is_forgiven_anywhere() {
    for script in [
        "yes | head -1",
        "yes | cat | cat |& head -1",
        "echo \"$(yes | head -1)\"",
        "x=`yes | head -1`; echo $x",
        "if yes | grep -q y; then echo y; fi",
        "if ! yes | grep -q y; then echo n; else echo y; fi",
        "yes | grep -q y && echo y",
        "until yes | grep -q y; do exit 1; done; echo y",
        "f() { yes | grep -q y; }; f && echo y",
        "function f { yes | head -1; }\nf",
        "LC_ALL=C tr '\\0' y < /dev/zero 2>&1 |\n  head -c 1",
        "{ env yes || true; } | head -1",
        "{ while :; do printf 'y\\n%060000d'; done || true; } | head -1",
        "mkdir d; head -c 1 /dev/zero > d/y; truncate -s 1T d/y; tar c -C d y | head -c 1",
        "case a in (b|a) yes | head -1;; esac",
        "cat <<END\n$(yes | grep -q y && echo y)\nEND",
        "cat <(yes | grep -q y && echo y)",
        "yes | head -1 & wait $!",
        ": --jobs=4 skills; eval :; kill -0 $$; yes | head -1 & wait $!",
        "set -E; trap 'exit 9' ERR; yes | head -1",
        "set -u; eval 'x=1'; yes | head -1",
    ] {
        assert_eq!(result(script), (Some(0), "y".into()), "{script}");
    }
}

#[test]
fn a_failed_process_substitution_stops_the_script_wherever_a_failed_command_would() {
    for (script, status, printed) in [
        ("sort <(exit 3); echo on", 3, ""),
        ("cat <(echo a; false; echo b); echo on", 1, "a"),
        ("cat <(cat <(exit 4)) <(true); echo on", 4, ""),
        ("while read line; do :; done < <(false | cat); echo on", 1, ""),
        ("x=$(cat <(exit 5) | cat); echo on", 5, ""),
        ("echo a | tee >(cat; exit 6) | cat; echo on", 6, "a a"),
        ("trap 'echo bye' EXIT; cat <(exit 7); echo on", 7, "bye"),
        ("cat <(kill -KILL $BASHPID); echo on", 137, ""),
        ("cat <(echo a; exit 141); echo on", 141, "a"),
        ("cat <(echo a; sh -c 'kill $$'); echo on", 143, "a"),
        ("head -1 <(yes); sleep 0.1; echo on", 0, "y on"),
        ("cat <(false || true); echo on", 0, "on"),
        ("cat <(false) || true; echo on", 0, "on"),
        ("set +e; cat <(exit 3); wait $!; echo $?", 0, "3"),
        ("exec 3< <(echo a; exec sleep 60); read <&3; sleep 0.2; kill $!; cat <&3; echo on", 0, "on"),
    ] {
        assert_eq!(result(script), (Some(status), printed.into()), "{script}");
    }
}

#[test]
fn a_pipeline_out_of_sight_never_turns_a_condition_false_in_silence() {
    for script in [
        "eval 'yes | grep -q y || echo no'",
        "echo 'if yes | grep -q y; then echo yes; fi' > lib; . ./lib; echo no",
        "echo 'f() { yes | grep -q y; }' > lib; source lib; echo $(f || echo no)",
    ] {
        let Output { status, stdout, stderr } = run(script);
        assert!(!status.success() && stdout.is_empty(), "{script}");
        assert!(String::from_utf8(stderr).unwrap().contains("SIGPIPE"), "{script}");
    }
}

#[test]
fn all_else_is_as_in_plain_bash() {
    for script in [
        r#"echo 'a | b' "c | d" e\|f $'g \' | h' ${x:-i|j} | cat # k | l"#,
        "echo $((1 | 2)) $((1 << 4)) $[1<<2] | cat; ((x = 1 << 2 | 1)); b[1<<1]=c; echo $x ${b[2]}",
        "[[ b =~ ^(a|b)$ && a < b ]] && echo yes | cat",
        "shopt -s extglob\ncase b in @(a|b)) echo one;& c | d) echo two;; esac | cat",
        "a=(one # it's | this\n 'two|'); echo ${#a[@]} | cat >| f; cat f",
        "cat <<'A' <<-B | tr a-z A-Z\nx | $(y\nA\n\tb | `echo c | cat`\n\tB\necho $LINENO",
        "x=$(cat <<END | tr a b\na | a\nEND\n); echo \"$x\"; cat <<< 'c|d' | cat",
        "(exit 3) || echo $? | cat; true | true; echo ${PIPESTATUS[*]} | cat",
        "mkdir d && echo $_ | cat; (sleep 0.1; echo late) | cat",
        "sleep 5 & jobs -p | wc -l; kill $!",
        "sleep 60 & echo $(jobs -rp) `jobs -p` | wc -w; kill $!",
        "((echo a) | cat); echo $( (echo b) | cat) $(case a in a) echo c | cat;; esac)",
        "f() { echo a | cat; }; export -f f; bash -ec f",
        "sh -c 'kill -INT $$; echo deaf' | cat || echo $?",
        "set -x; echo a | tr a b",
        "set -x; cat <(echo a)",
        "cat <() <( (echo a) ) <((echo b); echo c # d\n) <(cat <<END\ne\nEND\n) <(echo $LINENO &); echo f > >(cat)",
        "eval 'true | true'; mkdir d && cd $_ && false || echo $? ${PWD##*/}",
        "i=0; eval x$((i++))=1 2>&1; (exit 3) || eval 'echo $? $i $x0' | cat; f() { eval local y=2; echo $y; }; f",
        "f() { eval 'echo a'; }; export -f f; bash -ec f; eval a=(1 2); . <(echo 'echo ${a[1]}')",
        "echo before\necho 'unclosed | cat",
        "mkdir b; printf '#!/bin/sh\\necho timed; cat' > b/time; chmod +x b/time; PATH=b:$PATH; echo a | time | cat",
        "set -u; d=. e=echo none=; $none; $none $e a.b | cat; false || $e $?; A=$($e b) eval 'echo $A'; A=c $e $($e d)",
        "touch e; eval \"$(grep x e)\"; echo on",
        "seq 3 > f; while read -u $fd n; do echo $n; done {fd}<f | sort -r",
        "echo a > f; sort <(< f) <(< f cat)",
        "wait() { :; }; exit() { :; }; trap() { echo own; }; cat <(echo a) | cat; false | cat; echo on",
        "cat <<END\na\\\nEND\nx | y\nEND\ncat <<'a\\b' <<\"a'b\"\nc\na\\b\nd | e\na'b",
        "ls missing 2>/dev/null |& wc -l; echo a >&2 |& wc -l",
        "trap 'echo \"$BASH_COMMAND\" | cat' ERR; readonly code=1; eval 'echo a'; false",
        "echo 'echo $A $1' > lib; A=1 . ./lib b; 2>&1 command \\. ./lib c; echo ${A-unset}",
        "trap 'echo \"$? $A\"' EXIT; A=a; exit 3",
        "r() { trap 'echo trailer >> f; exit' TERM; echo header > f; for n in $(seq 3000); do sleep 0.01; done; }
         r > >(cat) & until [ -s f ]; do sleep 0.01; done; kill $(jobs -p); wait; cat f",
        "shopt -s lastpipe; set +e; (echo a; exit 3) | read x; echo ${PIPESTATUS[*]} $x",
        "for f in <(echo a); do cat $f; done",
        "f() { cat $2; (($1)) || f 1 <(echo b); }; f 0 <(echo a); for n in 1 2; do : <(:); done",
    ] {
        let (ours, plain) = (run(script), bash(["-eo", "pipefail", "-c", script].map(String::from)));
        assert!(!plain.stdout.is_empty(), "{script}");
        let lines = |output: &Output| output.stderr.iter().filter(|&&byte| byte == b'\n').count();
        assert_eq!((ours.status, &ours.stdout, lines(&ours)), (plain.status, &plain.stdout, lines(&plain)), "{script}");
    }
}

#[test]
fn a_here_document_that_never_ends_is_refused() {
    for script in
        ["cat <<END", "cat <<END\na\n END\nexit 1", "if true; then\ncat <<-'END'\n  END\nfi", "cat <<END\nEND "]
    {
        assert!(argv(script.as_bytes()).unwrap_err().contains("`END`"), "{script}");
    }
}

#[test]
fn any_text_is_scanned_to_its_end() {
    let parts: Vec<_> =
        "| a \n ( ) (( $( ${ } { ' \" ` \\ << [[ ]] [ ]= = case in ;; esac if fi # < & 1".split(' ').collect();
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..20_000 {
        let words =
            (0..random.usize(..12)).flat_map(|_| [parts[random.usize(..parts.len())], ["", " "][random.usize(..2)]]);
        let script: String = words.collect();
        assert!(argv(script.as_bytes()).map_or(true, |argv| argv[5].len() > script.len()));
    }
    for opener in ["(", "$(", "\"${", "{ ", "a=("] {
        assert!(argv(opener.repeat(50_000).as_bytes()).is_ok());
    }
}

/// Bash 4.4 finds the end of a substitution by counting them.
#[test]
fn the_parentheses_of_wrappers_are_balanced() {
    let text = argv(b"cat <(:) >(:)").unwrap().pop().unwrap();
    let substitutions = &text[text.windows(4).position(|it| it == b"cat ").unwrap()..];
    assert_eq!(offshoot_bash::has(substitutions, "("), offshoot_bash::has(substitutions, ")"));
}

fn assert_results(cases: &[(&str, i32, &str)]) {
    for &(script, status, printed) in cases {
        assert_eq!(result(script), (Some(status), printed.into()), "{script}");
    }
}

#[test]
fn a_stage_that_does_more_than_print_finishes_or_fails_the_script() {
    assert_results(&[
        ("seq 100000 | tee all | cat | head -1; wc -l < all", 0, "1 100000"),
        ("{ seq 100000; false; } | head -1; echo on", 1, "1"),
        ("for n in 1 2; do seq 100000; echo $n >> done; done | grep -q 1; cat done", 0, "1 2"),
        ("if echo 100000 | xargs seq | grep -q 1; then echo found; fi", 0, "found"),
        ("if env yes | grep -q y; then echo yes; fi; echo on", 141, ""),
        ("env yes | grep -q y & if wait $!; then echo yes; else echo no; fi", 141, ""),
        ("env yes | grep -q y & if wait; then echo yes; else echo no; fi", 141, ""),
        ("{ env yes || true; } | grep -q y & if wait $!; then echo yes; else echo no; fi", 0, "yes"),
        ("{ env yes || true; } | head -1; env yes | head -1 || true; echo on", 0, "y y on"),
        ("set +o pipefail; env yes | head -1; echo on", 0, "y on"),
        ("shopt -s lastpipe; env seq 200000 | read x; echo $x", 0, "1"),
        ("o=last; shopt -s ${o}pipe; echo a | read x; echo $x", 0, "a"),
        ("seq 200000 > a; p='{ print > \"b\"; print }'; awk \"$p\" a | head -1; wc -l < b", 0, "1 200000"),
        ("mkdir d; seq -f d/%0200g 2000 | xargs touch; a=(-print -delete); find d \"${a[@]}\" | head -c 0; ls", 0, ""),
        ("mkdir d; seq 200000 > d/a; o=--remove-files; tar c $o d | head -c 0; ls", 0, ""),
        ("seq 200000 | tee all | head -1 & wait; wc -l < all", 0, "1 200000"),
        ("set +e; if env yes | grep -q y; then echo yes; else echo no; fi", 141, ""),
        ("{ if env yes | grep -q y; then echo yes; else echo no; fi; } || true", 141, ""),
        ("{ env yes; true || true; } | head -1; echo on", 141, "y"),
    ]);
}

#[test]
fn wait_reports_each_failure_that_the_script_has_neither_caused_nor_seen() {
    let ended = "while kill -0 $! 2>&-; do sleep 0.01; done; sleep 0; jobs > /dev/null";
    assert_results(&[
        (&format!("(exit 3) | cat & {ended}; wait $!; echo on"), 3, ""),
        (&format!("trap 'kill -9 $! || :' EXIT; (exit 3) | cat & {ended}; wait $!; echo on"), 3, ""),
        (&format!("( (exit 3) | cat & {ended}; wait ); echo on"), 3, ""),
        (&format!("set -u; false | cat & wait $! || echo seen; true | cat & {ended}; wait $!; wait"), 0, "seen"),
        ("(exit 4) & true & wait; echo on", 4, ""),
        ("(exit 4) & a=$!; true & wait $a $!; echo on", 4, ""),
        ("(exit 4) & (true & wait); wait $! || echo $?", 0, "4"),
        (
            "(trap 'exit 1' TERM; touch up; while sleep 0.01; do :; done) & until [ -e up ]; do :; done; kill $!; wait; echo on",
            0,
            "on",
        ),
        ("trap 'kill $! || :' EXIT; yes | head -1 & wait $!", 0, "y"),
    ]);
}

#[test]
fn no_assignment_test_or_subshell_hides_a_failed_substitution() {
    assert_results(&[
        ("v=\"$(exit 3)-$(echo b)\"; echo on", 3, ""),
        ("a=`exit 3` b=$(true); echo on", 3, ""),
        ("echo a > f; v=$(< f)$(echo $(false) b)$((1 + 1))`echo c`$(false || true)$(echo d); echo $v", 0, "ab2cd"),
        ("cat <(exit 3) || exit 1; echo on", 3, ""),
        ("if cat <(exit 3); then echo yes; fi", 3, ""),
        ("{ cat <(exit 3) || true; } && echo on", 0, "on"),
        ("(cat <(exit 3); echo on)", 3, ""),
        ("echo a | while read x; do cat <(exit 3); echo on; done", 3, ""),
    ]);
}

#[test]
fn a_stage_that_only_prints_is_known_by_its_system_path_too() {
    assert_results(&[("/usr/bin/yes | head -1; /bin/cat /dev/zero | head -c 0; command yes | head -1", 0, "y y")]);
}

#[test]
fn a_signal_excuses_only_the_job_that_the_script_sent_it_to() {
    let work = "{ until [ -e go ]; do sleep 0.01; done; exit 3; } &";
    assert_results(&[
        (&format!("sleep 600 & {work} kill -9 %1; touch go; wait"), 3, ""),
        (&format!("(sleep 600 & echo $! > pid); {work} kill -9 $(cat pid); touch go; wait"), 3, ""),
        (&format!("{work} kill -STOP $!; kill -s CONT $!; touch go; wait"), 3, ""),
        (&format!("{work} touch go & wait %1 %2"), 3, ""),
        (&format!("{work} a=$!; touch go & while [[ -e /proc/$a || -e /proc/$! ]]; do :; done; wait %1 %2"), 3, ""),
        (
            &format!(
                "{work} /bin/kill -0 $!; echo $! > pid; pkill -F pid -0; xargs -a pid echo kill >&2; touch go; wait"
            ),
            3,
            "",
        ),
        (&format!("{work} command -v kill $! >&2; env A=1 echo kill $! >&2; touch go; wait"), 3, ""),
        (": skills; sh -c 'kill -9 $$' & wait", 137, ""),
        ("eval :; sh -c 'kill $$' & wait", 143, ""),
    ]);
    let (server, up) = ("sh -c 'echo $$ > pid; exec sleep 600'", "until [ -s pid ]; do sleep 0.01; done");
    for (rest, stop) in [
        ("", "kill %1"),
        ("", "kill -HUP $!"),
        ("", "(kill $!)"),
        ("", "jobs -p | xargs -r kill -9"),
        ("", "xargs -I @ kill @ < pid"),
        ("", "printf '%s\\0' $! | xargs -0 kill"),
        ("", "xargs -a pid kill"),
        ("", "xargs -d '\\n' --max-args 1 /bin/kill < pid"),
        ("", "pkill -e -F pid >&2"),
        ("", "pkill -ecF pid --signal=HUP >&2"),
        ("", "pkill -F pid -9"),
        ("", "command kill $!"),
        ("", "A=1 builtin kill %1"),
        ("", "env kill -s HUP $!"),
        ("", "/bin/kill $!"),
        ("", "\"/bin/kill\" $!"),
        ("", "command -p kill $!"),
        ("", "command builtin kill $!"),
        ("", "env -- A=pkill kill $!"),
        ("", "xargs -a pid -- kill"),
        ("> >(cat)", "kill %%"),
        ("> >(cat)", "kill $(jobs -p)"),
        ("| cat | cat", "kill -s KILL -- $(cat pid)"),
    ] {
        assert_results(&[(&format!("set -u; IFS=,; {server} {rest} & {up}; {stop}; wait; echo on"), 0, "on")]);
    }
}

#[test]
fn a_reader_that_stops_early_hides_no_verdict() {
    assert_results(&[
        ("seq 100000 > a; : > b; git diff --no-index --exit-code a b | head -c 0; echo on", 1, ""),
        ("test() { seq 100000; return 3; }; test | head -1; echo on", 3, "1"),
        ("eval 'test() { seq 100000; return 3; }'; test | head -1; echo on", 3, "1"),
        ("cat() { seq 100000; return 3; }; cat | head -1; echo on", 3, "1"),
        ("eval 'cat() { seq 100000; return 3; }'; cat | head -1; echo on", 3, "1"),
        ("seq 200000 > log; { cat log; grep --quiet PASS log; } | head -1; echo on", 1, "1"),
        ("seq 200000 > log; { cat log; grep PASS log > /dev/null; } | head -1; echo on", 1, "1"),
        ("{ seq 200000; false; } | head -1 & wait; echo on", 1, "1"),
        ("{ seq 100000; [ -e passed ]; } | head -1; echo on", 1, "1"),
        ("f() { seq 100000; return 3; }; head -1 <(f); echo on", 3, "1"),
        ("head -1 <(echo 1; sleep 0.2; exit 3); echo on", 3, "1"),
        ("head -1 <(seq 100000 | tee all); wc -l < all", 0, "1 100000"),
        ("head -1 <(env yes); echo on", 141, "y"),
        ("head -1 <(env yes || true); head -1 <(env yes) || true; set +o pipefail; head -1 <(env yes)", 0, "y y y"),
        ("exec 3< <(env seq 100000); wc -l <&3", 0, "100000"),
    ]);
}

#[test]
fn a_failure_that_bash_would_ignore_names_its_line() {
    for (script, words) in [
        ("touch f\nwhile read x; do :; done < <(grep y f)", "line 2: a process substitution failed with status 1"),
        ("\n\necho > >(cat; exit 3); wait $!", "line 3: a process substitution failed with status 3"),
        ("\nx=$(exit 4)$(true)", "line 2: a command substitution failed with status 4"),
        ("\nenv yes | head -1", "line 2: a stage of a pipeline was cut off"),
        ("(exit 5) &\nwait", "line 2: wait: a job failed with status 5"),
    ] {
        let Output { status, stderr, .. } = run(script);
        let said = String::from_utf8(stderr).unwrap();
        assert!(!status.success() && said.contains(words), "{script}: {said}");
    }
}

#[test]
fn a_daemon_that_a_substitution_starts_does_not_hold_up_its_reader() {
    let start = "bash -c '{ read -t 100 <&3 || touch late; } &' > /dev/null 2>&1";
    assert_results(&[(&format!("mkfifo go; exec 3<> go; cat <({start}); echo >&3; [ ! -e late ]"), 0, "")]);
}

#[test]
fn a_server_in_a_substitution_fails_with_the_form_that_works() {
    // No guard kills what is left here, so that mustn't hold an output.
    let start = "exec 2> said; server() { echo 80; exec sleep 40; }";
    let (status, said) = result(&format!("{start}; trap 'cat said' EXIT; read port < <(server); kill $!"));
    assert!(status == Some(141) && said.contains("Start a server with server &"), "{said}");
    assert_results(&[
        (&format!("{start}; server > log & until read port < log; do :; done; kill $!; wait; echo $port"), 0, "80"),
        (&format!("{start}; exec 4< <(server); read port <&4; kill $!; echo $port"), 0, "80"),
    ]);
}

#[test]
fn a_substitution_is_waited_for_though_nothing_reads_it() {
    assert_results(&[
        (": <(sleep 0.2; exit 3); echo on", 3, ""),
        (": <(cat missing); echo on", 1, ""),
        ("for n in 0 0 4; do : <(sleep 0.1; exit $n); echo $n; done", 4, "0 0"),
        (": <(cat <(true); sleep 0.2; exit 3); echo on", 3, ""),
    ]);
}

#[test]
fn a_substitution_is_waited_for_whatever_follows() {
    for rest in [
        "kill $!",
        "pid=$!; if [ $x = bad ]; then kill $pid; fi",
        "[ $x = ok ] || kill $!",
        "kill -0 $! || :",
        "pid=$!; sleep 100 & pid=$!; kill -9 $pid",
        "pid=$! # No need to kill $pid",
        "[ $x = bad ] || exit 0; kill $!",
        "trap 'kill $!' EXIT; trap - EXIT",
        "trap 'kill $!' INT",
    ] {
        assert_results(&[(&format!("check() {{ echo ok; sleep .3; return 3; }}; read x < <(check); {rest}"), 3, "")]);
    }
}

#[test]
fn no_process_stands_between_bash_and_a_stage() {
    let parent = "sh -c 'echo $PPID'";
    assert_results(&[
        (&format!("{parent} | {{ cat; {{ echo $$; }}; }} | uniq | wc -l"), 0, "1"),
        (&format!("echo $$ > own; sort /dev/null | {parent} <(:) | cat > seen; cmp own seen && echo same"), 0, "same"),
    ]);
}

#[test]
fn added_words_leave_no_mark_on_the_shell() {
    for script in [
        "run() { \"$@\" & wait $!; }; seq 9 | sort | run wc -l; seq 4 | { x=$(run wc -l)$(echo b); echo $x; }",
        "seq 3 > f; { cat <(echo x); wc -l & wait; } < f; { true & wait; wc -l & wait; } < f",
        "exec < <(seq 3); cat <(wc -l & wait); wc -l",
        "seq 100000 | sort | { wc -l <&0 & } | cat",
        "set +e; (exit 4) | cat; if [ ${PIPESTATUS[0]} = 0 ]; then echo pass; else echo fail; fi | cat",
        "set +e; (exit 4) | seq 0 | (cat; exit 3); echo ${PIPESTATUS[*]} $?; ! true | true; cat <(echo ${PIPESTATUS[*]} $?)",
        "set +e; (exit 4) | cat <(echo a); echo ${PIPESTATUS[*]}; (exit 5) | cat; true & echo ${PIPESTATUS[*]}",
        "echo \"$(false; echo a)\" `false; echo b`; f() { false; echo c; }; export y=$(f); echo $y $(f)",
        "shopt -s inherit_errexit; echo \"a$(false; echo b)\"",
        "f() { false; echo 1; }; s=a1b; echo ${s/$(f)/c} ${s:$(f):1} $(($(f) + 1)) \"${none:-$(f)}\" \"`f`\"",
        "sleep 60 & wc -l < <(jobs -p); x=$(jobs -p)$(:); [ $x = $! ]; kill $!",
        "f() { echo a | cat; seq 2 | wc -l; echo \"$(echo b; echo c)\"; }; sh -ec \"$(declare -f f); f\"",
        "ulimit -n 16; echo a > f; cat f | sort | cat",
        "readonly IFS=0123456789; echo a | sort | cat",
    ] {
        let (ours, plain) = (run(script), bash(["-eo", "pipefail", "-c", script].map(String::from)));
        assert!(!plain.stdout.is_empty(), "{script}");
        let text = |output: &Output| String::from_utf8_lossy(&output.stdout).into_owned();
        assert_eq!((ours.status, text(&ours)), (plain.status, text(&plain)), "{script}");
    }
}

#[test]
fn a_printer_that_loses_its_reader_hides_no_file_that_it_could_not_read() {
    for (call, status) in [
        ("cat missing body | head -1", 1),
        ("files='missing body'; cat $files 2> /dev/null | head -1", 1),
        ("tail -qn +1 missing body | head -1", 1),
        ("tar c missing body | head -c 200000 > /dev/null", 1),
        ("head -1 <(cat missing body)", 1),
        ("cat body body | head -1; head -1 <(cat body body); tar c body | head -c 0", 0),
    ] {
        assert_eq!(result(&format!("seq 1000000 > body; {call}")).0, Some(status), "{call}");
    }
}

#[test]
fn a_silent_daemon_on_the_pipe_holds_up_no_script_for_good() {
    let start = "mkfifo go; exec 3<> go 2> /dev/null; { echo up; { read -t 900 <&3 || touch late; } & } | head -1";
    assert_results(&[(&format!("{start}; echo >&3; [ ! -e late ]"), 0, "up")]);
}

#[test]
fn a_signal_to_the_group_is_outlasted_for_as_long_as_a_stage_outlasts_it() {
    let train = "sh -c 'trap \"sleep 0.5; touch saved; exit\" TERM; touch up; while sleep 0.05; do :; done'";
    for work in [format!("{train} | cat"), format!("{train} | cat & wait")] {
        let script = format!(
            "set -m; (trap 'wait || true; ls saved; exit' TERM; {work}) & until [ -e up ]; do :; done; kill -- -$!; wait $! || :"
        );
        assert_results(&[(&script, 0, "saved")]);
    }
}

#[test]
fn relays_and_printers_take_no_descriptor_of_the_script() {
    for fd in 3..=10 {
        let traced = format!("exec {fd}> trace; BASH_XTRACEFD={fd}; set -x; echo a | sort | cat; seq 2 | cat");
        assert_results(&[
            (&traced, 0, "a 1 2"),
            (&format!("echo a > f; exec {fd}< f; cat /dev/fd/{fd} | sort"), 0, "a"),
        ]);
    }
}

#[test]
fn a_printer_says_nothing_of_read_only_variables() {
    let Output { stdout, stderr, .. } = run("readonly TMOUT=900; seq 1 | sort");
    assert_eq!((&stdout[..], &stderr[..]), (&b"1\n"[..], &b""[..]));
}

#[test]
fn a_relay_calls_no_function_of_the_script() {
    assert_results(&[("exec() { echo \"run $*\"; \"$@\"; }; command() { :; }; echo a | sort", 0, "a")]);
}

/// Bash lost the status of about one substitution in some thousands, if that ended before it had been noted.
#[test]
fn a_relay_that_ends_at_once_never_fails() {
    let many = "for n in {1..500}; do : | : | : | : | :; done";
    assert_results(&[(&format!("for job in {{1..4}}; do {many} & done; wait; echo on"), 0, "on")]);
}
