if(TARGET test_phone)
  known_cpp_bug(line-dies-in-a-pause phone Calls WhoseLineDiesInAPauseHaveThatCountedToo)
  known_cpp_bug(callers-vote-lost-at-a-close phone ACaller IsToldOfAVoteThatWasClosedWhileItsNodeLostIt)
endif()
# A busy machine can stretch the freeze until it is noticed.
known_bug(short-freeze sometimes "FAILED +. ARecorderAmongThree" $<TARGET_FILE:test_daemon> --gtest_also_run_disabled_tests
  --gtest_filter=ARecorderAmongThree.DISABLED_FailsIfAPageFreezesForASecondInMidSpeech)
