# A fast machine may just meet its limit.
known_bug(sightings-stall sometimes "FAILED +. Sightings.DISABLED_MadeUpOnesHoldUpNoFrame"
  $<TARGET_FILE:test_meeting> --gtest_also_run_disabled_tests --gtest_filter=Sightings.DISABLED_MadeUpOnesHoldUpNoFrame)
known_cpp_bug(ghost-outlasts-chair meeting AFreshGhost IsStruckOffThoughTheChairStaysAway)
known_cpp_bug(silent-crash-in-a-cut meeting ALongCut DoesNotEndTheVisitsOfThoseWhoCrashWithoutAWord)
