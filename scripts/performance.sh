#!/usr/bin/env bash
# Takes the figures in docs/performance.md. Needs Linux, 32 idle cores and about 40 minutes.
#
#   scripts/performance.sh [throughput|relayed|longer|interfaces]...    # by default, all four
#
# Reports are kept in $REPORTS. $PEER is a command that measures another broker before each round of throughput.
set -uo pipefail
cd "$(dirname "$0")/.." || exit
out=${REPORTS:-target/performance}
mkdir -p "$out" && cargo build --release -p ledgerpost || exit
status=0

bench() {
  local name=$1 workload=$2
  shift 2
  echo "$name" >&2
  target/release/ledgerpost bench "workloads/$workload.toml" --json "$@" >"$out/$name.json" || status=1
}

throughput() {
  for run in 1 2 3; do
    [ -z "${PEER:-}" ] || bash -c "$PEER" >"$out/peer-$run.txt" || status=1
    for rate in 5000 200000 400000 500000 600000 700000; do
      bench "throughput-$rate-$run" throughput --rate "$rate"
    done
  done
}

relayed() {
  for workload in main failures cheats stalls busy-node; do
    bench "$workload" "$workload"
  done
  bench main-honest main --no-adversaries
}

longer() {
  for seconds in 5 50; do
    bench "history-$seconds" history --duration-s "$seconds"
    bench "length-$seconds" throughput --rate 200000 --duration-s "$seconds"
  done
  bench length-25 throughput --rate 200000 --duration-s 25
  bench topics many-topics --rate 200000 --duration-s 5
}

interfaces() {
  cargo bench -p ledgerpost --bench interfaces | tee "$out/interfaces.txt" || status=1
}

[ $# -gt 0 ] || set -- throughput relayed longer interfaces
for part in "$@"; do
  case $part in
    throughput | relayed | longer | interfaces) "$part" ;;
    *) echo "no part is named $part" >&2 && exit 2 ;;
  esac
done
echo "to draw the plot: python3 scripts/plot_latency.py $out" >&2
exit "$status"
