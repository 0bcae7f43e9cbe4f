find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(fmt REQUIRED)
find_package(OpenSSL REQUIRED COMPONENTS Crypto SSL)
find_library(IPSEC_MB IPSec_MB)  # optional: see wire/gcm.h
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
pkg_check_modules(opus REQUIRED IMPORTED_TARGET opus)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)

if(TIDEMESH_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  find_library(RAPIDCHECK rapidcheck REQUIRED)
  include(GoogleTest)
  if(TIDEMESH_SANITIZE)
    set(test_suffix .sanitized)  # one ctest runs tests from both builds, and tells them apart by name
  endif()
endif()

if(WIN32)
  set(other_system linux)
  include(src/platform/windows/settings.cmake)
else()
  set(other_system windows)
endif()

# tidemesh_module(DIR DEPENDENCY...) makes the library tm_DIR from the sources in DIR, except main.cpp,
# and the program test_DIR from those in tests/DIR. A module can link only what it names here.
function(tidemesh_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/${name}/*.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  list(FILTER sources EXCLUDE REGEX "/platform/${other_system}/")
  set(scope PUBLIC)
  if(sources)
    add_library(tm_${name} STATIC ${sources})
    tidemesh_unity(tm_${name} ${sources})
  else()
    add_library(tm_${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(tm_${name} ${scope} ${CMAKE_CURRENT_SOURCE_DIR})
  target_link_libraries(tm_${name} ${scope} ${ARGN})

  file(GLOB tests CONFIGURE_DEPENDS ${CMAKE_SOURCE_DIR}/tests/${name}/*.cpp)
  if(CMAKE_CROSSCOMPILING)  # these start processes, or use Linux's own calls
    list(FILTER tests EXCLUDE REGEX "/tests/(daemon/|client/client_test|media/(layers|publisher)_test)")
  endif()
  if(TIDEMESH_TESTS AND tests)
    add_executable(test_${name} ${tests})
    tidemesh_unity(test_${name} ${tests})
    set_target_properties(test_${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
    target_include_directories(test_${name} PRIVATE ${CMAKE_SOURCE_DIR}/tests)
    target_compile_definitions(test_${name} PRIVATE TIDEMESH_SOURCE_DIR="${CMAKE_SOURCE_DIR}")
    target_link_libraries(test_${name} PRIVATE tm_${name} GTest::gmock_main ${RAPIDCHECK})
    gtest_discover_tests(test_${name} TEST_PREFIX ${name}. TEST_SUFFIX "${test_suffix}"
      DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
  endif()
endfunction()

# TARGET runs or loads these other targets. With add_dependencies, none of its sources would be compiled until
# they had been linked.
function(tidemesh_runs target)
  foreach(other IN LISTS ARGN)
    set_property(TARGET ${target} APPEND PROPERTY LINK_DEPENDS $<TARGET_FILE:${other}>)
  endforeach()
endfunction()
