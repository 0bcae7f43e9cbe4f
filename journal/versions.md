# Refusing another version

**The problem.** Two nodes of 0.1.0 in a meeting of 0.2.0 ignored a deputy's removal, and went on listing and hearing the removed member. The README asked for one version, and nothing checked it.

| option | an old node is refused | who learns why |
| --- | --- | --- |
| Derive the greetings' key from a new label. | yes | nobody: its knock looks like a stranger's |
| Give new links a new prefix. | only with a new link, and a standing meeting keeps its old one | Its user reads "that is not an invitation". Scripts that look for the prefix break. |
| Derive the handshake's key from a new label. | yes, after an X25519 for each retry | nobody |
| Link to it, and send a notice in its own format. | no | its user; but every old format would have to be kept |
| **A version in each knock and answer.** | yes: it gets no cookie | both ends, from this version on |

The version takes a byte of a knock's padding and seven spare bits of an answer, so both keep their length. Releases up to 0.2.0 wrote zeros there and answer such a knock, which is how a new node learns that a meeting is old.

**Tried with real nodes.** A 0.2.0 node got no link to a new host, whose log and status said that somebody must upgrade. A new node got none to a 0.2.0 host, and said that the meeting runs an older version.

**What is left.** The released programs print nothing that a greeting brings but an address. So their users read "no member answers", and must hear the reason from a member.
