# A stranger's TCP connections kept guests from coming by TCP

**How it showed.** A guest that had connected, and had yet to speak, lost its place to 256 connections from one address.

**Cause.** The oldest that had said nothing gave way, whoever had opened the rest.

**Fix.** The network that holds the most unproven places loses one. A stranger now needs about as many networks as there are places, and by TCP it cannot forge them.

**Attacked.** A stranger with an address for each connection still won, and an ordinary home has 256 networks of IPv6. Now the most crowded block is found first, and then the most crowded part of it (`src/base/crowding.h`).

**Tests.** `GuestsByTcp`.

**Cost.** None.

**Found by** earlier work on the project. The review of b8965d0 listed it as known.
