# Each module depends only on those above it.
tidemesh_module(base fmt::fmt)
tidemesh_module(coding tm_base PkgConfig::isal)
tidemesh_module(wire tm_base PkgConfig::sodium OpenSSL::Crypto)
tidemesh_module(mesh tm_wire)
tidemesh_module(route tm_mesh)
tidemesh_module(relay tm_route tm_coding)
tidemesh_module(rate tm_relay)
tidemesh_module(playout tm_base)
tidemesh_module(node tm_rate tm_playout)

find_package(nlohmann_json REQUIRED)
tidemesh_module(client tm_base nlohmann_json::nlohmann_json)

find_package(Boost REQUIRED)
find_package(CLI11 REQUIRED)
find_package(spdlog REQUIRED)
find_package(tomlplusplus REQUIRED)
find_library(NATPMP natpmp REQUIRED)
pkg_check_modules(miniupnpc REQUIRED IMPORTED_TARGET miniupnpc)

file(GLOB node_sources CONFIGURE_DEPENDS node/*.cpp)
if(node_sources)
  tidemesh_module(daemon tm_node tm_client tm_page_files
    Boost::headers CLI11::CLI11 spdlog::spdlog tomlplusplus::tomlplusplus PkgConfig::miniupnpc ${NATPMP} Threads::Threads)
  set_source_files_properties(daemon/command_line.cpp PROPERTIES COMPILE_DEFINITIONS TIDEMESH_VERSION="${PROJECT_VERSION}")
  add_executable(tidemesh daemon/main.cpp)
  target_link_libraries(tidemesh PRIVATE tm_daemon)
endif()
