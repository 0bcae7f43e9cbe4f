# These fall under a floor of tests/scoreboard/floors.toml: see journal/bug-under-the-floors.md.
foreach(scenario chaos/23000153 nasty/worldwide)
  known_bug(floors/${scenario} sometimes "^UNDER A FLOOR"
    python3 -B tests/scoreboard/frames.py $<TARGET_FILE:tidemesh-lab> ${scenario} --open)
endforeach()
