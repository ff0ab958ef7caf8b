#!/usr/bin/env bash
# Imitates a fleet of one-core machines on one large machine: each core gets 40 nodes and their users.
#
#   scripts/small-machines.sh CORES WORKLOAD.toml...    # prints a line for each, from one network
#
# The first workload sets the network's shape. $LEDGERPOST is the program, and $DURING a command to run
# beside each workload's traffic, such as a profiler. Reports are kept in $REPORTS.
set -uo pipefail
cores=$1 program=${LEDGERPOST:-target/release/ledgerpost} out=${REPORTS:-target/performance}
shift
dir=$(mktemp -d) machines=() status=0
trap 'kill "${machines[@]}"; wait; rm -rf "$dir"' EXIT
mkdir -p "$out" || exit
size=(--nodes $((cores * ${NODES_A_CORE:-40})))
for core in $(seq 0 $((cores - 1))); do echo "127.0.0.1:$((${PORT:-21000} + 200 * core))"; done >"$dir/hosts"
share() { echo "${size[@]}" --hosts "$dir/hosts" --index "$1" --dir "$dir/$1"; }

for core in $(seq 0 $((cores - 1))); do
  # shellcheck disable=SC2046
  taskset -c "$core" "$program" fleet up "$1" $(share "$core") --impair true >"$dir/up-$core" 2>&1 &
  machines+=($!)
done
until [ "$(grep -ls "ready after" "$dir"/up-* | wc -l)" = "$cores" ]; do
  kill -0 "${machines[@]}" && [ $SECONDS -lt 180 ] || { tail -n 3 "$dir/up-0" >&2 && exit 1; }
  sleep 1
done

for workload in "$@"; do
  name=$(basename "$workload" .toml) at=$(($(date +%s) + ${SUBSCRIBE_S:-20})) drivers=()
  for core in $(seq 0 $((cores - 1))); do
    # shellcheck disable=SC2046
    taskset -c "$core" "$program" fleet drive "$workload" $(share "$core") --duration-s "${DURATION_S:-30}" --at $at \
      >"$dir/part-$core" 2>"$dir/drive-$core" &
    drivers+=($!)
  done
  sleep $((at - $(date +%s)))
  NAME=$name bash -c "${DURING:-}"
  wait "${drivers[@]}"
  "$program" fleet merge "$workload" "${size[@]}" --duration-s "${DURATION_S:-30}" --json "$dir"/part-* >"$out/small-$name.json" || status=1
  python3 "$(dirname "$0")/summarise.py" "$out/small-$name.json" || status=1
done
exit "$status"
