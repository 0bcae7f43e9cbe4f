# Calls that sit on their limits, so that any change to the nodes decides afresh whether they pass: see journal/bug-lucky-runs.md.

# Only promise 3 is broken, and nothing plays under 90%.
set(narrow_miss "(?s)^(?!.*BROKEN promise [124])(?!.*only [0-8]?[0-9]\\.)(?!.*MISSED).*BROKEN promise 3")
set(sim $<TARGET_FILE:tidemesh-lab> sim --threads 1)

# These miss as they stand.
foreach(scenario quick/many-bottlenecks outages/slow-viewer)
  known_bug(${scenario} sometimes ${narrow_miss} ${sim} scenarios/${scenario}.toml)
endforeach()

# These pass as they stand, and are ordinary tests too. Here each is shaken so that it misses.
known_bug(shaken/long-loop sometimes "(?s)^(?!.*BROKEN promise [124]).*(BROKEN promise 3|MISSED (fairness|settle_s))"
  env TIDEMESH_SHAKE_US=20 ${sim} scenarios/quick/long-loop.toml)
known_bug(shaken/upload-first sometimes "(?s)^(?!.*BROKEN promise [12]).*(slow recovery|unsteady rate)"
  env TIDEMESH_SHAKE_US=30 ${sim} scenarios/lines/upload-first.toml)
known_bug(shaken/swallowers sometimes "(?s)^(?!.*wrong_or_late).*served_pairs from 11 to 30 s was 0.9"
  env TIDEMESH_SHAKE_US=20 $<TARGET_FILE:test_sim> --gtest_filter=Cheats.ThoseWhoAnswerEverything*)
known_bug(shaken/deaf-encoder sometimes "(?s)^(?!.*played_of_obedient).*abused.targets"
  env TIDEMESH_SHAKE_US=10 $<TARGET_FILE:test_sim> --gtest_filter=Rates.AnApplicationThatIgnoresItsTargetInAShortage*)
known_bug(shaken/late-encoder sometimes "(?s)^(?!.*promise [12]).*(promise [34]|spread)"
  env TIDEMESH_SHAKE_US=-20 $<TARGET_FILE:test_sim> --gtest_filter=Rates.AnEncoderThatIsLate*)
