# The forecast said no for want of a stranger

**Found by** a tester who played a coordinator.

**How it showed.** Two public relays and the organiser restarted together. `chair check` said no to 20 people, with 0 open ports, for as long as nobody else came.

**Cause.** Only a stranger's greeting proved a node open, and the forecast took unknown for shut.

**Fix.** A node with a public address of its own, no verdict and hardly any witnesses becomes open by a dial-back. Nodes of unknown reach give the forecast no ground for a yes, and none for a no.

**Test.** `WaysIn.PublicMembersWhoStartTogetherFindThatTheyAreOpen` and `Forecasts.SayNeitherYesNorNoWhileItIsUnknownWhoCanBeReached`.

**Cost and limits.** A relay behind a cloud's one-to-one NAT stays unknown until a newcomer greets it, and the verdict is `tight`. A dial-back cannot tell it from a NAT that lets in any port of a known host.
