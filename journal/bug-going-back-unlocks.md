# Going back to an older program undid the lock, the new link and a dismissal

**How it showed.** All members went back to ab823ef, which started with no warning. The door was open, a dismissed chair was one again, and a stranger with the replaced link read the chat. All versions called themselves 0.1.0.

**Cause.** Older programs skip a veiled roll as a damaged record, and accept the rest of the folder.

**Fix.** They all refuse a folder that has the sticky bit, before they touch anything. So the node sets it before it saves its first order with a roll, and itself accepts such a folder if nobody else can write to it. The version is now 0.2.0.

**Test.** `StateFolder.IsBarredToOlderProgramsOnceTheyWouldUndoAnOrder`.

**Cost.** Such a folder has mode 1700. The older program's complaint, "other users own it or share it", does not give the real reason.

**Not taken.** With a `meeting` file that they cannot parse, or a log under another name, `join LINK` would still start, and with no orders at all. Stand-in orders in the old format would lack their chairs' signatures.

**Later.** Three holes were closed.

- A deputy's appointment has a term, which older programs cannot read either, so its orders were undone. That bars the folder too. `StateFolder.AlsoOnceADeputyHasBeenAppointed`
- Windows has no such bit, but there they do not start unless they can open `lock` as a file. So it becomes a folder, with the lock inside, which also survives a copy. The folder code of b8965d0 and ab823ef refused it under Wine.
  The cost is that c3f8125 refuses it too, until `lock` is deleted. `Platform.AFolderThatIsBarredToOlderPrograms...`
- systemd resets the mode of the relay service's folder at each start, so the unit now asks for 1700. `tools.relay_keeps_the_bar`

**Still open.** On Linux a copy may lose the bit, and the old package's unit takes it off (`known.going-back-in-a-copy`). One old node among new ones gets no link, so the harm needs several that go back.
Both old programs were read for a file that stops them, and none was found. They take a missing, unreadable or damaged `identity`, `page-token`, `name`, `lines`, `nat`, key or log for none, and `join LINK` needs no other file.
Something else in the place of `api.sock` stops them, but not with `--socket`, and a running node needs that place for its clients, so a crash would leave no bar. A pipe in the place of the log hangs them, and no copy keeps it.

**Found by** a tester of the operator's tools.
