known_bug(phones-screen sometimes "not ok 9 - shares a screen" web/isolated test/phone.test.ts)
set_tests_properties(known.phones-screen PROPERTIES FIXTURES_REQUIRED npm PROCESSORS 6)
