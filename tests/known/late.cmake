known_cpp_bug(lopsided-and-wrong-clocks chaos Lopsided NothingIsLateThoughTheWallClocksWereSetOverTheSamePath)
known_bug(nasty/three-people sometimes "(?s)^(?!.*promise [124]).*starved pair: [^\n]* played only 9[5-7]"
  $<TARGET_FILE:tidemesh-lab> sim scenarios/nasty/three-people.toml --threads 1)
known_cpp_bug(outvoted-clocks chaos Lopsided NorDoThreeWhoseClocksWereSetOverTheSamePath)
known_cpp_bug(sudden-runaway mesh LinkClock AllowsForAClockThatSuddenlyRunsAwayUnderJitter)
known_cpp_bug(clock-set-right chaos SteppedClocks GiveAPictureBackThatTheyHadCost)
