known_bug(lines/upload sometimes "MISSED on_time from 20 to 45 s was 0.99[0-9]+,[^\n]*\nEvery promise held"
  $<TARGET_FILE:tidemesh-lab> sim scenarios/lines/upload.toml --threads 1)
known_cpp_bug(sliding-limit control Camera IsStillWithinTenSecondsThoughItsPriceKeepsSliding)
known_cpp_bug(wandering-limit control Camera AtRestIgnoresAPriceThatWandersOrLeapsForAMoment)
known_cpp_bug(slow-undoing control Camera FollowsAnUndoingWithinASecond)
known_cpp_bug(low-start control StartingRate IsTheCeilingWithOneAndAHalfTimesTheUpload)
