# ./dev scoreboard judges how well these scenarios play. Here they must play no frame wrongly, and keep their floors.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS scenarios.txt)
file(STRINGS scenarios.txt rows REGEX "^[a-z]")
list(TRANSFORM rows REPLACE " .*" "" OUTPUT_VARIABLE names)
set_property(GLOBAL PROPERTY scoreboard_scenarios ${names})

list(FILTER rows EXCLUDE REGEX "--full-size")
list(FILTER rows EXCLUDE REGEX "^chaos/(2|25|60335|70109)$")  # ChaosSeed in tests/chaos does the same for these
foreach(row ${rows})
  string(REGEX REPLACE " .*" "" name ${row})
  if(name MATCHES "^chaos/([0-9]+)")
    # The chaos command also measures how near each frame came to being late.
    set(seed ${CMAKE_MATCH_1})
    string(REGEX MATCH "--lines" lines ${row})
    add_test(NAME frames.${name}/margin COMMAND tidemesh-lab chaos ${lines} --seed ${seed} --count 1 --threads 1)
    set_tests_properties(frames.${name}/margin PROPERTIES
      PASS_REGULAR_EXPRESSION " 0 could have been late, 0 broke promise 1 or 2, 0 crashed")
  endif()
  add_test(NAME frames.${name}
    COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/frames.py $<TARGET_FILE:tidemesh-lab> ${name})
endforeach()

add_test(NAME tools.scoreboard COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/scoreboard_test.py $<TARGET_FILE:tidemesh-lab>)
