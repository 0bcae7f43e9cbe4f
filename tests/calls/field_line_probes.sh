#!/bin/sh
# field_line_probes.sh LAB: on no timing do probes overrun the satellite line's uplink.
for microseconds in $(seq -24 2 24); do
  output=$(TIDEMESH_SHAKE_US=$microseconds "$1" sim scenarios/field-line.toml --duration 22 --threads 1 2>&1)
  case $output in
    *"field-0 offered"*) echo "$output" && exit 1 ;;
    *cap_breaches*) ;;
    *) echo "$output" && exit 1 ;;
  esac
done
