#!/bin/sh
# mostly_within_caps.sh LAB SCENARIO: of 24 shaken runs, fewer than half breach a cap.
# It is for a bug that is mended in part, where no single run shows the mend.
breaches=0
for microseconds in 0 1 2 3 4 6 7 8 9 10 11 12 13 14 20 30 -1 -2 -3 -4 -6 -7 -10 -20; do
  output=$(TIDEMESH_SHAKE_US=$microseconds "$1" sim "$2" --threads 1 2>&1)
  case $output in
    *"BROKEN promise "[12]*) echo "$output" && exit 1 ;;
    *"over cap"*) breaches=$((breaches + 1)) ;;
    *cap_breaches*) ;;
    *) echo "$output" && exit 1 ;;
  esac
done
echo "$breaches of 24 runs breached a cap."
[ "$breaches" -lt 12 ]
