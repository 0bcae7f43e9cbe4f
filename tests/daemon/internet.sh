# Builds a small internet out of network namespaces, inside the test's own empty one.
# Machine N is on the shared bridge at 11.0.0.N and 2001:db8::N. (miniupnpd refuses the IPv4 ranges set aside for examples.)
set -e

machine() { # NAME
  ip netns add "$1"
  ip -n "$1" link set lo up
  ip netns exec "$1" sysctl -qw net.ipv6.conf.default.accept_dad=0
}

plug_in() { # NAME ADDRESS...
  local name=$1 address
  shift
  ip link show internet >/dev/null 2>&1 || ip link add internet up type bridge
  machine "$name"
  ip link add "$name" up master internet type veth peer name wan netns "$name"
  for address in "$@"; do ip -n "$name" address add "$address" dev wan; done
  ip -n "$name" link set wan up
}

open_machine() { # NAME N
  plug_in "$1" "11.0.0.$2/24" "2001:db8::$2/64"
}

ipv6_machine() { # NAME N
  plug_in "$1" "2001:db8::$2/64"
}

only_answers_come_in() { # NAME
  ip netns exec "$1" nft 'table inet own { chain input { type filter hook input priority 0; meta l4proto udp ct state new drop; }; }'
}

# NAME has only IPv6. Its router NAME-gw takes 64:ff9b::DOOR for nat64.py, and its names are those of a DNS64.
nat64_machine() { # NAME N DOOR
  plug_in "$1-gw" "11.0.0.$2/24"
  machine "$1"
  ip -n "$1-gw" link add lan up type veth peer name eth netns "$1"
  ip -n "$1-gw" address add 2001:db8:64::1/64 dev lan
  ip -n "$1-gw" address add "64:ff9b::$3/128" dev lo
  ip -n "$1" address add 2001:db8:64::2/64 dev eth
  ip -n "$1" link set eth up
  ip -n "$1" route add default via 2001:db8:64::1
  printf '64:ff9b::192.0.0.170 ipv4only.arpa\n64:ff9b::%s call.example.org\n' "$3" >/run/hosts
  mount --bind /run/hosts /etc/hosts
}

# A home: NAME at 192.168.1.2 behind NAME-gw, a Linux NAT that lets in nothing unasked.
# It keeps source ports, as a cone NAT does, or with `fully-random` picks one for each destination.
home_machine() { # NAME N [fully-random]
  local router=$1-gw
  plug_in "$router" "11.0.0.$2/24"
  machine "$1"
  ip -n "$router" link add lan up type veth peer name eth netns "$1"
  ip -n "$router" address add 192.168.1.1/24 dev lan
  ip -n "$1" address add 192.168.1.2/24 dev eth
  ip -n "$1" link set eth up
  ip -n "$1" route add default via 192.168.1.1
  ip netns exec "$router" sysctl -qw net.ipv4.ip_forward=1
  ip netns exec "$router" nft -f - <<END
table inet filter {
  chain miniupnpd {}
  chain prerouting_miniupnpd {}
  chain postrouting_miniupnpd {}
  chain input { type filter hook input priority 0; iifname wan drop; }
  chain forward { type filter hook forward priority 0; jump miniupnpd; iifname wan ct state new drop; }
  chain prerouting { type nat hook prerouting priority -100; jump prerouting_miniupnpd; }
  chain postrouting { type nat hook postrouting priority 100; jump postrouting_miniupnpd; oifname wan masquerade ${3:-}; }
}
END
}

# Becomes the port-mapping server of NAME's router.
serve_mappings() { # NAME natpmp|upnp [SETTING]
  local natpmp=no upnp=no
  declare "$2=yes"
  cat >/run/miniupnpd.conf <<END
ext_ifname=wan
listening_ip=lan
enable_natpmp=$natpmp
enable_upnp=$upnp
ipv6_disable=yes
uuid=5d0c1b52-6f0e-4a4e-9d57-0a1b2c3d4e5f
upnp_table_name=filter
upnp_nat_table_name=filter
allow 1024-65535 192.168.1.0/24 1024-65535
${3:-}
END
  exec ip netns exec "$1-gw" miniupnpd -d -f /run/miniupnpd.conf -P /run/miniupnpd.pid
}
