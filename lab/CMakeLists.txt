find_package(tomlplusplus REQUIRED)
find_package(nlohmann_json REQUIRED)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)

# Each module depends only on those above it.
tidemesh_module(scenario tm_base tomlplusplus::tomlplusplus)
tidemesh_module(record tm_scenario nlohmann_json::nlohmann_json PkgConfig::xxhash)
tidemesh_module(judge tm_record Threads::Threads)
tidemesh_module(report tm_judge)
