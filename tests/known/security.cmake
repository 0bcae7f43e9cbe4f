known_bug(false-pause sometimes "FAILED +. Cheats" $<TARGET_FILE:test_sim> --gtest_also_run_disabled_tests
  --gtest_filter=Cheats.DISABLED_AGatewayThatSaysItsSourcesHavePausedIsSoonLeft)
known_bug(squatter-popup-in-firefox always "it can reach into the page"
  env BROWSER=firefox web/run test/squatter_scripts.test.ts)
set_tests_properties(known.squatter-popup-in-firefox PROPERTIES FIXTURES_REQUIRED npm PROCESSORS 3)
