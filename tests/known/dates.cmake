# What a node cannot tell from the bytes that it receives.
known_cpp_bug(slow-clock-and-liar meeting ExpiredCertificate NorIfItsHolderLiesAndNobodyElseIsThere)
known_cpp_bug(outvoted-date meeting GoodCertificate NorByMostOfTheRegulars)

known_cpp_bug(waker-lists-a-leaver meeting AnAbsence LeavesNobodyOfYesterdayListedOnceTheirSealHasCome)

# What a wrong clock has dated, with nobody there to show it.
known_cpp_bug(run-that-met-nobody meeting ASlowClock OfARunThatMetNobodyMisdatesNoMessage)
known_cpp_bug(change-of-mind-lost meeting AVote CountsAChangeOfMindFromAnOldFolderThoughItsNodeRestartsFirst)
