"""The bridge uses TLS, as by default.
  reboot   the provider's machine loses power, and is back after 140 s
  nat      a router on the way restarts, and drops the old connection's packets from then on. The provider is up all
           along.
In the control the bridge uses UDP, and the machine loses power.
"""

import socket
import struct
import time

from basics import soon
from caller import meeting_with_bridge


def story(r, control, *variant):
    chair, gate, provider = meeting_with_bridge(r, "udp" if control else "tls")
    is_nat = "nat" in variant and not control
    patience = next((int(word) for word in variant if word.isdigit()), 160 if is_nat else 50)
    time.sleep(1)
    port = provider.stream.getpeername()[1] if is_nat else 5060
    heal = r.drop(f"th dport {port}", f"th sport {port}")
    if not is_nat:
        if provider.stream:  # its kernel forgets the connection
            provider.stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            provider.stream.shutdown(socket.SHUT_RD)
            time.sleep(0.2)
            provider.stream.close()
        time.sleep(140)
        heal()
    provider.contact, began = "", time.monotonic()
    is_back = soon(lambda: provider.contact, patience)
    return (
        time.monotonic() - began > (100 if is_nat else 45),
        f"{time.monotonic() - began:.0f} s after the "
        f"{'router had restarted' if is_nat else 'provider was back'}, the bridge had "
        f"{'' if is_back else 'not '}registered again",
    )
