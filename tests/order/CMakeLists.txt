# A fresh ctest does not know which tests are long, and would end by waiting for them with its cores idle.
# The C++ tests are only found when ctest runs, so their costs are set then, and this folder must come last.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS long.txt)
file(STRINGS long.txt costs REGEX "^[0-9]")
list(TRANSFORM costs REPLACE "^([0-9]+) (.*)$" "set_tests_properties(\\2 PROPERTIES COST \\1)\n")
file(WRITE ${CMAKE_CURRENT_BINARY_DIR}/costs.cmake ${costs})
set_property(DIRECTORY PROPERTY TEST_INCLUDE_FILES ${CMAKE_CURRENT_BINARY_DIR}/costs.cmake)
