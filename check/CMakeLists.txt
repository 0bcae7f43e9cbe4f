# It judges made-up records, so it starts no node and waits for no clock.
add_test(NAME tools.promises_judges COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/check.py --self-test)

# The cases that have no quicker test.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS cases/README.md)
file(STRINGS cases/README.md rows REGEX "\\| itself \\|$")
foreach(row ${rows})
  string(REGEX MATCH "`(.*)`" _ "${row}")
  add_test(NAME bugs.${CMAKE_MATCH_1} WORKING_DIRECTORY ${CMAKE_SOURCE_DIR}
    COMMAND python3 -B check/bugs.py --only trigger ${CMAKE_MATCH_1})
  set_tests_properties(bugs.${CMAKE_MATCH_1} PROPERTIES SKIP_RETURN_CODE 77)
endforeach()
