#!/usr/bin/env bash
# Takes Ledgerpost's figures in docs/performance.md. Needs Linux, 32 idle cores and about 25 minutes.
# Each report is kept as JSON in the folder given, with the plot if Python has matplotlib.
set -uo pipefail
cd "$(dirname "$0")/.." || exit
out=${1:-target/performance}
mkdir -p "$out" && cargo build --release -p ledgerpost || exit
status=0

bench() {
  local name=$1 workload=$2
  shift 2
  echo "$name" >&2
  target/release/ledgerpost bench "workloads/$workload.toml" --json "$@" >"$out/$name.json" || status=1
}

for run in 1 2 3; do
  for rate in 5000 100000 200000 300000 400000 500000; do
    bench "throughput-$rate-$run" throughput --rate "$rate" --duration-s 5
  done
  bench "main-short-$run" main --duration-s 20
done
for workload in main failures cheats stalls; do
  bench "$workload" "$workload"
done
bench main-honest main --no-adversaries
bench busy-node busy-node --duration-s 20
for seconds in 5 50; do
  bench "history-$seconds" history --duration-s "$seconds"
  bench "length-$seconds" throughput --rate 200000 --duration-s "$seconds"
done

python3 scripts/plot_latency.py "$out" || status=1
exit "$status"
