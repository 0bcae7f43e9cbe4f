# The tests of guests' handshakes failed if the machine held them up

**How it showed.** Under qemu on a busy machine, `AnEndpoint.OutlastsAForgedRecordThatIsHiddenInOneOfAnotherVersion` and `.TakesHellosInPiecesAndOutOfOrderWithOrWithoutACookie` failed once, and then passed.

**Cause.** These tests run in virtual time, but OpenSSL repeats a flight after 200 ms of the real clock. A test then took two flights in one datagram for one.

**Fix.** In `test_webrtc` the clock that OpenSSL reads stands still (`tests/webrtc/still_clock.cpp`). No test changed, and nor did the node. On Windows that clock still runs.

**Test.** With that clock made to jump 60 ms at each reading, three of these tests fail, the second of those above among them.

**Found by** a run of `./dev ports`.
