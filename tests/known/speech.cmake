known_cpp_bug(feed-crashes daemon ARecorderOfAFeed FailsIfItCrashes)
known_cpp_bug(feed-behind-a-forwarder daemon ARecorderOfAClip NorOnceItHasEndedBehindAForwarder)
known_cpp_bug(feeds-sound-hangs-alone daemon ARecorderOfAClip ButDoesIfAProgramThatSendsOnlyItsSoundHangs)
known_cpp_bug(unmutes-beyond-a-cut node LostTouch SoDoesOneWhoUnmutesBeyondACut)
known_bug(freeze-before-any-frame sometimes "FAILED +. ARecorderAmongThree.DISABLED_AndIfItHadSentNothingYet"
  $<TARGET_FILE:test_daemon> --gtest_also_run_disabled_tests
  --gtest_filter=ARecorderAmongThree.DISABLED_AndIfItHadSentNothingYet)
