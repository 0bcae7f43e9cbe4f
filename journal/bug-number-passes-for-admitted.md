# After *Let back in*, any call from that number passed for the vouched person

**How it showed.** A chair removed a caller and let them back in. The next call from that number went through a locked door under the vouched name, though a number can be forged.

**Cause.** A removed number was kept out by giving its next call the same key.

**Fix.** The book of callers keeps it out instead, so every call has a new key.

**Tests.** `Calls.FromANumberNeverComeBackAsTheSamePerson`, which replaces a test that asked for the same key.

**Cost.** A caller who is let back in comes by the door like any other.

**Found by** a tester of the clients.
