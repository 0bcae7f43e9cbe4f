known_cpp_bug(false-receipts meeting OrderReceipts OfThreeLiarsSaveNothing)
known_cpp_bug(file-not-handed-on node Files AlsoIfThatMemberHasRestarted)
