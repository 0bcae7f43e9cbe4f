"""Steps 4 to 7 of docs/rollout.md: an organiser behind a home router, and two named relays with public addresses. Each
has a network namespace of its own. All three are stopped and started again, as for an update, and `chair check`
must then say yes. In the control they are not.
"""

import re
import time
from pathlib import Path

from basics import given, sh, soon
from web_door import make_certificate


RELAYS = {"relay1": "call.example.org", "relay2": "call2.example.org"}
WIRING = """set -e
mount -t tmpfs tmpfs /run
printf '127.0.0.1 localhost\\n192.0.2.2 call.example.org\\n192.0.2.66 call2.example.org\\n' >hosts
mount --bind hosts /etc/hosts
for name in net relay1 relay2 router home; do ip netns add $name; ip -n $name link set lo up; done
wire() {
  ip -n $1 link add to-$2 type veth peer name out netns $2
  ip -n $1 address add $3/26 dev to-$2; ip -n $1 link set to-$2 up
  ip -n $2 address add $4/26 dev out; ip -n $2 link set out up; ip -n $2 route add default via $3
  ip netns exec $1 sysctl -qw net.ipv4.ip_forward=1
}
wire net relay1 192.0.2.1 192.0.2.2
wire net relay2 192.0.2.65 192.0.2.66
wire net router 192.0.2.129 192.0.2.130
wire router home 192.168.1.1 192.168.1.2
ip netns exec router nft 'table ip home {
  chain out { type nat hook postrouting priority 100; oifname "out" masquerade; }
  chain in { type filter hook input priority 0; iifname "out" drop; }; }'"""


def story(r, control):
    sh(WIRING)
    r.cap, r.environment["SSL_CERT_FILE"] = 0, make_certificate(*RELAYS.values())
    sh("cat door.pem door.key >https.pem")
    r.homes = {name: ["ip", "netns", "exec", name] for name in ("home", *RELAYS)}
    doors = [f"--door=https://{name}" for name in RELAYS.values()]
    organiser = r.start("home", "host", "--title", "Daily call", *doors, page=True)
    link = given(soon(lambda: re.search(r"https://call\S+tidemesh1_\S+", organiser.log()), 30), "no link is printed")
    Path("invitation").write_text(link[0])

    def start_relays():
        for machine, name in RELAYS.items():
            r.start(
                machine,
                *(
                    f"join --relay --invitation-file invitation --place Miami --https {name} --certificate https.pem "
                    "--cap-kbps 250000"
                ).split(),
            )
            time.sleep(5)

    def meet():
        given(soon(lambda: "3 in it" in organiser.run("status").stdout, 45), "they do not all meet")

    time.sleep(3)
    start_relays()
    meet()
    if not control:
        time.sleep(4)
        for machine in r.homes:
            r[machine].leave()
        start_relays()
        organiser.start("host")
        meet()
    check = lambda: organiser.run("chair", "check", "--people", "20", "--guests", "19", "--cameras", "2")
    works = soon(lambda: time.sleep(2) or check().returncode == 0, 75)
    _, said, errors = check()
    given("For 20 people" in said, errors)
    return not works, f"for 20 people and two public relays of 250 Mbit/s, the check says {said.splitlines()[1]!r}"
