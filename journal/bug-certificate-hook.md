# The certificate hook replaced a good file with a broken one

**Found by** a tester of the operator's tools.

**How it showed.** `fullchain.pem` had no last line end. The hook exited 0, and the relay's next start failed. Apart from that, a chain in the wrong order was refused as lacking its key.

**Cause.** The hook joined the files with `cat`, and checked nothing.

**Fix.** OpenSSL reads both and writes them afresh. The hook fails, and leaves the old file, unless the key fits the first certificate and that has not expired. The node names a wrong order.

**Test.** `WebDoors.TheHookNeverReplacesAGoodPairWithABrokenOne` and `WebDoors.SayThatAChainIsInTheWrongOrder`.

**Cost and limits.** The package depends on `openssl`. The hook does not know the relay's name, so it installs a sound pair for another name.
