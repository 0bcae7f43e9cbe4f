"""The provider makes a new offer in mid-call, which the bridge refuses. The call must go on as it was.
In the control the new offer is the same as the first.
"""

import time

from basics import given
from caller import Line, meeting_with_bridge
from voices import Listener, hum


OFFERS = {
    "fax": "m=image 7000 udptl t38\r\na=T38FaxVersion:0",
    "codec": "m=audio 7000 RTP/AVP 18\r\na=rtpmap:18 G729/8000",
    "srtp": "m=audio {} RTP/SAVP 0\r\na=crypto:1 AES_CM_128_HMAC_SHA1_80 inline:" + "A" * 40,
    "codec-same-port": "m=audio {} RTP/AVP 18\r\na=rtpmap:18 G729/8000",
}


def story(r, control, *variant):
    kind = next((word for word in variant if word in OFFERS), "fax")
    chair, gate, provider = meeting_with_bridge(r)
    hum(r, "chair")
    ear, line = Listener(r, "chair"), Line(provider, "15550100789")
    who = line.come_in(chair, "Tel. *789")
    time.sleep(12)
    given(line.listen(2)[0] > 1 and ear.count_for(who, 2) > 50, "the call does not work")
    code = line.invite(line.media if control else OFFERS[kind].format(line.rtp.getsockname()[1]))
    deaf = unheard = 0
    for second in range(100):
        mark = line.mark()
        is_unheard, is_deaf = ear.count_for(who, 1) < 15, line.since(mark)[0] < 0.3
        deaf, unheard = deaf + is_deaf, unheard + is_unheard
        if line.ended or (second > 5 and not is_deaf and not is_unheard):
            break
    return deaf > 2 or unheard > 2 or line.ended, (
        f"the bridge answered {code} ({'same offer' if control else kind}); of the next {second + 1} s the "
        f"caller heard nothing for {deaf} "
        f"and was not heard for {unheard}; still listed: {chair.find('Tel. *789') is not None}; hung up: {line.ended}"
    )
