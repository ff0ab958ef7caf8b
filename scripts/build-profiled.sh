#!/usr/bin/env bash
# Builds target/profiled/dist/ledgerpost, laid out by a profile of its own work. Takes about 10 minutes.
#
# Needs an llvm-profdata of rustc's LLVM version: `rustup component add llvm-tools`, or name one in $PROFDATA.
set -euo pipefail
cd "$(dirname "$0")/.."
profdata=${PROFDATA:-$(rustc --print target-libdir)/../bin/llvm-profdata}
[ -x "$profdata" ] || { echo "$profdata is missing; run: rustup component add llvm-tools" >&2 && exit 1; }
export CARGO_TARGET_DIR=target/profiled
counts=$(mktemp -d)
trap 'rm -rf "$counts"' EXIT

# RUSTFLAGS would replace the flags in .cargo/config.toml, where this adds to them.
build() { cargo build --quiet --profile dist --locked -p ledgerpost --config "target.'cfg(all())'.rustflags=['$1']"; }

build "-Cprofile-generate=$counts"
$CARGO_TARGET_DIR/dist/ledgerpost bench workloads/main.toml --nodes 64 --duration-s 15
$CARGO_TARGET_DIR/dist/ledgerpost bench workloads/throughput.toml --rate 30000 --duration-s 5
"$profdata" merge -o "$counts/merged" "$counts"/*.profraw
build "-Cprofile-use=$counts/merged"
