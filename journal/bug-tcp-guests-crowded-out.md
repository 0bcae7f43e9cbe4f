# A stranger's TCP connections kept guests from coming by TCP

**How it showed.** A guest that had connected, and had yet to speak, lost its place to 256 connections from one address.

**Cause.** The oldest that had said nothing gave way, whoever had opened the rest.

**Fix.** The network that holds the most unproven places loses one. A stranger now needs about as many networks as there are places, and by TCP it cannot forge them.

**Test.** `GuestsByTcp.OneThatHasYetToSpeakOutlastsAStrangersConnections`.

**Cost.** None.
