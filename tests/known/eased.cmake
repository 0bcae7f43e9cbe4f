# What tests showed once they were as strict as they had been: see journal/bug-behind-eased-tests.md.
set(sim $<TARGET_FILE:tidemesh-lab> sim --threads 1)
set(only_3 "(?s)^(?!.*BROKEN promise [124])")

known_bug(lines/download-first always "${only_3}.*starved pair[^\n]* busy-camera-0's" --least worst_pair=0.5 --least on_time=0.985
  ${sim} scenarios/lines/download-first.toml)
known_bug(quick/gallery-thin sometimes "(?s)^(?!.*BROKEN promise [12]).*MISSED" --least on_time=0.99 --least rate_kbps=300
  ${sim} scenarios/quick/gallery-thin.toml)
foreach(scenario limits/spread-crossing limits/thin-bottlenecks)
  known_bug(${scenario} sometimes "(?s)^(?!.*(BROKEN promise [12]|over cap)).*(BROKEN promise [34]|MISSED settle_s)"
    --least on_time=0.97 --least worst_pair=0.5 ${sim} scenarios/${scenario}.toml)
endforeach()
known_bug(walled-unsteady sometimes "(?s)^(?!.*(BROKEN promise [12]|over cap)).*BROKEN promise [34]" --least worst_pair=0.9
  ${sim} scenarios/nasty/mostly-walled.toml --seed 5)

# ChaosSeed holds these to promises 1 and 2, and its other seeds to all four.
foreach(seed 2 25 60335 70109)
  known_bug(chaos/${seed} sometimes " 0 could have been late, 0 broke promise 1 or 2, 0 crashed"
    $<TARGET_FILE:tidemesh-lab> chaos --seed ${seed} --count 1 --threads 1 --out ${CMAKE_CURRENT_BINARY_DIR}/chaos)
endforeach()
