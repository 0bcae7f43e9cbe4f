# These fall under a floor of tests/scoreboard/floors.toml: see journal/bug-under-the-floors.md.
foreach(scenario chaos/23000153 nasty/worldwide limits/jittery-policer limits/rationed limits/starved nasty/bursty-loss
  quick/long-loop)
  known_bug(floors/${scenario} sometimes "^UNDER A FLOOR"
    python3 -B tests/scoreboard/frames.py $<TARGET_FILE:tidemesh-lab> ${scenario} --open)
endforeach()
