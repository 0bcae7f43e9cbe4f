find_package(tomlplusplus REQUIRED)
find_package(nlohmann_json REQUIRED)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)

# The traces are built in, so that the lab is one file that runs anywhere.
file(GLOB traces CONFIGURE_DEPENDS traces/*.csv)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${traces})
foreach(trace ${traces})
  cmake_path(GET trace STEM name)
  file(READ ${trace} rows)
  string(APPEND built_in_traces "{\"${name}\", R\"(${rows})\"},\n")
endforeach()
file(CONFIGURE OUTPUT built_in_traces.inc CONTENT "${built_in_traces}")

# Each module depends only on those above it.
tidemesh_module(scenario tm_base tomlplusplus::tomlplusplus)
target_include_directories(tm_scenario PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
tidemesh_module(record tm_scenario nlohmann_json::nlohmann_json PkgConfig::xxhash)
tidemesh_module(judge tm_record Threads::Threads)
tidemesh_module(report tm_judge tm_plot)
tidemesh_module(network tm_scenario)
tidemesh_module(director tm_network tm_record)

# The shim is built in too. It is loaded before any sanitizer could be, so it is built without them.
add_library(shim MODULE shim/shim.cpp)
target_include_directories(shim PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
target_compile_options(shim PRIVATE -fno-sanitize=all -fno-exceptions -fno-threadsafe-statics)
target_link_options(shim PRIVATE -fno-sanitize=all -Wl,--as-needed)
set(shim_file ${CMAKE_CURRENT_BINARY_DIR}/libshim.so)
set_source_files_properties(fleet/peer_clock.cpp PROPERTIES
  OBJECT_DEPENDS ${shim_file} COMPILE_DEFINITIONS TIDEMESH_SHIM_FILE="${shim_file}")
tidemesh_module(fleet tm_director tm_client tm_wire Threads::Threads)
add_dependencies(tm_fleet shim)
tidemesh_module(hosts tm_fleet)

find_package(CLI11 REQUIRED)
# A hostile member runs a program of its own making, so nothing in its node is private to it.
tidemesh_module(cheats tm_node)
target_compile_options(tm_cheats PRIVATE -fno-access-control)
tidemesh_module(sim tm_director tm_roaming tm_cheats tm_session tm_webrtc Threads::Threads)
if(TARGET test_sim)
  target_link_libraries(test_sim PRIVATE tm_judge)
  set_source_files_properties(${CMAKE_SOURCE_DIR}/tests/sim/guardians_test.cpp PROPERTIES COMPILE_OPTIONS -fno-access-control)
endif()
# See sim/signature_memo.cpp.
target_link_options(tm_sim INTERFACE
  LINKER:--wrap=crypto_sign_verify_detached LINKER:--undefined=__wrap_crypto_sign_verify_detached)
# Nothing else would draw sim/shared_verifier.cpp out of the library.
target_link_options(tm_sim INTERFACE LINKER:--undefined=tidemesh_shares_verifiers)
pkg_check_modules(usrsctp REQUIRED IMPORTED_TARGET usrsctp)
tidemesh_module(run tm_hosts tm_sim PkgConfig::usrsctp)
tidemesh_module(chaos tm_sim tm_judge)
tidemesh_module(rivals tm_sim tm_judge)
tidemesh_module(command tm_run tm_chaos tm_rivals tm_report tm_client CLI11::CLI11)

add_executable(tidemesh-lab main.cpp)
target_link_libraries(tidemesh-lab PRIVATE tm_command)
if(NOT TIDEMESH_SANITIZE)
  find_package(mimalloc REQUIRED)
  target_sources(tidemesh-lab PRIVATE allocator.cpp)
  target_link_libraries(tidemesh-lab PRIVATE mimalloc)
endif()
add_dependencies(tidemesh-lab tidemesh)

# A program of its own, so that the lab needs no codecs.
pkg_check_modules(media REQUIRED IMPORTED_TARGET cairo espeak-ng opus vpx)
tidemesh_module(demo tm_fleet PkgConfig::media)
add_executable(tidemesh-demo demo/main.cpp)
target_link_libraries(tidemesh-demo PRIVATE tm_demo CLI11::CLI11)
add_dependencies(tidemesh-demo tidemesh)
