#!/usr/bin/env bash
# Debian's Janus beside Tidemesh, in a call of four: bench/janus.sh [SECONDS] [ROUNDS]
# Needs ./dev build, `npm ci` in web/, and `apt-get install janus`. journal/janus.md has the results.
set -euo pipefail
cd "$(dirname "$0")/.."
# WebRTC will not use loopback, so the call gets a network namespace with an address that leads nowhere.
exec unshare --map-root-user --net bash -ec '
  ip link set lo up
  ip link add near type veth peer name far
  ip address add 192.0.2.1/24 dev near
  ip link set near up
  ip link set far up
  ip route add default dev near
  exec web/run bench/janus/compare.ts "$@"' - "$@"
