#!/usr/bin/env bash
# Plays a call on real nodes, and for a while leaves them fewer cores. See docs/rates.md.
set -euo pipefail

if (($# < 8)); then
  echo "usage: $0 LAB_CORES AMPLE_CORES FEW_CORES FROM_S FOR_S tidemesh-lab run SCENARIO [FLAG...]" >&2
  exit 2
fi
lab_cores=$1 ample_cores=$2 few_cores=$3 from_s=$4 for_s=$5
shift 5

# A child may end between being listed and being moved.
give_nodes() {
  pgrep --parent "$lab" | xargs -r -n1 taskset --all-tasks --cpu-list --pid "$1" >/dev/null || true
}

taskset --cpu-list "$lab_cores" "$@" &
lab=$!
trap 'kill "$lab" 2>/dev/null || true' EXIT
# Each node begins on the lab's cores.
while ((SECONDS < from_s)); do
  give_nodes "$ample_cores"
  sleep 0.5
done
give_nodes "$few_cores"
sleep "$for_s"
give_nodes "$ample_cores"
wait "$lab"
