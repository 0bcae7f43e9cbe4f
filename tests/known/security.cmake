known_cpp_bug(false-pause sim Cheats AGatewayThatSaysItsSourcesHavePausedIsSoonLeft)
known_cpp_bug(dripping-gateway sim Cheats SoIsOneThatLetsAFewFramesThrough)
known_bug(squatter always "the overheard token opens the page" web/run test/squatter.test.ts)
set_tests_properties(known.squatter PROPERTIES FIXTURES_REQUIRED npm PROCESSORS 2)
