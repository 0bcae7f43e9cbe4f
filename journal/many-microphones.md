# Many microphones cost no more than a few

**Problem.** Every node fetched every open microphone. One that sends costs each listener about 87 kbit/s with its signatures and headers, and a silent one 3 kbit/s of subscription.
So 200 noisy rooms would take 17 Mbit/s of every downlink, a phone's too. [An earlier mend](bug-microphones.md) had raised the limit, which made that worse.

**Options.** Only the last was built. The figures for the others are reckoned.

| | why not |
| --- | --- |
| Gateways forward only the loudest | Each source still sends to every region, and each listener still renews 200 subscriptions: 600 kbit/s. |
| Gateways mix | A mix bears no source's signature, and relays have no media keys. |
| The level goes in the announcement, and in a guest's entry in the log | Each change would make every page fetch the list of people again, and fill the log. |
| The node decodes Opus to measure the level | It would serve ffmpeg too, but puts a codec in the node. |
| **Sources flood their levels, and hold back while others are louder** | |

**Two limits, not one.** Subscribing takes a flood and a round trip or two, and a frame that is late is never played. If only those who are heard were fetched, every turn in a conversation would lose its first word.
So 16 are fetched, and six send. The other ten places go to whoever last spoke or unmuted, which is mostly whoever speaks next. Up to 16 open microphones nothing changes, and no level is sent.

**A free place is seen by all who wait,** and 194 floods would follow. They draw exponential timers, as multicast receivers do to suppress feedback. One who has only just begun goes at once.

**Held frames take no numbers,** or listeners and the recorder would report them as missed. A guest numbers and signs its own, so its host tells it to hold them.

**A wrong guess.** A client that gave no level first counted as ordinary speech. But ffmpeg sends frames of silence too, so six silent feeds shut a quieter speaker out for good.
Such voices then ranked after all who state a level, by the size of their frames. ffmpeg's silence takes 35 bytes at a variable 32 kbit/s. At a constant rate it takes all 80, and is not padded with zeros as we had hoped.

**So the node decodes after all.** Under that rule (last in e37e0025) a feed that spoke was unheard while six pages sent, or six silent feeds at a constant rate, and no listener was told.
The daemon now measures the level of each client that gives none, with libopus at 16 kHz, and the guess by size is gone. The protocol itself still has no codec.

**Result.** Simulated, with 151 members and 120 guests, 2% loss, seed 1. With six microphones sending, the mean download was 796 kbit/s. With 200 sending all the time, half of them guests', it was 843, and six were heard.
The lab's judge knows nothing of levels, and counts the frames that were held back as missed.

**Costs.** Somebody whose microphone has long been open and unused, among over 16, loses the first moments: that is reported as missed. A member can claim to be loud.
We thought of believing only those whose frames arrive, but silent frames would defeat that.

**Tests.** `ManyMicrophones.*`, `SpeechMeterOnAFeed.*`, and `page.many_microphones` with real pages, ffmpeg and 20 real nodes.
