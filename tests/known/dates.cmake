# What a node cannot tell from the bytes that it receives.
known_cpp_bug(slow-clock-and-liar meeting ExpiredCertificate NorIfItsHolderLiesAndNobodyElseIsThere)
known_cpp_bug(outvoted-date meeting GoodCertificate NorByMostOfTheRegulars)

# Visits that are longer than they were.
known_bug(named-attends-early always "he attends before Join" web/run test/named_attends.test.ts)
known_bug(short-removal always "the removal has left no gap" web/run test/short_removal.test.ts)
set_tests_properties(known.named-attends-early known.short-removal PROPERTIES FIXTURES_REQUIRED npm PROCESSORS 2)

# What a wrong clock has dated, with nobody there to show it.
known_cpp_bug(clock-set-after-guests meeting ASlowClock ThatIsSetRightAfterTheOnlyGuestHasGoneMisdatesNoVisit)
known_cpp_bug(change-of-mind-lost meeting AVote CountsAChangeOfMindFromAnOldFolderThoughItsNodeRestartsFirst)

known_bug(header-count always "the header leaves him out" web/run test/header_count.test.ts)
set_tests_properties(known.header-count PROPERTIES FIXTURES_REQUIRED npm PROCESSORS 2)
