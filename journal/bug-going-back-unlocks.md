# Going back to an older program undid the lock, the new link and a dismissal

**How it showed.** All members went back to ab823ef, which started with no warning. The door was open, a dismissed chair was one again, and a stranger with the replaced link read the chat. All versions called themselves 0.1.0.

**Cause.** Older programs skip a veiled roll as a damaged record, and accept the rest of the folder.

**Fix.** They all refuse a folder that has the sticky bit, before they touch anything. So the node sets it before it saves its first order with a roll, and itself accepts such a folder if nobody else can write to it. The version is now 0.2.0.

**Test.** `StateFolder.IsBarredToOlderProgramsOnceTheyWouldUndoAnOrder`.

**Cost.** Such a folder has mode 1700. The older program's complaint, "other users own it or share it", does not give the real reason.

**Not taken.** With a `meeting` file that they cannot parse, or a log under another name, `join LINK` would still start, and with no orders at all. Stand-in orders in the old format would lack their chairs' signatures.

**Limits.** Windows has no such bit. A copy may lose it, and systemd resets the mode of the relay service's folder. One old node among new ones gets no link, so the harm needs several that go back.

**Found by** a tester of the operator's tools.
