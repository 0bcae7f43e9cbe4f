known_bug(guest-slander always "the guest is kept out" web/run test/guest_slander.test.ts)
set_tests_properties(known.guest-slander PROPERTIES FIXTURES_REQUIRED npm)
