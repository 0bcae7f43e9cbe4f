known_bug(false-pause sometimes "FAILED +. Cheats" $<TARGET_FILE:test_sim> --gtest_also_run_disabled_tests
  --gtest_filter=Cheats.DISABLED_AGatewayThatSaysItsSourcesHavePausedIsSoonLeft)
known_bug(squatter-reload always "the overheard token opens the page" web/run test/squatter_reload.test.ts)
set_tests_properties(known.squatter-reload PROPERTIES FIXTURES_REQUIRED npm PROCESSORS 3)
