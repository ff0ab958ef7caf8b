#!/usr/bin/env bash
# Builds target/profiled/ledgerpost, laid out by a profile of its own work and for large pages.
#
# Needs an llvm-profdata of rustc's LLVM version: `rustup component add llvm-tools`, or name one in $PROFDATA.
set -euo pipefail
cd "$(dirname "$0")/.."
profdata=${PROFDATA:-$(rustc --print target-libdir)/../bin/llvm-profdata}
[ -x "$profdata" ] || { echo "$profdata is missing; run: rustup component add llvm-tools" >&2 && exit 1; }
out=${CARGO_TARGET_DIR:-target}/profiled
# With a target named, the flags below spare build scripts and macros.
host=$(rustc --print host-tuple)
built=$out/$host/profiled/ledgerpost
counts=$(mktemp -d)
trap 'rm -rf "$counts"' EXIT

# RUSTFLAGS would replace the flags in .cargo/config.toml, where this adds to them.
build() {
    cargo build --quiet --profile profiled --locked -p ledgerpost --target "$host" --target-dir "$out" \
        --config "target.'cfg(all())'.rustflags=[$1]"
    echo "built after $SECONDS s" >&2
}
# The counting program is slow, so a small machine may fail a run's checks. Its counts still serve.
train() { "$built" bench "$@" >/dev/null || echo "the run of $1 failed; its counts are used all the same" >&2; }

build "'-Cprofile-generate=$counts'"
export LLVM_PROFILE_FILE=$counts/%8m.profraw
# Code that no run reaches is built for size. Most packets travel alone, so those weigh most.
train workloads/harborline.toml --nodes 120 --cells 4 --rate 120 --duration-s 25
train workloads/throughput.toml --rate 10000 --duration-s 4
# The file's own users would take minutes to join their rooms.
sed -E 's/^users = .*/users = 150/; s/^other_users = .*/other_users = 15/' workloads/rooms.toml >"$counts/rooms.toml"
train "$counts/rooms.toml" --rate 300 --duration-s 6
train workloads/history-cold.toml --duration-s 2
"$profdata" merge --failure-mode=all -o "$counts/merged" "$counts"/*.profraw
# See crates/ledgerpost/src/large_pages.rs.
build "'-Cprofile-use=$counts/merged', '-Clink-arg=-Wl,-z,max-page-size=0x200000,-z,separate-loadable-segments'"
install "$built" "$out/ledgerpost"
