# What a node cannot tell from the bytes that it receives.
known_cpp_bug(slow-clock-and-liar meeting ExpiredCertificate NorIfItsHolderLiesAndNobodyElseIsThere)
known_cpp_bug(outvoted-date meeting GoodCertificate NorByMostOfTheRegulars)
known_cpp_bug(caption-after-its-term meeting TheCaptions AreMarkedIfSignedAsOfTheirTermButTimedAfterIt)
