known_cpp_bug(false-receipts meeting OrderReceipts OfThreeLiarsSaveNothing)
known_cpp_bug(file-not-handed-on node Files AlsoIfThatMemberHasRestarted)
known_cpp_bug(leave-at-a-locked-door node ALeaver SucceedsWhenShutOutIfItsLastRunHandedAllOver)
