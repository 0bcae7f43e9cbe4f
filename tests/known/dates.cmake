# What a node cannot tell from the bytes that it receives.
known_cpp_bug(slow-clock-and-liar meeting ExpiredCertificate NorIfItsHolderLiesAndNobodyElseIsThere)
known_cpp_bug(outvoted-date meeting GoodCertificate NorByMostOfTheRegulars)

# A visit that is longer than it was.
known_bug(named-attends-early always "he attends before Join" web/run test/named_attends.test.ts)
set_tests_properties(known.named-attends-early PROPERTIES FIXTURES_REQUIRED npm PROCESSORS 2)

# What a wrong clock has dated, with nobody there to show it.
known_cpp_bug(clock-set-after-guests meeting ASlowClock ThatIsSetRightAfterTheOnlyGuestHasGoneMisdatesNoVisit)
known_cpp_bug(change-of-mind-lost meeting AVote CountsAChangeOfMindFromAnOldFolderThoughItsNodeRestartsFirst)

known_bug(header-count always "the header leaves him out" web/run test/header_count.test.ts)
set_tests_properties(known.header-count PROPERTIES FIXTURES_REQUIRED npm PROCESSORS 2)
