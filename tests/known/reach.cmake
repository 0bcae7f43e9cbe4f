known_cpp_bug(nat-by-host mesh Reaches ComeRightBehindANatThatFiltersOnlyByHost)
known_cpp_bug(moved-with-no-door mesh Moving IsSurvivedWhenNoOpenMemberIsLeft)
known_bug(removal-at-overrun-doors sometimes "FAILED +. ACrowdAtOverrunDoors"
  $<TARGET_FILE:test_sim> --gtest_also_run_disabled_tests --gtest_filter=ACrowdAtOverrunDoors.*)
