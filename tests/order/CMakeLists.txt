# A fresh ctest does not know which tests are long, and would end by waiting for them with its cores idle.
# The C++ tests are only found when ctest runs, so their costs are set then, and this folder must come last.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS long.txt)
file(STRINGS long.txt rows REGEX "^[0-9]")
foreach(row ${rows})
  string(REGEX MATCH "^([0-9]+) (.*)$" _ ${row})
  set(seconds ${CMAKE_MATCH_1})
  if(TIDEMESH_SANITIZE)
    math(EXPR seconds "${seconds} * 4")  # as measured: see journal/test-time.md
  endif()
  string(APPEND costs "set_tests_properties(${CMAKE_MATCH_2}${test_suffix} PROPERTIES COST ${seconds})\n")
endforeach()
file(WRITE ${CMAKE_CURRENT_BINARY_DIR}/costs.cmake "${costs}")
set_property(DIRECTORY PROPERTY TEST_INCLUDE_FILES ${CMAKE_CURRENT_BINARY_DIR}/costs.cmake)
