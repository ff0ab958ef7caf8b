#!/usr/bin/env bash
# Takes the figures in docs/performance.md. Needs Linux, 32 idle cores and about 20 minutes.
#
#   scripts/performance.sh [main|throughput|stalls|relays|busy-node|failures|cheats]...    # by default, all
#
# $RUNS names the rounds of the first three parts, by default "1 2 3". Reports are kept in $REPORTS.
# $LEDGERPOST is a program to time in place of this checkout's, and $RATES replaces the offered rates.
# $BASELINE is an older program, which takes turns with it in the first two parts.
# $PEER is a command that measures another broker after each round of throughput.
set -uo pipefail
cd "$(dirname "$0")/.." || exit
out=${REPORTS:-target/performance}
mkdir -p "$out" || exit
[ -n "${LEDGERPOST:-}" ] || cargo build --quiet --profile dist -p ledgerpost || exit
status=0

bench() {
  local report=$out/$1.json workload=workloads/$2.toml
  shift 2
  "${LEDGERPOST:-target/dist/ledgerpost}" bench "$workload" --json "$@" >"$report" || status=1
  python3 scripts/summarise.py "$report" || status=1
}

in_turn() {
  [ -z "${BASELINE:-}" ] || LEDGERPOST=$BASELINE bench "baseline-$1" "${@:2}"
  bench "$@"
}

throughput() {
  for rate in ${RATES:-5000 200000 400000 500000}; do
    in_turn "throughput-$rate-$1" throughput --rate "$rate" --duration-s 6
  done
  [ -z "${PEER:-}" ] || bash -c "$PEER" | tee "$out/peer-$1.txt" || status=1
}

[ $# -gt 0 ] || set -- main throughput stalls relays busy-node failures cheats
for part in "$@"; do
  case $part in
    main) for run in ${RUNS:-1 2 3}; do in_turn "main-$run" main --duration-s 30; done ;;
    throughput) for run in ${RUNS:-1 2 3}; do throughput "$run"; done ;;
    stalls) for run in ${RUNS:-1 2 3}; do bench "stalls-far-$run" stalls-far; done ;;
    relays) bench stalls-relays stalls-relays ;;
    busy-node) bench busy-node busy-node --duration-s 45 ;;
    failures) bench failures failures ;;
    cheats) bench cheats cheats ;;
    *) echo "no part is named $part" >&2 && exit 2 ;;
  esac
done
exit "$status"
