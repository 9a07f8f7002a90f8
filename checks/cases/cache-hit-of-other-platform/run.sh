#!/bin/bash
# A fleet's hosts are replaced by ones with another processor. A cached command with no `arch` still gets the old hosts' result.
. "$(dirname "$0")/../lib.sh"; . "$HERE/fleet.sh"
cat > p.flow <<'END'
treatment main(arch: String) { sh('''echo $KIND''', cache: true) on engine(arch: arch) | stdout() }
END
echo "treatment main() { sh('''echo \$KIND''', cache: true) on engine() | stdout() }" > bare.flow
try() { "$OFFSHOOT" run -q "$@" --orchestrator $URL --token-file token --deadline 3s 2> said; }
orchestrator --warm 0; KIND=old host old --pass-env KIND --arch riscv64 --tags old
[ "$(try p.flow arch=riscv64)" = old ] || exit 99
got=$(try bare.flow); status=$?
[ $status = 3 ] && grep -q 'give it `os` and `arch`' said || { echo "expected a refusal that says what to write; got $status, '$got'"; exit 1; }
KIND=new host new --pass-env KIND
got="$(try bare.flow) $(try p.flow arch=riscv64)"
cat > pools.flow <<'END'
treatment pass(text: Stream<Byte>, workers: Pool) -> Stream<Byte> { text | sh("cat") on workers }
treatment main() {
    let shared = pool(size: 1)
    let apart = pool(size: 1, tags: ["old"])
    range(4) | each(n => pass(exec(["echo", "{n}"], cache: true) on shared, shared) | sh("cat") on apart) | stdout()
}
END
engines=$(try pools.flow --events events > /dev/null && jq 'select(.event == "engine_started").engine' events | sort -u | wc -l)
[ "$engines" = 2 ] || { cat said; echo "expected one engine for each named pool, and the other's on any host; got '$engines'"; exit 1; }
sed 's/| sh("cat") on apart/| pass(apart)/' pools.flow > helper.flow
engines=$(try helper.flow --events helped > /dev/null && jq 'select(.event == "engine_started").engine' helped | sort -u | wc -l)
[ "$engines" = 2 ] || { cat said; echo "expected the same when one treatment is given both pools; got '$engines'"; exit 1; }
end $AGENT; until_ '! hosts | grep \"new\"'
got="$got $(try bare.flow)"
echo "expected the root's kind unless another is named, and then a hit: 'new old new'; got '$got'"
[ "$got" = "new old new" ]
