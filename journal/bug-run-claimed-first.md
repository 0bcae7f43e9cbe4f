# A member that claims a newcomer's run first hides the newcomer

This is open: `known.run-claimed-first`.

**How it shows.** A member learns a newcomer's run from its first greeting, and announces a made-up node with that run. A node that hears this first refuses the newcomer, a minute later too.
By the code, the same goes for a guest whose host's word is outrun.

**Cause.** A run is 31 bits that anybody can claim, and each node leaves it with the first claim that it hears.

**Considered.** Letting a handshake win would let the cheat take anybody's run at any time. Drawing a new run only repeats the race. Deriving the run from the key leaves 31 bits,
for which a cheat can make a table beforehand. It would take a longer tag in every record.
