known_bug(guests-date always "the guest goes by its own date" web/run test/guest_date.test.ts)
set_tests_properties(known.guests-date PROPERTIES FIXTURES_REQUIRED npm)
