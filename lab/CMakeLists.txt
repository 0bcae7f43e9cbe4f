find_package(tomlplusplus REQUIRED)

# Each module depends only on those above it.
tidemesh_module(scenario tm_base tomlplusplus::tomlplusplus)
