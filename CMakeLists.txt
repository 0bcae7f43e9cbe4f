cmake_minimum_required(VERSION 3.25)
project(tidemesh VERSION 0.1.0 LANGUAGES CXX)

option(TIDEMESH_TESTS "Build the tests and benchmarks" ON)
option(TIDEMESH_SANITIZE "Build with ASan and UBSan" OFF)

include(cmake/compiler.cmake)
include(cmake/modules.cmake)

add_subdirectory(web)
add_subdirectory(src)
add_subdirectory(lab)
add_subdirectory(packaging)
if(TIDEMESH_TESTS)
  add_subdirectory(bench)
  add_subdirectory(tests/feeds)
  add_subdirectory(tests/run)
endif()
