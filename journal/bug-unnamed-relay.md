# A relay could not be seen or named from the command line

**Found by** a tester of guards and limits, on real processes.

**How it showed.** A relay brought in five voters. `tidemesh chair` did not list it, and `chair remove --hide` refused both its name and the id in `taken_by`.

**Cause.** Names were sought only among people and visitors, and the list left the relays out.

**Fix.** The list has them. They are found by name or by the start of their id, and so is any node that has taken a ballot and gone. A person goes before a relay of the same name.

**Test.** `Gates.ARelayIsRemovedByTheStartOfItsId`.

**Cost.** None.
