# Two thirds of the time that a source took to compile went in parsing the same headers: see journal/test-time.md.
# ./dev lint builds without these, so it still finds an #include that a new file lacks.

set(common_headers algorithm array cmath deque filesystem functional map memory optional ranges set string
  variant vector fmt/format.h)

# tidemesh_precompile(NAME HEADER...) compiles those headers once for programs, and once with GoogleMock for tests.
function(tidemesh_precompile name)
  set(headers ${common_headers} ${ARGN})
  list(TRANSFORM headers REPLACE ".+" "<\\0>")  # with no path in it, so that checkouts can share it through ccache
  file(CONFIGURE OUTPUT ${CMAKE_BINARY_DIR}/empty.cpp CONTENT "")
  foreach(target headers_${name} headers_${name}_test)
    add_library(${target} OBJECT EXCLUDE_FROM_ALL ${CMAKE_BINARY_DIR}/empty.cpp)
    target_include_directories(${target} PRIVATE ${CMAKE_SOURCE_DIR}/src)
    target_link_libraries(${target} PRIVATE fmt::fmt)
    target_precompile_headers(${target} PRIVATE ${headers})
  endforeach()
  if(TIDEMESH_TESTS)
    target_link_libraries(headers_${name}_test PRIVATE GTest::gmock)
    target_precompile_headers(headers_${name}_test PRIVATE <gmock/gmock.h>)
  endif()
endfunction()

tidemesh_precompile(common)
tidemesh_precompile(mesh mesh/mesh.h)
tidemesh_precompile(meeting meeting/meeting.h)
set(modules_with_mesh mesh estimate control route relay)
set(modules_with_meeting meeting keys files guest overview node session field sim cheats)

# Gives TARGET, which is the module or its test, the most headers that the module may use.
function(use_precompiled target module suffix)
  set(name common)
  foreach(larger mesh meeting)
    if(module IN_LIST modules_with_${larger})
      set(name ${larger})
    endif()
  endforeach()
  target_precompile_headers(${target} REUSE_FROM headers_${name}${suffix})
endfunction()
