known_bug(shock-75 sometimes "MISSED|BROKEN"
  $<TARGET_FILE:tidemesh-lab> sim scenarios/overload/shock-75.toml --threads 1)

known_bug(knocks-before-join sometimes "not ok 1 - knocks only after Join" web/run test/counted.test.ts)
set_tests_properties(known.knocks-before-join PROPERTIES FIXTURES_REQUIRED npm)
