# Somebody who was locked out was told the members' addresses

**How it showed.** A visitor said hello again and again to one node of a locked meeting, and had the addresses of all twelve others in 4 s.

**Cause.** Every greeting named ten doors drawn at random, before the guest had shown any key.

**Fix.** Doors are drawn only while anybody with a link may come in, or for a key that is admitted. A guest who was told of none is greeted again as soon as it may know them.
Somebody who may wait for a chair, at a node with no room, is told of the three strongest open members, which are the same wherever it asks.

**Test.** `Guests.AreToldWhereTheMembersAreOnlyIfTheyMayComeIn`.

**Cost.** Behind a waiting room, a lock or a new link, a guest learns of other nodes only from those that it has arrived at, so it finds a nearer host more slowly.

**Attacked.** The reproducer passes. But honest guests were hurt: behind a waiting room or a new link, a newcomer was told of the same three nodes even once those were full, and found no room while others had plenty.
It is now told of the three strongest with no guests, and of the three hosts with most upload for each guest (`FrontDoors.LeadToRoomForAsLongAsAnyNodeHasSome`). So somebody who waits learns of six nodes, and of more as guests fill those.

**Found by** the review of b8965d0, in its part on security.
